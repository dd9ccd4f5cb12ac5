package database

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const testPath = "/versions?#%.db"

var testOptions = Options{Migrations: []string{
	"CREATE TABLE rows (number INTEGER PRIMARY KEY, value BLOB NOT NULL) STRICT",
	"CREATE TABLE totals (row_count INTEGER NOT NULL) STRICT; INSERT INTO totals VALUES (0)",
}}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDatabase(t testing.TB, fileSystem vfs.FS, options Options) *DB {
	t.Helper()
	db, err := Open(fileSystem, testPath, options)
	requireSuccess(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

// appendRows adds count rows, each with valueBytes copies of its number, and updates their total.
func appendRows(db *DB, count, valueBytes int) error {
	return db.Transact(func(tx *Tx) error {
		first := tx.QueryInt("SELECT row_count FROM totals")
		for number := first; number < first+int64(count); number++ {
			tx.Exec("INSERT INTO rows VALUES (?, ?)", number, bytes.Repeat([]byte{byte(number)}, valueBytes))
		}
		tx.Exec("UPDATE totals SET row_count = row_count + ?", count)
		return nil
	})
}

// countRows fails unless the database is consistent.
func countRows(db *DB) (count int, err error) {
	err = db.Transact(func(tx *Tx) error {
		for row := range tx.Query("SELECT number, value FROM rows") {
			if value := row.GetBytes(1); row.GetInt(0) != int64(count) || bytes.Count(value, []byte{byte(count)}) != len(value) {
				return fmt.Errorf("row %d has the number %d or a wrong value", count, row.GetInt(0))
			}
			count++
		}
		if total := tx.QueryInt("SELECT row_count FROM totals"); total != int64(count) {
			return fmt.Errorf("%d rows, expected their total %d", count, total)
		}
		for row := range tx.Query("PRAGMA integrity_check") {
			if result := row.GetString(0); result != "ok" {
				return fmt.Errorf("integrity check: %s", result)
			}
		}
		return nil
	})
	return count, err
}

func requireRowCount(t *testing.T, db *DB, expected int) {
	t.Helper()
	if count, err := countRows(db); err != nil || count != expected {
		t.Fatalf("countRows = %d, %v, expected %d", count, err, expected)
	}
}

// killProcess abandons db as SIGKILL would.
func killProcess(db *DB) {
	db.files.close()
	db.files.fileSystem = vfs.Inject(vfs.NewMemory(), func(vfs.Op, string) error { return fs.ErrClosed })
	db.Close()
}

func TestFaultsLoseNoSyncedTransaction(t *testing.T) {
	options := testOptions
	options.ReserveBytes = 8192
	vfstest.Run(t, func() vfstest.Trial {
		var syncedCount int
		return vfstest.Trial{
			Run: func(fileSystem vfs.FS) (firstErr error) {
				for _, isKilled := range []bool{true, false, true, true} {
					db, err := Open(fileSystem, testPath, options)
					if err != nil {
						return err
					}
					for step := range 4 {
						firstErr = cmp.Or(firstErr, appendRows(db, 3, 1500))
						if count, err := countRows(db); err == nil && step != 1 && db.Sync() == nil {
							syncedCount = count
						}
						if step == 1 {
							firstErr = cmp.Or(firstErr, db.conn.Exec("PRAGMA wal_checkpoint"))
						}
					}
					if isKilled {
						killProcess(db)
					}
					firstErr = cmp.Or(firstErr, db.Close())
				}
				return firstErr
			},
			Recover: func(fileSystem vfs.FS) error {
				db, err := Open(fileSystem, testPath, options)
				if err != nil {
					return err
				}
				return db.Close()
			},
			Check: func(fileSystem vfs.FS) error {
				db, err := Open(fileSystem, testPath, options)
				if err != nil {
					return err
				}
				count, err := countRows(db)
				if err == nil && (count < syncedCount || count%3 != 0) {
					err = fmt.Errorf("%d rows, expected whole transactions of 3 and at least the %d synced rows", count, syncedCount)
				}
				return errors.Join(err, db.Close())
			},
		}
	})
}

// A failed fsync harms only a later power loss, so each history has many faults, and a power loss before every mutation.
func TestRandomFaultsLoseNoSyncedTransaction(t *testing.T) {
	for seed := range uint64(12) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory()
		var syncedCount int
		var isRemoving bool
		fileSystem := vfs.Inject(memory, func(op vfs.Op, path string) error {
			if !op.IsMutation() {
				return nil
			}
			image, err := Open(memory.Crash(random), testPath, testOptions)
			requireSuccess(t, err)
			defer image.Close()
			if count, err := countRows(image); err != nil || count < syncedCount && (count > 0 || !isRemoving) {
				t.Fatalf("seed %d, before %s %s: countRows = %d, %v, expected at least %d", seed, op, path, count, err, syncedCount)
			}
			if random.IntN(6) > 0 {
				return nil
			} else if op == vfs.OpSync {
				memory.FailWriteback(path)
			}
			return syscall.EIO
		})
		for range 30 {
			db, err := Open(fileSystem, testPath, testOptions)
			if err != nil {
				continue
			}
			for range random.IntN(6) {
				requireSuccess(t, appendRows(db, 1, 1500))
				count, err := countRows(db)
				requireSuccess(t, err)
				if random.IntN(3) == 0 {
					_ = db.conn.Exec("PRAGMA wal_checkpoint") // It may meet a fault.
				} else if random.IntN(4) > 0 && db.Sync() == nil {
					syncedCount, isRemoving = count, false
				}
			}
			if random.IntN(4) > 0 {
				killProcess(db)
			}
			if db.Close(); random.IntN(6) == 0 {
				isRemoving = true
				if Remove(fileSystem, testPath) == nil || !hasFile(memory, testPath) {
					syncedCount = 0
				}
			}
		}
	}
}

// Random tearing rarely keeps exactly the first old frames.
func TestOldLogIsInvalidBeforeNewFramesOverwriteIt(t *testing.T) {
	memory := vfs.NewMemory()
	var imageBeforeWrite *vfs.Memory
	db := openDatabase(t, vfs.Inject(memory, func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			imageBeforeWrite = memory.Crash(nil)
		}
		return nil
	}), testOptions)
	requireSuccess(t, errors.Join(appendRows(db, 3, 1500), db.conn.Exec("PRAGMA wal_checkpoint"), appendRows(db, 3, 1500), db.Sync()))
	log, err := vfs.ReadFile(imageBeforeWrite, testPath+logSuffix)
	if err != nil || !bytes.HasPrefix(log, make([]byte, logHeaderBytes)) {
		t.Errorf("durable log = %.32x, %v, expected a header of zeros", log, err)
	}
}

