package history

import (
	"cmp"

	"courier/internal/fleet"
	"courier/internal/storage/recordlog"
)

// An index locates the entries of a log by ID, path and content.
type index struct {
	log          *recordlog.Log
	offsets      []int64      // by row - 1
	isSuperseded []bool       // by row - 1
	newestTimes  []fleet.Time // the latest acceptance in each segment
	ids          idTable
	latest       hashTable // by PathKey
	others       hashTable // by ContentKey: the entries that are neither expired nor in latest
	totals       [Conflict + 1]Total

	// The changes that the summary lacks.
	fullBlocks []block
	openBlock  block
}

// newIndex returns an empty index with room for rowCount entries and those of some more days.
func newIndex(log *recordlog.Log, rowCount int) *index {
	capacity := rowCount + rowCount/8
	x := &index{log: log, offsets: make([]int64, 0, capacity), isSuperseded: make([]bool, 0, capacity)}
	x.latest.reserveSlots(rowCount)
	return x
}

// addEntry indexes entry at the offset that store returns, unless its ID is already indexed.
// It calls store after the last step that can fail, so an error leaves log and index in agreement.
func (x *index) addEntry(entry *Entry, store func() (offset int64, err error)) error {
	if x.ids.Get(entry.ID) != 0 {
		return nil
	}
	latest, latestRow, err := x.findLatest(entry.PathKey())
	if err != nil {
		return err
	}
	change := rowChange{id: entry.ID, acceptedAt: entry.AcceptedAt, sizeBytes: entry.SizeBytes, savedBytes: entry.SavedBytes, outcome: entry.Outcome}
	if change.offset, err = store(); err != nil {
		return err
	}
	other := entry
	if entry.Outcome.isVersion() && (latest == nil || entry.Version > latest.Version) {
		change.pathHash, change.replacedRow, other = entry.PathKey().computeHash(), latestRow, latest
	}
	if other != nil && other.Outcome != Expired {
		change.contentHash = other.ContentKey().computeHash()
	}
	x.appendRow(&change)
	x.hashRow(&change, rowNumber(len(x.offsets)))
	x.openBlock.changes = appendRowChange(x.openBlock.changes, &change)
	x.openBlock.rowCount++
	return nil
}

func (x *index) closeBlock(anchors []anchor) {
	x.openBlock.anchors = anchors
	x.fullBlocks, x.openBlock = append(x.fullBlocks, x.openBlock), block{}
}

// hashRow applies to the hash tables the change that added row. It uses no other part of the index.
func (x *index) hashRow(c *rowChange, row rowNumber) {
	if c.replacedRow != 0 {
		x.latest.replaceRow(c.pathHash, c.replacedRow, row)
	} else if c.pathHash != 0 {
		x.latest.insertRow(c.pathHash, row)
	}
	if c.contentHash != 0 {
		x.others.insertRow(c.contentHash, cmp.Or(c.replacedRow, row))
	}
}

// appendRow applies a change to everything but the hash tables.
func (x *index) appendRow(c *rowChange) {
	if segment := len(x.offsets) / segmentRows; segment == len(x.newestTimes) {
		x.newestTimes = append(x.newestTimes, c.acceptedAt)
	} else {
		x.newestTimes[segment] = max(x.newestTimes[segment], c.acceptedAt)
	}
	x.offsets = append(x.offsets, c.offset)
	x.isSuperseded = append(x.isSuperseded, c.outcome.isVersion() && c.pathHash == 0)
	if c.replacedRow != 0 {
		x.isSuperseded[c.replacedRow-1] = true
	}
	x.ids.Set(c.id, rowNumber(len(x.offsets)))
	x.totals[c.outcome].FileCount++
	x.totals[c.outcome].SizeBytes += c.sizeBytes
	x.totals[c.outcome].SavedBytes += c.savedBytes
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

// findLatest returns the latest entry of a path and its row, or nil.
func (x *index) findLatest(key PathKey) (*Entry, rowNumber, error) {
	for row := range x.latest.findRows(key.computeHash()) {
		if entry, err := x.readRow(row); err != nil || entry.PathKey() == key {
			return entry, row, err
		}
	}
	return nil, 0, nil
}

// listOthers returns the entries of x.others that have key.
func (x *index) listOthers(key ContentKey) (entries []*Entry, err error) {
	for row := range x.others.findRows(key.computeHash()) {
		entry, err := x.readRow(row)
		if err != nil {
			return nil, err
		}
		if entry.ContentKey() == key {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
