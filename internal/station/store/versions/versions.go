// Package versions is the version table of a station: the directory entry of each member, which can be found by its ID or
// by its path.
//
// The table is a cache of the spool files. It has no state of its own: rows are inserted and deleted a batch at a time,
// and never change. docs/formats/station.md has the schema.
package versions

import (
	"fmt"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/storage/buffer"
	"courier/internal/storage/database"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// cacheBytes holds the inner pages of 10 million versions.
	cacheBytes = 8 << 20
	// groupLength divides [directory.MaxEntryCount].
	groupLength = 32
	// maxDescendantCount limits the files below one path that [Table.ListConflicting] returns.
	maxDescendantCount = 1024
)

// The number of a version is its batch's number times [directory.MaxEntryCount], plus its index in the batch. A row of names or
// entries has up to groupLength versions, from the one with its number on. Only paths has a row for each, which costs more than
// the rest of a small file's commit.
var migrations = []string{`
CREATE TABLE batches (number INTEGER PRIMARY KEY, record BLOB NOT NULL);
CREATE TABLE names (first INTEGER PRIMARY KEY, paths BLOB NOT NULL);
CREATE TABLE entries (first INTEGER PRIMARY KEY, entries BLOB NOT NULL);
CREATE TABLE paths (path TEXT NOT NULL, version INTEGER NOT NULL, number INTEGER NOT NULL, PRIMARY KEY (path, version, number)) WITHOUT ROWID;
CREATE TABLE bundles (name TEXT PRIMARY KEY, descriptor BLOB NOT NULL) WITHOUT ROWID`}

// Table is an open version table. It is safe for concurrent use. The error of any method may wrap
// [database.ErrDamaged].
type Table struct{ db *database.DB }

// Open opens the table at path. A missing table is empty, and has no file until [Table.Sync].
func Open(fileSystem vfs.FS, path string) (*Table, error) {
	db, err := database.Open(fileSystem, path, database.Options{Migrations: migrations, CacheBytes: cacheBytes})
	if err != nil {
		return nil, err
	}
	return &Table{db}, nil
}

// Sync makes all changes durable.
func (t *Table) Sync() error { return t.db.Sync() }

// Close is [database.DB.Close].
func (t *Table) Close() error { return t.db.Close() }

func getNumber(batch *Batch, index int) int64 {
	return batch.Number*directory.MaxEntryCount + int64(index)
}

// InsertBatch adds batch, which summarizes entries, in the place of replaced.
func (t *Table) InsertBatch(batch *Batch, entries []directory.Entry, replaced ...*Batch) error {
	memory := buffer.Acquire(directory.TypicalEntryBytes * len(entries))
	defer buffer.Release(memory)
	groups := encodeGroups(memory[:0], entries) // It needs no lock.
	return t.db.Transact(func(tx *database.Tx) error {
		for _, old := range replaced {
			if err := deleteBatch(tx, old); err != nil {
				return err
			}
		}
		tx.Exec("INSERT INTO batches VALUES (?, ?)", batch.Number, appendBatch(nil, batch))
		for index, g := range groups {
			tx.Exec("INSERT INTO names VALUES (?, ?)", getNumber(batch, index*groupLength), g.names)
			tx.Exec("INSERT INTO entries VALUES (?, ?)", getNumber(batch, index*groupLength), g.entries)
		}
		tx.InsertRows("INSERT OR FAIL INTO paths", len(entries), func(values []any, index int) []any {
			return append(values, entries[index].Secret.Path, entries[index].Secret.Version, getNumber(batch, index))
		})
		return nil
	})
}

// DeleteBatch removes batch and its versions.
func (t *Table) DeleteBatch(batch *Batch) error {
	return t.db.Transact(func(tx *database.Tx) error { return deleteBatch(tx, batch) })
}

func deleteBatch(tx *database.Tx, batch *Batch) error {
	first, last := getNumber(batch, 0), getNumber(batch, batch.Count-1)
	entries, err := appendRange(make([]directory.Entry, 0, batch.Count), tx, first, last, nil)
	for index := range entries {
		tx.Exec("DELETE FROM paths WHERE path = ? AND version = ? AND number = ?", entries[index].Secret.Path, entries[index].Secret.Version, getNumber(batch, index))
	}
	tx.Exec("DELETE FROM batches WHERE number = ?", batch.Number)
	tx.Exec("DELETE FROM names WHERE first BETWEEN ? AND ?", first, last)
	tx.Exec("DELETE FROM entries WHERE first BETWEEN ? AND ?", first, last)
	return err
}

// ListBatches returns all batches in the order of their numbers.
func (t *Table) ListBatches() (batches []Batch, err error) {
	err = t.db.Transact(func(tx *database.Tx) error {
		for row := range tx.Query("SELECT number, record FROM batches ORDER BY number") {
			batch, err := decodeBatch(row.GetInt(0), row.GetBytes(1))
			if err != nil {
				return fmt.Errorf("%w: %w", database.ErrDamaged, err)
			}
			batches = append(batches, batch)
		}
		return nil
	})
	return batches, err
}