func hasFile(fileSystem vfs.FS, path string) bool {
	_, err := fileSystem.Stat(path)
	return err == nil
}

func TestFullDiskStopsOnlySync(t *testing.T) {
	memory, isFull := vfs.NewMemory(), true
	db := openDatabase(t, vfs.Inject(memory, func(op vfs.Op, _ string) error {
		if isFull && op.NeedsSpace() {
			return syscall.ENOSPC
		}
		return nil
	}), testOptions)
	const valueBytes = 1 << 20
	var count int
	err := appendRows(db, 1, valueBytes)
	for ; err == nil && count <= MaxUnsyncedBytes/valueBytes; err = appendRows(db, 1, valueBytes) {
		count++
	}
	if expected := MaxUnsyncedBytes/valueBytes - 2; !vfs.IsNoSpace(err) || errors.Is(err, ErrDamaged) || count < expected {
		t.Fatalf("error = %v after %d rows, expected ENOSPC after at least %d", err, count, expected)
	}
	if err := db.Sync(); !vfs.IsNoSpace(err) {
		t.Fatalf("Sync = %v, expected ENOSPC", err)
	}
	requireRowCount(t, db, count)
	isFull = false
	requireSuccess(t, errors.Join(appendRows(db, 1, valueBytes), db.Sync()))
	requireRowCount(t, openDatabase(t, memory.Crash(nil), testOptions), count+1)
}

