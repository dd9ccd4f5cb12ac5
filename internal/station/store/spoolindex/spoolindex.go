// Package spoolindex repeats the directory of every spool file whose files travel alone, so that a start does not open
// them all. The spool files alone decide what is accepted: the index is synced lazily, and whatever it lacks is read from them.
package spoolindex

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"sync"

	"courier/internal/format/wire"
	"courier/internal/station/store/directory"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var format = recordlog.Format{Name: "station index", Version: 2}

// Index is an open index. It is safe for concurrent use, but the caller orders the records of one spool file.
type Index struct {
	// IsDamaged makes the next [Index.Compact] rewrite the index.
	IsDamaged bool

	log    *recordlog.Log
	logger *slog.Logger

	mutex         sync.Mutex
	unsynced      map[string]bool // the names of the spool files that have no durable record
	obsoleteCount int             // of the entries in the records
}

// Create durably writes an empty index.
func Create(fileSystem vfs.FS, path string) error { return recordlog.Create(fileSystem, path, format) }

// Open returns the index and, by name, the result of convert for the last record of each spool file. It replaces a missing
// or unreadable index by an empty one.
func Open[File any](fileSystem vfs.FS, path string, logger *slog.Logger, convert func(name string, _ directory.Directory) File) (*Index, map[string]File, error) {
	x, files := &Index{logger: logger, unsynced: map[string]bool{}}, map[string]File{}
	visit := func(name string, described directory.Directory) { files[name] = convert(name, described) }
	err := x.replayRecords(fileSystem, path, visit)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		logger.Warn("rebuilding the unreadable index from the spool files", "error", err)
		clear(files)
		if err = Create(fileSystem, path); err == nil {
			err = x.replayRecords(fileSystem, path, visit)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return x, files, nil
}

func (x *Index) replayRecords(fileSystem vfs.FS, path string, visit func(string, directory.Directory)) error {
	log, recovery, err := recordlog.Open(fileSystem, path, format, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		name := d.ReadString()
		described, err := directory.Decode(d.ReadRest())
		if err != nil {
			return fmt.Errorf("spool %s: %w", name, err)
		}
		visit(name, described)
		return nil
	})
	if x.log, x.IsDamaged = log, recovery.DamagedBytes > 0; x.IsDamaged {
		x.logger.Warn("rebuilding the damaged index from the spool files", "index", path, "damaged_bytes", recovery.DamagedBytes)
	}
	return err
}

func encodeRecord(name string, described directory.Directory) []byte {
	return directory.Append(wire.AppendBytes(nil, name), described)
}

// AddFile queues the first record of a spool file.
func (x *Index) AddFile(name string, described directory.Directory) {
	x.UpdateFile(name, described)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.unsynced[name] = true
}

// UpdateFile queues a further record. It only logs an error.
func (x *Index) UpdateFile(name string, described directory.Directory) {
	if _, err := x.log.Append(encodeRecord(name, described)); err != nil {
		x.logger.Warn("spool file is not indexed", "spool", name, "error", err)
	}
}

// CommitFile is [Index.UpdateFile] that returns once the record is durable.
func (x *Index) CommitFile(name string, described directory.Directory) error {
	_, err := x.log.Append(encodeRecord(name, described))
	return cmp.Or(err, x.log.Sync())
}

// IsUnsynced reports whether the spool file name has no durable record.
func (x *Index) IsUnsynced(name string) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.unsynced[name]
}

// AddObsolete reports that count more entries of the records are settled or repeated.
func (x *Index) AddObsolete(count int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.obsoleteCount += count
}

// Sync makes the queued records durable.
func (x *Index) Sync() error {
	x.mutex.Lock()
	queued := maps.Clone(x.unsynced)
	x.mutex.Unlock()
	if err := x.log.Sync(); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	remaining := map[string]bool{} // a map does not shrink, and a rebuilt index has queued every name
	for name := range x.unsynced {
		if !queued[name] {
			remaining[name] = true
		}
	}
	x.unsynced = remaining
	return nil
}

// Compact rewrites the index from files, which have liveCount entries, once most of its entries are obsolete. No record may
// be added meanwhile.
func (x *Index) Compact(liveCount int, files iter.Seq2[string, directory.Directory]) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	liveBytes := x.log.Size() // estimated from the numbers of entries
	if x.obsoleteCount > 0 {
		liveBytes = liveBytes * int64(liveCount) / int64(liveCount+x.obsoleteCount)
	}
	if !x.IsDamaged && !x.log.IsCompactionDue(liveBytes) {
		return nil
	}
	err := x.log.Rewrite(func(appendRecord recordlog.AppendFunc) error {
		for name, described := range files {
			if _, err := appendRecord(encodeRecord(name, described)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("compact the station index: %w", err)
	}
	x.IsDamaged, x.obsoleteCount = false, 0
	return nil
}

// Close does not sync.
func (x *Index) Close() error { return x.log.Close() }

// Size returns the size of the index in bytes.
func (x *Index) Size() int64 { return x.log.Size() }
