package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"sync/atomic"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/database"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// schema is described in docs/formats/history.md. A position is the offset of an entry in the first replica. No tree is
// ordered by a hash, whose inserts would each change another page.
var schema = []string{`
CREATE TABLE versions (
	station INTEGER, epoch INTEGER, sequence INTEGER, is_revision INTEGER, priority INTEGER NOT NULL, position INTEGER NOT NULL,
	PRIMARY KEY (station, epoch, sequence, is_revision)) WITHOUT ROWID;
CREATE INDEX urgent_versions ON versions (station, epoch, sequence) WHERE priority = 1;
CREATE TABLE paths (
	station INTEGER, path TEXT, first_position INTEGER NOT NULL, first_content INTEGER NOT NULL, owner_version INTEGER, owner_position INTEGER,
	PRIMARY KEY (station, path)) WITHOUT ROWID;
CREATE TABLE contents (first_position INTEGER, content INTEGER, position INTEGER, PRIMARY KEY (first_position, content, position)) WITHOUT ROWID;
CREATE TABLE claims (
	station INTEGER, name TEXT, epoch INTEGER, sequence INTEGER NOT NULL, position INTEGER NOT NULL,
	PRIMARY KEY (station, name, epoch)) WITHOUT ROWID;
CREATE TABLE stations (station INTEGER PRIMARY KEY, ids BLOB NOT NULL);
CREATE TABLE days (
	day INTEGER, station INTEGER, outcome INTEGER, file_count INTEGER NOT NULL, size_bytes INTEGER NOT NULL, saved_bytes INTEGER NOT NULL,
	PRIMARY KEY (day, station, outcome)) WITHOUT ROWID;
CREATE TABLE segments (
	number INTEGER PRIMARY KEY, position INTEGER NOT NULL, oldest_time INTEGER NOT NULL, newest_time INTEGER NOT NULL,
	stations BLOB NOT NULL, has_marker INTEGER NOT NULL);
CREATE TABLE checkpoint (id INTEGER PRIMARY KEY, state BLOB NOT NULL)`,
	`CREATE TABLE names (block INTEGER, segment INTEGER, bits BLOB NOT NULL, PRIMARY KEY (block, segment)) WITHOUT ROWID`}

const (
	tableCacheBytes = 8 << 20
	// The suffixes follow the name of the first replica. Earlier releases omit names that start so from a backup.
	tableSuffix  = ".table"
	originSuffix = ".table-origin"
	// originFormat names a file that shows whether the table is a copy. A copy of a running database may be torn.
	originFormat statefile.Format = "courier history origin 1"
	// maxRowBytes is the disk space that an entry with a path of usual length takes in the table and its log.
	maxRowBytes = 512
)

// A table is the version table: a cache that locates the entries up to a checkpoint. It is safe for concurrent use.
type table struct {
	fileSystem vfs.FS
	logPath    string
	db         atomic.Pointer[database.DB] // nil until the first checkpoint
}

// A checkpoint describes the entries that a table covers.
type checkpoint struct {
	// anchors has, for each replica, the record up to which it holds exactly those entries. It has only that of the
	// first replica where the others may differ in order.
	anchors []anchor
	summary summary
}

// encode omits the parts of the summary that have rows of their own.
func (c *checkpoint) encode() []byte {
	return appendUnfinished(wire.AppendList(nil, c.anchors, appendAnchor), c.summary.unfinished)
}

func decodeCheckpoint(encoded []byte) (checkpoint, error) {
	d := wire.NewDecoder(encoded)
	c := checkpoint{wire.ReadList(d, readAnchor), readUnfinished(d)}
	if len(c.anchors) == 0 {
		d.Failf("no anchor")
	}
	return c, d.Finish()
}

