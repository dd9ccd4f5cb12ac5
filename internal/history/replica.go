package history

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/manifest"
	"courier/internal/recordlog"
	"courier/internal/vfs"
	"courier/internal/wire"
)

// A replica is one copy of the history while it is being opened.
type replica struct {
	path        string
	log         *recordlog.Log // nil if the file is missing
	ids         idTable
	recordCount int
	isDamaged   bool
}

func readRecordID(record []byte) manifest.FileID { return manifest.ReadFileID(wire.NewDecoder(record)) }

func (r *replica) openLog(fileSystem vfs.FS) error {
	log, recovery, err := recordlog.Open(fileSystem, r.path, logFormat, func(_ int64, record []byte) error {
		r.recordCount++
		r.ids.setRow(readRecordID(record), rowNumber(r.recordCount))
		return nil
	})
	r.log, r.isDamaged = log, recovery.DamagedBytes > 0
	return err
}

// copyMissing appends the records of source that r lacks.
func (r *replica) copyMissing(source *replica) error {
	const syncIntervalRecords = 1 << 16 // bounds the memory of queued records
	if r.ids.containsAll(source.ids) {
		return nil
	}
	err := scanIntact(source.log, func(_ int64, record []byte) error {
		id := readRecordID(record)
		if r.ids.getRow(id) != 0 {
			return nil
		}
		r.recordCount++
		r.ids.setRow(id, rowNumber(r.recordCount))
		if _, err := r.log.Append(record); err != nil || r.recordCount%syncIntervalRecords != 0 {
			return err
		}
		return ignoreNoSpace(r.log.Sync())
	})
	return errors.Join(err, ignoreNoSpace(r.log.Sync()))
}

// removeDamage rewrites the log with its intact records.
func (r *replica) removeDamage() error {
	return ignoreNoSpace(r.log.Rewrite(func(appendRecord recordlog.AppendFunc) error {
		return scanIntact(r.log, func(_ int64, record []byte) error {
			_, err := appendRecord(record)
			return err
		})
	}))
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
			return other.isDamaged && !r.ids.containsAll(other.ids)
		})
	})
}

// restoreReplicas opens the replicas and gives each the entries of all. After an error the caller
// closes those that have a log.
func restoreReplicas(options Options, replicas []*replica) error {
	var group errgroup.Group
	for _, r := range replicas {
		group.Go(func() error {
			if err := r.openLog(options.FS); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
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
		if err := r.openLog(options.FS); err != nil {
			return err
		}
	}
	for _, r := range replicas {
		initialCount := r.recordCount
		for _, source := range replicas {
			if err := r.copyMissing(source); err != nil {
				return err
			}
		}
		if r.isDamaged {
			if err := r.removeDamage(); err != nil {
				return err
			}
		}
		if r.isDamaged || r.recordCount > initialCount {
			options.Logger.Warn("history repaired", "path", r.path, "damaged", r.isDamaged, "restored_entries", r.recordCount-initialCount)
		}
	}
	return nil
}