func TestReserveServesAFullDiskAndReturns(t *testing.T) {
	memory, options := vfs.NewMemory(), testOptions
	memory.SetCapacity(4 << 20)
	options.ReserveBytes = 256 << 10
	db := openDatabase(t, memory, options)
	for round := 1; round <= 2; round++ {
		requireSuccess(t, db.Sync())
		space, err := memory.GetSpace("/")
		requireSuccess(t, errors.Join(err, vfs.WriteFileAtomic(memory, "/filler", make([]byte, space.FreeBytes), 0o600)))
		requireSuccess(t, errors.Join(appendRows(db, 100, 1000), db.Sync()))
		requireRowCount(t, openDatabase(t, memory.Crash(nil), testOptions), 100*round)
		requireSuccess(t, memory.Remove("/filler"))
	}
}

func TestFlippedBitIsReportedAsDamage(t *testing.T) {
	memory := vfs.NewMemory()
	db := openDatabase(t, memory, testOptions)
	requireSuccess(t, errors.Join(appendRows(db, 20, 1000), db.Close()))
	content, err := vfs.ReadFile(memory, testPath)
	requireSuccess(t, err)
	readAll := func(fileSystem vfs.FS) error {
		db, err := Open(fileSystem, testPath, testOptions)
		if err != nil {
			return err
		}
		defer db.Close()
		return db.Transact(func(tx *Tx) error {
			tx.QueryInt("SELECT sum(length(hex(value))) + (SELECT row_count FROM totals) FROM rows")
			return nil
		})
	}
	requireSuccess(t, readAll(memory))
	const headerBytes = 100
	for position := 0; position < 8*len(content); position += 1 + 997*min(position/(8*headerBytes), 1) {
		damaged, image := bytes.Clone(content), vfs.NewMemory()
		damaged[position/8] ^= 1 << (position % 8)
		requireSuccess(t, vfs.WriteFileAtomic(image, testPath, damaged, 0o600))
		if err := readAll(image); !errors.Is(err, ErrDamaged) {
			t.Errorf("bit %d of byte %d: error = %v, expected %v", position%8, position/8, err, ErrDamaged)
		}
	}
	if err := readAll(vfstest.AddUnreadableByte(memory, testPath, int64(len(content)-1))); !errors.Is(err, ErrDamaged) {
		t.Errorf("bad sector: error = %v, expected %v", err, ErrDamaged)
	}
	requireSuccess(t, vfs.WriteFileAtomic(memory, testPath, content[:len(content)-5000], 0o600))
	if err := readAll(memory); !errors.Is(err, ErrDamaged) {
		t.Errorf("truncated file: error = %v, expected %v", err, ErrDamaged)
	}
}

func TestMigrationsRunOnceAndALaterSchemaIsRefused(t *testing.T) {
	memory, earlier := vfs.NewMemory(), Options{Migrations: testOptions.Migrations[:1]}
	requireSuccess(t, openDatabase(t, memory, earlier).Close())
	for count := 1; count <= 2; count++ {
		db := openDatabase(t, memory, testOptions)
		requireSuccess(t, appendRows(db, 1, 1))
		requireRowCount(t, db, count)
		requireSuccess(t, db.Close())
	}
	if _, err := Open(memory, testPath, earlier); !errors.Is(err, ErrDamaged) {
		t.Errorf("Open with an earlier schema = %v, expected %v", err, ErrDamaged)
	}
}