// load opens an existing table. The checkpoint has no anchors if there is none.
func (t *table) load() (c checkpoint, err error) {
	c.summary = newSummary()
	if _, err := t.fileSystem.Stat(t.logPath + tableSuffix); errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if _, isOriginal, err := originFormat.ReadOriginal(t.fileSystem, t.logPath+originSuffix); !isOriginal {
		return c, cmp.Or(err, errors.New("the version table is a copy"))
	}
	if err := t.open(); err != nil {
		return c, err
	}
	err = t.transact(func(tx *database.Tx) (err error) {
		for row := range tx.Query("SELECT state FROM checkpoint") {
			c, err = decodeCheckpoint(row.GetBytes(0))
		}
		return cmp.Or(err, c.summary.readRows(tx))
	})
	return c, err
}

func (t *table) open() error {
	db, err := database.Open(t.fileSystem, t.logPath+tableSuffix, database.Options{Migrations: schema, CacheBytes: tableCacheBytes})
	t.db.Store(db)
	return err
}

// transact does nothing if the table is empty. An error from damage wraps [recordlog.ErrDamaged].
func (t *table) transact(body func(*database.Tx) error) error {
	db := t.db.Load()
	if db == nil {
		return nil
	}
	err := db.Transact(body)
	if errors.Is(err, database.ErrDamaged) || errors.Is(err, fs.ErrClosed) { // A repair closes it.
		return fmt.Errorf("%w: %w", recordlog.ErrDamaged, err)
	}
	return err
}

// close may lose the checkpoints that a full disk has kept in memory, which the next start repeats.
func (t *table) close() {
	if db := t.db.Load(); db != nil {
		_ = db.Close()
	}
}

