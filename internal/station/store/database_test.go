package store

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"courier/internal/station/store/ingest"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

// revertingFS lets a writer commit before each read of a whole range of blocks and before each capture.
type revertingFS struct {
	vfs.FS
	setValue func(value string)
}

type revertingFile struct {
	vfs.File
	setValue func(value string)
}

func (f revertingFS) OpenFile(path string, flag int, mode os.FileMode) (vfs.File, error) {
	file, err := f.FS.OpenFile(path, flag, mode)
	if err != nil || filepath.Ext(path) != ".db" {
		return file, err
	}
	return revertingFile{file, f.setValue}, nil
}

// ReadAt shows the value 3 only to the capture, which starts with a read of the first block alone.
func (f revertingFile) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) == ingest.FrozenBlockBytes && offset == 0 {
		f.setValue("3")
	} else if len(data) > 2*ingest.FrozenBlockBytes {
		f.setValue("2")
	}
	return f.File.ReadAt(data, offset)
}

func TestDatabaseWhosePageChangesBackBetweenTwoReadsIsNotTorn(t *testing.T) {
	for pragmas, expectedErr := range map[string]error{
		"PRAGMA journal_mode = delete;":                             snapshot.ErrCommitted,
		"PRAGMA journal_mode = memory;":                             snapshot.ErrCommitted,
		"PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 1;": nil,
	} {
		path := filepath.Join(t.TempDir(), "plant.db")
		conn, err := sqlite3.Open(path)
		requireNoError(t, err)
		defer conn.Close()
		requireNoError(t, conn.Exec(pragmas+`PRAGMA synchronous = off; CREATE TABLE valves(state, padding);
			WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 100) INSERT INTO valves SELECT 2, zeroblob(3000) FROM n;`))
		setValue := func(value string) {
			if err := conn.Exec("UPDATE valves SET state = " + value + " WHERE rowid IN (1, 50)"); err != nil {
				t.Errorf("%s: a commit failed: %v", pragmas, err)
			}
		}
		request := Request{FS: revertingFS{vfs.OS, setValue}, SourcePath: path, Path: "plant.db", IsUnfinished: true}
		result, err := newFixture(t).Accept(t.Context(), request)
		if !errors.Is(err, expectedErr) {
			t.Errorf("%s: Accept = %v, expected %v", pragmas, err, expectedErr)
		} else if err == nil {
			setValue("3")
			requireNoError(t, conn.Exec("PRAGMA wal_checkpoint(truncate)"))
			if committed, err := os.ReadFile(path); err != nil || result.SHA256 != sha256.Sum256(committed) {
				t.Errorf("%s: the version differs from the state of its capture (error %v)", pragmas, err)
			}
		}
	}
}
