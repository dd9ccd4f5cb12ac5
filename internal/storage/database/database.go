// Package database runs SQLite on a [vfs.FS], for tables that their owner can rebuild from other files.
//
// A transaction is atomic at once, and durable after the next [DB.Sync]. A crash loses a suffix of the
// transactions since then. A table should therefore record, in the same transaction, how much of its source it covers.
//
// A full disk stops only Sync. Opening, creating, reading and updating go on, with up to [MaxUnsyncedBytes]
// of changes in memory, so a node can still apply the acks that free its disk.
//
// The caller must keep other processes away from the files, and must not copy them while they are open.
package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"courier/internal/storage/vfs"
)

// ErrDamaged is wrapped by the errors of a database that is corrupt, unreadable or of a later release. Any call can
// find that. The owner then closes the database, calls [Remove] and rebuilds it.
var ErrDamaged = errors.New("database is damaged")

const (
	defaultCacheBytes = 4 << 20
	// maxMemoryBytes replaces the library's limit, which is 32 MB on 32-bit platforms. It reserves only addresses.
	maxMemoryBytes = 256 << 20
	// The log is as long as the database, from 512 KiB to 16 MiB. A longer log writes a page of a random index fewer times.
	minCheckpointPageCount = 128
	maxCheckpointPageCount = 4096
)

// Options configures a [DB].
type Options struct {
	// Migrations are SQL scripts, of which each runs once, in order. Only append to a released list.
	// SQLite sorts in memory here, so a script cannot add an index to a large table.
	Migrations []string
	// CacheBytes is the size of the page cache. The default is 4 MiB.
	CacheBytes int64
	// ReserveBytes is the size of a file that is given up when [DB.Sync] finds the disk full.
	ReserveBytes int64
}

// DB is an open database. It is safe for concurrent use, and runs one transaction at a time.
type DB struct {
	mutex      sync.Mutex
	conn       *sqlite3.Conn // nil after Close
	files      *fileSet
	vfsName    string
	statements map[string][]*sqlite3.Stmt // prepared and not in use, by their SQL
}

var openCount atomic.Int64

// Open opens the database at path, whose directory must exist, and applies the migrations that it lacks.
// A missing database is empty, and its files are created by the first [DB.Sync].
func Open(fileSystem vfs.FS, path string, options Options) (*DB, error) {
	files, err := openFileSet(fileSystem, path, options.ReserveBytes, getEmptyDatabase())
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", path, classifyError(err))
	}
	db, err := connect(files)
	if err == nil {
		err = db.prepareSchema(options)
	}
	if err != nil {
		err = db.describeError(err)
		return nil, errors.Join(err, db.release())
	}
	return db, nil
}

// connect returns a DB that must be released even after an error.
func connect(files *fileSet) (db *DB, err error) {
	db = &DB{files: files, vfsName: fmt.Sprintf("courier-%d", openCount.Add(1)), statements: map[string][]*sqlite3.Stmt{}}
	sqlitevfs.Register(db.vfsName, files)
	// Exclusive locking keeps the index of the log on the heap. It must precede the first read.
	query := url.Values{"vfs": {db.vfsName}, "_pragma": {"locking_mode(exclusive)"}}
	db.conn, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), maxMemoryBytes), "file:"+sqliteName+"?"+query.Encode())
	return db, err
}

// getEmptyDatabase returns the file of a database without tables that has page checksums and uses a write-ahead log.
var getEmptyDatabase = sync.OnceValue(func() []byte {
	const path = "/empty"
	memory := vfs.NewMemory()
	files, openErr := openFileSet(memory, path, 0, nil)
	db, connectErr := connect(files)
	err := errors.Join(openErr, connectErr, db.conn.Exec("PRAGMA journal_mode = off; PRAGMA temp_store = memory"),
		db.conn.EnableChecksums("main"), db.conn.Exec("PRAGMA journal_mode = wal"), db.Close())
	content, readErr := vfs.ReadFile(memory, path)
	if err = errors.Join(err, readErr); err != nil {
		panic(fmt.Sprintf("create an empty database in memory: %v", err))
	}
	return content
})