// remove deletes a closed table, so that it outlives no rewrite of a replica.
func (t *table) remove() error {
	if _, err := t.fileSystem.Stat(t.logPath + tableSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return database.Remove(t.fileSystem, t.logPath+tableSuffix)
}

// appendOffsets appends the positions that k selects.
func (t *table) appendOffsets(offsets []int64, k key) ([]int64, error) {
	err := t.transact(func(tx *database.Tx) error {
		var rows iter.Seq[database.Row]
		switch k.kind {
		case byID:
			rows = tx.Query("SELECT position FROM versions WHERE station = ? AND epoch = ? AND sequence = ?", k.Station, k.epoch, k.number)
		case byPath:
			rows = tx.Query("SELECT owner_position FROM paths WHERE station = ? AND path = ? AND owner_position NOT NULL", k.Station, k.Path)
		case byContent:
			rows = tx.Query(`SELECT first_position FROM paths WHERE station = ?1 AND path = ?2 AND first_content = ?3
				UNION ALL SELECT position FROM paths JOIN contents USING (first_position) WHERE station = ?1 AND path = ?2 AND content = ?3`, k.Station, k.Path, k.number)
		case byPathOnly:
			rows = tx.Query(`SELECT first_position FROM paths WHERE station = ?1 AND path = ?2
				UNION ALL SELECT position FROM paths JOIN contents USING (first_position) WHERE station = ?1 AND path = ?2`, k.Station, k.Path)
		case byClaim:
			rows = tx.Query("SELECT position FROM claims WHERE station = ? AND name = ?", k.Station, k.Path)
		}
		for row := range rows {
			offsets = append(offsets, row.GetInt(0))
		}
		return nil
	})
	return offsets, err
}

// An update takes a table from one checkpoint to the next, in one transaction.
type update struct {
	anchors           []anchor
	encodedCheckpoint []byte
	rows              summaryRows
	log               *recordlog.Log
	start, end        int64 // of the entries in log, of which the table may have the first
	claims            []claim
}

// hasRoom keeps an update with entryCount entries from filling the disk under a delivery.
func (t *table) hasRoom(entryCount int) bool {
	space, err := t.fileSystem.GetSpace(filepath.Dir(t.logPath))
	return err != nil || space.FreeBytes >= int64(entryCount)*maxRowBytes // The update reports an error.
}

// apply requires the entries of u to be durable.
func (t *table) apply(u *update) error {
	if t.db.Load() == nil {
		if err := originFormat.WriteOriginal(t.fileSystem, t.logPath+originSuffix, nil); err != nil {
			return err
		}
		if err := t.open(); err != nil {
			return err
		}
	}
	var rows []pathRow // Lookups need not wait for the decoding.
	err := u.log.ScanRange(u.start, u.end, func(offset int64, record []byte) error {
		if offset == u.start { // The previous update has ended with it.
			return nil
		}
		entry, err := DecodeEntry(record)
		rows = append(rows, pathRow{
			entry.PathKey(), entry.ID, offset, entry.Version, entry.ContentKey().getKey().number, entry.Priority, entry.Outcome.isVersion(), entry.IsRevision,
		})
		return err
	})
	if err != nil {
		return err
	}
	nameFilters, err := u.buildNameFilters()
	if err != nil {
		return err
	}
	return t.transact(func(tx *database.Tx) error {
		writeNameFilters(tx, u.rows.firstSegment, nameFilters)
		for _, c := range u.claims {
			tx.Exec(`INSERT INTO claims VALUES (?, ?, ?, ?, ?)
				ON CONFLICT DO UPDATE SET sequence = excluded.sequence, position = excluded.position WHERE excluded.sequence >= sequence`,
				c.Station, c.Path, c.position.Epoch, c.position.Sequence, c.offset)
		}
		tx.Exec("REPLACE INTO checkpoint VALUES (0, ?)", u.encodedCheckpoint)
		u.rows.write(tx)
		insertPaths(tx, insertVersions(tx, rows))
		return nil
	})
}

// insertVersions returns the rows that the table lacked.
func insertVersions(tx *database.Tx, rows []pathRow) []pathRow {
	changeCount := tx.InsertRows("INSERT OR IGNORE INTO versions", len(rows), func(values []any, index int) []any {
		row := &rows[index]
		return append(values, row.id.Station, row.id.Epoch, row.id.Sequence, row.isRevision, row.priority, row.offset)
	})
	if changeCount == int64(len(rows)) {
		return rows
	}
	return slices.DeleteFunc(rows, func(row pathRow) bool {
		return row.offset != tx.QueryInt("SELECT position FROM versions WHERE station = ? AND epoch = ? AND sequence = ? AND is_revision = ?",
			row.id.Station, row.id.Epoch, row.id.Sequence, row.isRevision)
	})
}

func insertPaths(tx *database.Tx, rows []pathRow) {
	slices.SortFunc(rows, func(a, b pathRow) int { return cmp.Or(a.compare(b.PathKey), cmp.Compare(a.offset, b.offset)) })
	for rows := range slices.Chunk(rows, 256) {
		changeCount := tx.InsertRows("INSERT OR IGNORE INTO paths", len(rows), func(values []any, index int) []any {
			row := &rows[index]
			if values = append(values, row.Station, row.Path, row.offset, row.content); row.isVersion {
				return append(values, row.version, row.offset)
			}
			return append(values, nil, nil) // The entry cannot own its path.
		})
		for index := 0; index < len(rows) && changeCount < int64(len(rows)); index++ {
			addToPath(tx, rows[index])
		}
	}
}

// A pathRow is what the tables of versions, paths and contents need of an entry.
type pathRow struct {
	PathKey
	id                    manifest.FileID
	offset                int64
	version               uint64
	content               uint32
	priority              manifest.Priority
	isVersion, isRevision bool
}

// addToPath does nothing for the first entry of a path.
func addToPath(tx *database.Tx, row pathRow) {
	if tx.Exec("INSERT INTO contents SELECT first_position, ?1, ?2 FROM paths WHERE station = ?3 AND path = ?4 AND first_position != ?2",
		row.content, row.offset, row.Station, row.Path) == 0 {
		return
	}
	if row.isVersion { // SQLite reads a version from 2^63 on as negative.
		tx.Exec(`UPDATE paths SET owner_version = ?1, owner_position = ?2 WHERE station = ?3 AND path = ?4
			AND (owner_version IS NULL OR (owner_version < 0, owner_version) < (?1 < 0, ?1))`, row.version, row.offset, row.Station, row.Path)
	}
}

// sync makes the last checkpoint durable.
func (t *table) sync() error { return t.db.Load().Sync() }