// appendEntries appends the versions whose numbers a query returns.
func appendEntries(entries []directory.Entry, tx *database.Tx, sql string, arguments ...any) (_ []directory.Entry, err error) {
	for row := range tx.Query(sql, arguments...) {
		if entries, err = appendRange(entries, tx, row.GetInt(0), row.GetInt(0), nil); err != nil {
			break
		}
	}
	return entries, err
}

func (t *Table) queryEntries(sql string, arguments ...any) (entries []directory.Entry, err error) {
	err = t.db.Transact(func(tx *database.Tx) (err error) {
		entries, err = appendEntries(nil, tx, sql, arguments...)
		return err
	})
	return entries, err
}

// ListRange returns count versions of batch from firstIndex on.
func (t *Table) ListRange(batch *Batch, firstIndex, count int) (entries []directory.Entry, err error) {
	err = t.db.Transact(func(tx *database.Tx) (err error) {
		entries, err = appendRange(make([]directory.Entry, 0, count), tx, getNumber(batch, firstIndex), getNumber(batch, firstIndex+count-1), nil)
		return err
	})
	return entries, err
}

// ListMatching returns those results of [Table.ListRange] for which isMatch is true. It decodes no other.
func (t *Table) ListMatching(batch *Batch, firstIndex, count int, isMatch func(id manifest.FileID, path string) bool) (entries []directory.Entry, err error) {
	err = t.db.Transact(func(tx *database.Tx) (err error) {
		entries, err = appendRange(nil, tx, getNumber(batch, firstIndex), getNumber(batch, firstIndex+count-1), func(number int64, path string) bool {
			return isMatch(batch.GetID(int(number%directory.MaxEntryCount)), path)
		})
		return err
	})
	return entries, err
}

const latestQuery = "SELECT number FROM paths WHERE path = ? ORDER BY version DESC, number DESC LIMIT 1"

// ListLatest returns the highest version of path, if it has any.
func (t *Table) ListLatest(path string) ([]directory.Entry, error) {
	return t.queryEntries(latestQuery, path)
}

// SelectKnownPaths returns those of paths that have a version. One row shows that a whole range of paths has none.
func (t *Table) SelectKnownPaths(paths []string) (map[string]bool, error) {
	isKnown, remaining := map[string]bool{}, slices.Sorted(slices.Values(paths))
	return isKnown, t.db.Transact(func(tx *database.Tx) error {
		for len(remaining) > 0 {
			skippedCount := len(remaining)
			for row := range tx.Query("SELECT path FROM paths WHERE path >= ? ORDER BY path LIMIT 1", remaining[0]) {
				var isFound bool
				if skippedCount, isFound = slices.BinarySearch(remaining, row.GetString(0)); isFound {
					isKnown[remaining[skippedCount]] = true
					skippedCount++
				}
			}
			remaining = remaining[skippedCount:]
		}
		return nil
	})
}

// ListVersions returns the versions of path in ascending order.
func (t *Table) ListVersions(path string) ([]directory.Entry, error) {
	return t.queryEntries("SELECT number FROM paths WHERE path = ? ORDER BY version, number", path)
}

// ListConflicting returns the versions that cannot exist together with a file at path: the highest of each of its
// ancestors, and the last ones that were accepted below it.
func (t *Table) ListConflicting(path string) (entries []directory.Entry, err error) {
	err = t.db.Transact(func(tx *database.Tx) (err error) {
		for ancestor := range history.IterateAncestors(path) {
			if entries, err = appendEntries(entries, tx, latestQuery, ancestor); err != nil {
				return err
			}
		}
		first, end := path+"/", path+"0"                                                              // The digit follows the slash.
		if tx.QueryInt("SELECT 1 FROM paths WHERE path >= ? AND path < ? LIMIT 1", first, end) == 0 { // Preparing to sort is slow.
			return nil
		}
		entries, err = appendEntries(entries, tx, "SELECT number FROM paths WHERE path >= ? AND path < ? ORDER BY number DESC LIMIT ?", first, end, maxDescendantCount)
		return err
	})
	return entries, err
}

// InsertBundle records the descriptor of the bundle file name.
func (t *Table) InsertBundle(name string, descriptor []byte) error {
	return t.db.Transact(func(tx *database.Tx) error {
		tx.Exec("INSERT OR REPLACE INTO bundles VALUES (?, ?)", name, descriptor)
		return nil
	})
}

// DeleteBundle reverses [Table.InsertBundle].
func (t *Table) DeleteBundle(name string) error {
	return t.db.Transact(func(tx *database.Tx) error {
		tx.Exec("DELETE FROM bundles WHERE name = ?", name)
		return nil
	})
}

// ListBundles returns the descriptors by the names of their files.
func (t *Table) ListBundles() (map[string][]byte, error) {
	descriptors := map[string][]byte{}
	return descriptors, t.db.Transact(func(tx *database.Tx) error {
		for row := range tx.Query("SELECT name, descriptor FROM bundles") {
			descriptors[row.GetString(0)] = []byte(row.GetString(1))
		}
		return nil
	})
}