func (db *DB) prepareSchema(options Options) error {
	cacheBytes := options.CacheBytes
	if cacheBytes == 0 {
		cacheBytes = defaultCacheBytes
	}
	err := db.conn.Exec(fmt.Sprintf("PRAGMA synchronous = normal; PRAGMA temp_store = memory; PRAGMA cache_size = %d", -cacheBytes>>10))
	if err = cmp.Or(err, db.fitLog()); err != nil {
		return err
	}
	return db.runTransaction(func(tx *Tx) error {
		version := int(tx.QueryInt("PRAGMA user_version"))
		// The header turns the checksums on, so they cannot report its own damage.
		if hasChecksums := tx.QueryInt("PRAGMA checksum_verification") == 1; tx.err == nil && (!hasChecksums || version > len(options.Migrations)) {
			return fmt.Errorf("%w: has_checksums=%t schema_version=%d, expected checksums and a version up to %d",
				ErrDamaged, hasChecksums, version, len(options.Migrations))
		}
		for ; version < len(options.Migrations) && tx.err == nil; version++ {
			tx.fail(db.conn.Exec(fmt.Sprintf("%s;\nPRAGMA user_version = %d", options.Migrations[version], version+1)))
		}
		return nil
	})
}

// fitLog sets the length at which the log is checkpointed. It requires db.mutex.
func (db *DB) fitLog() error {
	tx := &Tx{db: db}
	pageCount := min(max(tx.QueryInt("PRAGMA page_count"), minCheckpointPageCount), maxCheckpointPageCount)
	return cmp.Or(tx.err, db.conn.Exec(fmt.Sprint("PRAGMA wal_autocheckpoint = ", pageCount)))
}

// Transact runs body in a transaction, which may read and write. It commits unless body or one of its statements
// fails, and then returns the first error and changes nothing. Body must not call db, or wait for something that does.
func (db *DB) Transact(body func(*Tx) error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if db.conn == nil {
		return db.describeError(fs.ErrClosed)
	}
	return db.runTransaction(body)
}

func (db *DB) runTransaction(body func(*Tx) error) error {
	tx := &Tx{db: db}
	if tx.Exec("BEGIN"); tx.err != nil {
		return tx.err
	}
	defer func() {
		if !db.conn.GetAutocommit() { // SQLite has already rolled back after some errors.
			(&Tx{db: db}).Exec("ROLLBACK")
		}
	}()
	if err := body(tx); tx.err == nil && err != nil {
		return err
	}
	tx.Exec("COMMIT")
	return tx.err
}

// Sync makes all committed transactions durable. After an error they stay committed, and a later Sync writes them again.
func (db *DB) Sync() error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if db.conn == nil {
		return db.describeError(fs.ErrClosed)
	}
	if err := db.files.log.flush(); err != nil {
		return db.describeError(err)
	}
	db.files.restoreReserve()
	_ = db.fitLog() // The next transaction reports any damage.
	return nil
}

// Close is [DB.Sync], and then frees all resources even after an error. Further calls do nothing.
func (db *DB) Close() error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if db.conn == nil {
		return nil
	}
	if err := errors.Join(db.files.log.flush(), db.release()); err != nil {
		return db.describeError(err)
	}
	return nil
}

func (db *DB) release() (err error) {
	for _, statements := range db.statements {
		for _, statement := range statements {
			err = errors.Join(err, statement.Close())
		}
	}
	err = errors.Join(err, db.conn.Close(), db.files.close())
	db.conn, db.statements = nil, nil
	sqlitevfs.Unregister(db.vfsName)
	return err
}

// Remove deletes the closed database at path, if there is one. After a crash it is either intact or empty.
func Remove(fileSystem vfs.FS, path string) error {
	// The file can be inconsistent without its log, so it goes first. Open deletes a log that has no file.
	for _, suffix := range []string{"", logSuffix, reserveSuffix} {
		err := vfs.RemoveIfExists(fileSystem, path+suffix)
		if err == nil {
			err = fileSystem.SyncDirectory(filepath.Dir(path))
		}
		if err != nil {
			return fmt.Errorf("remove database %s: %w", path, err)
		}
	}
	return nil
}

// describeError adds the path, and the error of the file system, which SQLite forgets during its rollback.
func (db *DB) describeError(err error) error {
	if _, isDescribed := errors.AsType[describedError](err); isDescribed {
		return err
	}
	if cause := db.files.lastErr; cause != nil && errors.Is(err, sqlite3.IOERR) && !errors.Is(err, sqlite3.IOERR_DATA) && !errors.Is(err, cause) {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	return describedError{fmt.Errorf("database %s: %w", db.files.path, classifyError(err))}
}

type describedError struct{ error }

func (e describedError) Unwrap() error { return e.error }

func classifyError(err error) error {
	// A header that names a later file format makes SQLite refuse every write.
	for _, damage := range []error{sqlite3.CORRUPT, sqlite3.NOTADB, sqlite3.READONLY, sqlite3.IOERR_DATA, sqlite3.IOERR_SHORT_READ} {
		if errors.Is(err, damage) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	if errors.Is(err, sqlite3.IOERR_READ) && vfs.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
