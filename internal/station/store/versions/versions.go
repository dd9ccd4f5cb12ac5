// Package versions is the version table of a station: a row on disk for each member, which can be found by its ID
// or by its path.
//
// The table is a cache of the spool files. It has no state of its own: rows are inserted and deleted a batch at a time,
// and never change. docs/formats/station.md has the schema.
package versions

import (
	"fmt"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/station/store/directory"
	"courier/internal/storage/database"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// cacheBytes holds the inner pages of 10 million rows, so that a lookup reads one page of each tree.
	cacheBytes = 24 << 20
	// maxDescendantCount limits the files below one path that [Table.ListConflicting] returns.
	maxDescendantCount = 1024
)

// The row ID of a version is its batch's number times [directory.MaxEntryCount], plus its index in the batch. Rows are
// thus appended in order, and the index of paths refers to them in a few bytes.
var migrations = []string{`
CREATE TABLE batches (number INTEGER PRIMARY KEY, record BLOB NOT NULL);
CREATE TABLE versions (id INTEGER PRIMARY KEY, path TEXT NOT NULL, version INTEGER NOT NULL, accepted_at INTEGER NOT NULL, entry BLOB NOT NULL);
CREATE INDEX versions_by_path ON versions (path, version);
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

func getRowID(batch *Batch, index int) int64 {
	return batch.Number*directory.MaxEntryCount + int64(index)
}

// InsertBatch adds batch, which summarizes entries, in the place of replaced.
func (t *Table) InsertBatch(batch *Batch, entries []directory.Entry, replaced ...*Batch) error {
	encoded, ends := make([]byte, 0, directory.TypicalEntryBytes*len(entries)), make([]int, len(entries)+1)
	for index, entry := range entries { // Encoding needs no lock.
		entry.Secret.Path = ""
		encoded = directory.AppendEntry(encoded, &entry)
		ends[index+1] = len(encoded)
	}
	return t.db.Transact(func(tx *database.Tx) error {
		for _, old := range replaced {
			deleteBatch(tx, old)
		}
		tx.Exec("INSERT INTO batches VALUES (?, ?)", batch.Number, appendBatch(nil, batch))
		tx.InsertRows("INSERT INTO versions", len(entries), func(values []any, index int) []any {
			entry := &entries[index]
			return append(values, getRowID(batch, index), entry.Secret.Path, entry.Secret.Version, entry.AcceptedAt, encoded[ends[index]:ends[index+1]])
		})
		return nil
	})
}

// DeleteBatch removes batch and its versions.
func (t *Table) DeleteBatch(batch *Batch) error {
	return t.db.Transact(func(tx *database.Tx) error {
		deleteBatch(tx, batch)
		return nil
	})
}

func deleteBatch(tx *database.Tx, batch *Batch) {
	tx.Exec("DELETE FROM batches WHERE number = ?", batch.Number)
	tx.Exec("DELETE FROM versions WHERE id BETWEEN ? AND ?", getRowID(batch, 0), getRowID(batch, batch.Count-1))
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

// appendEntries appends the rows of a query for the columns path and entry.
func appendEntries(entries []directory.Entry, tx *database.Tx, sql string, arguments ...any) (_ []directory.Entry, err error) {
	for row := range tx.Query(sql, arguments...) {
		if entries, err = appendEntry(entries, row.GetString(0), row.GetBytes(1)); err != nil {
			break
		}
	}
	return entries, err
}

func appendEntry(entries []directory.Entry, path string, encoded []byte) ([]directory.Entry, error) {
	d := wire.NewDecoder(encoded)
	entry := directory.ReadEntry(d)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("%w: the row of %q: %w", database.ErrDamaged, path, err)
	}
	entry.Secret.Path = path
	return append(entries, entry), nil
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
		entries, err = appendEntries(make([]directory.Entry, 0, count), tx,
			"SELECT path, entry FROM versions WHERE id BETWEEN ? AND ? ORDER BY id", getRowID(batch, firstIndex), getRowID(batch, firstIndex+count-1))
		return err
	})
	return entries, err
}

// ListMatching returns those results of [Table.ListRange] for which isMatch is true. It decodes no other.
func (t *Table) ListMatching(batch *Batch, firstIndex, count int, isMatch func(id manifest.FileID, acceptedAt fleet.Time, path string) bool) (entries []directory.Entry, err error) {
	err = t.db.Transact(func(tx *database.Tx) (err error) {
		firstRowID := getRowID(batch, 0)
		for row := range tx.Query("SELECT id, path, accepted_at, entry FROM versions WHERE id BETWEEN ? AND ? ORDER BY id", getRowID(batch, firstIndex), getRowID(batch, firstIndex+count-1)) {
			if path := row.GetString(1); isMatch(batch.GetID(int(row.GetInt(0)-firstRowID)), fleet.Time(row.GetInt(2)), path) {
				if entries, err = appendEntry(entries, path, row.GetBytes(3)); err != nil {
					break
				}
			}
		}
		return err
	})
	return entries, err
}

const latestQuery = "SELECT path, entry FROM versions WHERE path = ? ORDER BY version DESC, id DESC LIMIT 1"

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
			for row := range tx.Query("SELECT path FROM versions WHERE path >= ? ORDER BY path LIMIT 1", remaining[0]) {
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
	return t.queryEntries("SELECT path, entry FROM versions WHERE path = ? ORDER BY version, id", path)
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
		first, end := path+"/", path+"0"                                                                 // The digit follows the slash.
		if tx.QueryInt("SELECT 1 FROM versions WHERE path >= ? AND path < ? LIMIT 1", first, end) == 0 { // Preparing to sort is slow.
			return nil
		}
		entries, err = appendEntries(entries, tx, `SELECT path, entry FROM versions WHERE id IN
			(SELECT id FROM versions INDEXED BY versions_by_path WHERE path >= ? AND path < ? ORDER BY id DESC LIMIT ?)`, first, end, maxDescendantCount)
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
