package history

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// A replica is one copy of the history. Its tail is the records that the table did not cover when it
// was opened, which without a table is all of them.
type replica struct {
	path        string
	log         *recordlog.Log // nil if the file is missing
	last        anchor         // the last record, or zero
	tailOffset  int64
	scrubOffset int64 // records from here to tailOffset have not been verified

	// The remaining fields describe the tail while the replica is being opened.
	ids         manifest.IDTable[recordTypes]
	recordCount int
	isDamaged   bool
}

func readRecordID(record []byte) manifest.FileID { return manifest.ReadFileID(wire.NewDecoder(record)) }

// recordTypes is a set of the two records that one ID can have.
type recordTypes uint8

const (
	firstRecord recordTypes = 1 << iota
	revisionRecord
)

func readRecordType(record []byte) recordTypes {
	if entry, _ := DecodeEntry(record); entry.IsRevision { // indexTail reports a malformed record
		return revisionRecord
	}
	return firstRecord
}

// openLog reads the records after r.last. If that is set, it fails unless the log has that record
// and no damage after it.
func (r *replica) openLog(fileSystem vfs.FS) error {
	start := r.last
	log, recovery, err := recordlog.OpenAt(fileSystem, r.path, logFormat, start.offset, func(offset int64, record []byte) error {
		switch r.last = (anchor{offset, readRecordID(record)}); {
		case r.last == start:
			r.tailOffset = offset + recordlog.FrameBytes + int64(len(record))
		case offset == start.offset:
			return fmt.Errorf("offset %d has file %s, expected %s", offset, r.last.id, start.id)
		default:
			r.countRecord(r.last.id, readRecordType(record))
		}
		return nil
	})
	r.log, r.isDamaged = log, recovery.DamagedBytes > 0
	switch isResumed := start.offset > 0; {
	case isResumed && r.isDamaged:
		return fmt.Errorf("%s: %w", r.path, recordlog.ErrDamaged)
	case !isResumed && errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

func (r *replica) countRecord(id manifest.FileID, recordType recordTypes) {
	r.recordCount++
	r.ids.Set(id, r.ids.Get(id)|recordType)
}

// appendRecord passes record to the Append of r's log, or to that of its rewrite.
func (r *replica) appendRecord(appendToLog recordlog.AppendFunc, record []byte) error {
	offset, err := appendToLog(record)
	if err == nil {
		r.last = anchor{offset, readRecordID(record)}
	}
	return err
}

// scanTail visits the records of the tail and ignores damage, which opening the log has reported.
func (r *replica) scanTail(visit recordlog.Visitor) error {
	var visitErr error
	err := r.log.ScanRange(r.tailOffset, math.MaxInt64, func(offset int64, record []byte) error {
		visitErr = visit(offset, record)
		return visitErr
	})
	if errors.Is(err, recordlog.ErrDamaged) {
		return visitErr
	}
	return err
}

func (r *replica) containsAll(other *replica) bool {
	for id, types := range other.ids.All {
		if types&^r.ids.Get(id) != 0 {
			return false
		}
	}
	return true
}

// copyMissing appends the records of source that r lacks.
func (r *replica) copyMissing(source *replica) error {
	const syncIntervalRecords = 1 << 16 // bounds the memory of queued records
	if r == source || r.containsAll(source) {
		return nil
	}
	err := source.scanTail(func(_ int64, record []byte) error {
		id, recordType := readRecordID(record), readRecordType(record)
		if r.ids.Get(id)&recordType != 0 {
			return nil
		}
		r.countRecord(id, recordType)
		if err := r.appendRecord(r.log.Append, record); err != nil || r.recordCount%syncIntervalRecords != 0 {
			return err
		}
		return ignoreNoSpace(r.log.Sync())
	})
	return errors.Join(err, ignoreNoSpace(r.log.Sync()))
}

// removeDamage rewrites the log with its intact records.
func (r *replica) removeDamage() error {
	previous := r.last
	err := r.log.Rewrite(func(appendToLog recordlog.AppendFunc) error {
		return r.scanTail(func(_ int64, record []byte) error { return r.appendRecord(appendToLog, record) })
	})
	if err != nil {
		r.last = previous
	}
	return ignoreNoSpace(err)
}

// ignoreNoSpace lets a node start on a full disk. The next Sync or Open completes the repair.
func ignoreNoSpace(err error) error {
	if vfs.IsNoSpace(err) {
		return nil
	}
	return err
}

// mayHaveLostEntries reports whether no replica exists, or a damaged one is newer than every intact
// one, so that its unreadable records may exist nowhere else.
func mayHaveLostEntries(replicas []*replica) bool {
	return !slices.ContainsFunc(replicas, func(r *replica) bool {
		return r.log != nil && !r.isDamaged && !slices.ContainsFunc(replicas, func(other *replica) bool {
			return other.isDamaged && !r.containsAll(other)
		})
	})
}

// restoreReplicas opens the replicas and gives each the entries of all. After an error the caller
// closes those that have a log.
func restoreReplicas(options Options, replicas []*replica) error {
	var group errgroup.Group
	for _, r := range replicas {
		group.Go(func() error {
			return r.openLog(options.FS)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if mayHaveLostEntries(replicas) {
		if err := options.ReportLoss(); err != nil {
			return err
		}
	}
	for _, r := range replicas {
		if r.log != nil {
			continue
		}
		if err := Create(options.FS, r.path); err != nil {
			return err
		}
		var err error
		if r.log, _, err = recordlog.Open(options.FS, r.path, logFormat, nil); err != nil {
			return err
		}
	}
	for _, r := range replicas {
		initialCount := r.recordCount
		if r.isDamaged { // first, because an append to an unreadable page fails
			if err := r.removeDamage(); err != nil {
				return err
			}
		}
		for _, source := range replicas {
			if err := r.copyMissing(source); err != nil {
				return err
			}
		}
		if r.isDamaged || r.recordCount > initialCount {
			options.Logger.Warn("history repaired", "path", r.path, "damaged", r.isDamaged, "restored_entries", r.recordCount-initialCount)
		}
	}
	return nil
}
