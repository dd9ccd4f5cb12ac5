package history

import (
	"errors"
	"hash/maphash"

	"courier/internal/recordlog"
)

var hashSeed = maphash.MakeSeed()

func hashKey[Key comparable](key Key) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

// An index locates the entries of a log by ID, path and content.
type index struct {
	log          *recordlog.Log
	offsets      []int64 // by row - 1
	isSuperseded []bool  // by row - 1
	ids          idTable
	latest       hashTable // by PathKey
	others       hashTable // by ContentKey: the delivered entries that are not in latest
	totals       [Conflict + 1]Total
}

// buildIndex indexes the intact records of log, of which it expects about rowCount.
func buildIndex(log *recordlog.Log, rowCount int) (*index, error) {
	x := &index{log: log, ids: idTable{}, offsets: make([]int64, 0, rowCount)}
	x.latest.reserveSlots(rowCount)
	err := scanIntact(log, func(offset int64, record []byte) error {
		entry, err := DecodeEntry(record)
		if err != nil {
			return err
		}
		return x.addEntry(&entry, func() (int64, error) { return offset, nil })
	})
	return x, err
}

// scanIntact visits the records of log and ignores damage, which opening the log has reported.
func scanIntact(log *recordlog.Log, visit recordlog.Visitor) error {
	var visitErr error
	err := log.Scan(func(offset int64, record []byte) error {
		visitErr = visit(offset, record)
		return visitErr
	})
	if errors.Is(err, recordlog.ErrDamaged) {
		return visitErr
	}
	return err
}

// addEntry indexes entry at the offset that store returns, unless its ID is already indexed.
// It calls store after the last step that can fail, so an error leaves log and index in agreement.
func (x *index) addEntry(entry *Entry, store func() (offset int64, err error)) error {
	if x.ids.getRow(entry.ID) != 0 {
		return nil
	}
	latest, latestSlot, err := findEntry(x, &x.latest, entry.PathKey(), (*Entry).PathKey)
	if err != nil {
		return err
	}
	offset, err := store()
	if err != nil {
		return err
	}
	isVersion := entry.Outcome == Delivered || entry.Outcome == Expired
	isLatest := isVersion && (latest == nil || entry.Version > latest.Version)
	x.offsets = append(x.offsets, offset)
	x.isSuperseded = append(x.isSuperseded, isVersion && !isLatest)
	row := rowNumber(len(x.offsets))
	x.ids.setRow(entry.ID, row)
	x.totals[entry.Outcome].FileCount++
	x.totals[entry.Outcome].SizeBytes += entry.SizeBytes
	switch {
	case !isLatest:
		x.addContent(entry, row)
	case latest == nil:
		x.latest.insertRow(hashKey(entry.PathKey()), row)
	default:
		x.addContent(latest, latestSlot.row)
		x.isSuperseded[latestSlot.row-1] = true
		latestSlot.row = row
	}
	return nil
}

func (x *index) addContent(entry *Entry, row rowNumber) {
	if entry.Outcome != Expired && entry.Outcome != Duplicate {
		x.others.insertRow(hashKey(entry.ContentKey()), row)
	}
}

// readRow returns nil for row 0.
func (x *index) readRow(row rowNumber) (*Entry, error) {
	if row == 0 {
		return nil, nil
	}
	record, err := x.log.ReadRecord(x.offsets[row-1])
	if err != nil {
		return nil, err
	}
	entry, err := DecodeEntry(record)
	if err != nil {
		return nil, err
	}
	entry.IsSuperseded = x.isSuperseded[row-1]
	return &entry, nil
}

// findEntry returns the entry of table whose key is key and its slot, or nil.
func findEntry[Key comparable](x *index, table *hashTable, key Key, getKey func(*Entry) Key) (*Entry, *hashSlot, error) {
	hash := hashKey(key)
	for slot := range table.probeSlots(hash) {
		if slot.row == 0 {
			break
		}
		if slot.hash != hash {
			continue
		}
		if entry, err := x.readRow(slot.row); err != nil || getKey(entry) == key {
			return entry, slot, err
		}
	}
	return nil, nil, nil
}