func TestFailedTransactionChangesNothing(t *testing.T) {
	db := openDatabase(t, vfs.NewMemory(), testOptions)
	for name, fail := range map[string]func(*Tx) error{
		"error of the body":  func(*Tx) error { return fs.ErrInvalid },
		"constraint":         func(tx *Tx) error { tx.Exec("INSERT INTO rows VALUES (0, x'')"); return nil },
		"missing argument":   func(tx *Tx) error { tx.Exec("SELECT ?"); return nil },
		"unsupported type":   func(tx *Tx) error { tx.Exec("SELECT ?", struct{}{}); return nil },
		"several statements": func(tx *Tx) error { tx.Exec("SELECT 1; SELECT 2"); return nil },
	} {
		err := db.Transact(func(tx *Tx) error {
			tx.Exec("INSERT INTO rows VALUES (0, x'')")
			return fail(tx)
		})
		if err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("%s: error = %v, expected one that is not damage", name, err)
		}
		requireRowCount(t, db, 0)
	}
	if requireSuccess(t, db.Close()); !errors.Is(appendRows(db, 1, 1), fs.ErrClosed) {
		t.Error("a closed database ran a transaction, expected an error")
	}
}

func TestValuesKeepTheirBytesAndQueriesNest(t *testing.T) {
	type sequence uint64
	paths := []string{"", "a", "a\x00b", "a/", "\xff"}
	requireSuccess(t, openDatabase(t, vfs.NewMemory(), Options{Migrations: []string{"CREATE TABLE paths (path TEXT PRIMARY KEY) STRICT"}}).Transact(func(tx *Tx) error {
		for _, path := range slices.Backward(paths) {
			tx.Exec("INSERT INTO paths VALUES (?)", path)
		}
		const query = "SELECT path FROM paths ORDER BY path"
		var listed []string
		for row := range tx.Query(query) {
			tx.QueryInt(query)
			listed = append(listed, row.GetString(0))
		}
		if !slices.Equal(listed, paths) {
			t.Errorf("paths = %q, expected %q", listed, paths)
		}
		for row := range tx.Query("SELECT ?, ?, ?, ?", sequence(math.MaxUint64), true, nil, []byte(nil)) {
			if uint64(row.GetInt(0)) != math.MaxUint64 || !row.GetBool(1) || !row.IsNull(2) || row.IsNull(3) {
				t.Errorf("row = %d, %t, is_null=%t, is_null=%t, expected -1, true, NULL and an empty BLOB", row.GetInt(0), row.GetBool(1), row.IsNull(2), row.IsNull(3))
			}
		}
		return nil
	}))
}

// BenchmarkInsert adds rows with a path index in synced batches. The paths continue 100 directories, or are random.
func BenchmarkInsert(b *testing.B) {
	const batchRowCount = 4096
	for _, order := range []string{"directories", "random"} {
		b.Run(order, func(b *testing.B) {
			var writeCount int
			path := filepath.Join(b.TempDir(), "versions.db")
			db, err := Open(vfs.Inject(vfs.OS, func(op vfs.Op, _ string) error {
				if op == vfs.OpWrite {
					writeCount++
				}
				return nil
			}), path, Options{Migrations: []string{
				"CREATE TABLE versions (number INTEGER PRIMARY KEY, path TEXT NOT NULL, entry BLOB NOT NULL) STRICT; CREATE INDEX by_path ON versions (path)"}})
			requireSuccess(b, err)
			entry := make([]byte, 64)
			for first := 0; first < b.N; first += batchRowCount {
				requireSuccess(b, errors.Join(db.Transact(func(tx *Tx) error {
					for number := first; number < min(first+batchRowCount, b.N); number++ {
						name := number
						if order == "random" {
							name = rand.IntN(1e9)
						}
						tx.Exec("INSERT INTO versions VALUES (?, ?, ?)", number, fmt.Sprintf("seismic/channel-%02d/%09d.mseed", number%100, name), entry)
					}
					return nil
				}), db.Sync()))
			}
			requireSuccess(b, db.Close())
			info, err := os.Stat(path)
			requireSuccess(b, err)
			b.ReportMetric(float64(info.Size())/float64(b.N), "file-B/op")
			b.ReportMetric(float64(writeCount)/float64(b.N), "writes/op")
		})
	}
}
