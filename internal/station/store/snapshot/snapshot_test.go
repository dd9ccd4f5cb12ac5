package snapshot_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

// createRows is 300 pages with the gain 1, of which a transaction can keep only 10 in memory.
const createRows = `PRAGMA synchronous = off; PRAGMA cache_size = 10; CREATE TABLE samples(gain, data);
	WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 300) INSERT INTO samples SELECT 1, randomblob(3000) FROM n;`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writer is a connection that has the locks of a C program, and a source that reads its database.
type writer struct {
	*sqlite3.Conn
	t      *testing.T
	source snapshot.Source
}

func openWriter(t *testing.T, script string) *writer {
	path := filepath.Join(t.TempDir(), "log.db")
	conn, err := sqlite3.Open(path)
	requireNoError(t, err)
	requireNoError(t, conn.Exec(script))
	file, err := vfs.OS.OpenFile(path, os.O_RDONLY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { _ = errors.Join(conn.Close(), file.Close()) })
	return &writer{conn, t, snapshot.Source{FS: vfs.OS, Path: path, File: file}}
}

func (w *writer) captureSidecars() *snapshot.Sidecars {
	sidecars, err := snapshot.Capture(w.source)
	requireNoError(w.t, err)
	w.t.Cleanup(sidecars.Close)
	return sidecars
}

func (w *writer) applySidecars(sidecars *snapshot.Sidecars, scratchFS vfs.FS) (*snapshot.Snapshot, error) {
	info, err := w.source.File.Stat()
	requireNoError(w.t, err)
	return sidecars.Apply(w.t.Context(), w.source.File, info, scratchFS, "/scratch")
}

// describeSnapshot returns the result of the integrity check, the row count and the distinct gains.
func describeSnapshot(t *testing.T, database *snapshot.Snapshot) string {
	defer database.Close()
	content, readErr := io.ReadAll(io.NewSectionReader(database, 0, database.GetInfo().Size()))
	path := filepath.Join(t.TempDir(), "copy.db")
	requireNoError(t, errors.Join(readErr, os.WriteFile(path, content, 0o600)))
	conn, err := sqlite3.Open(path)
	requireNoError(t, err)
	defer conn.Close()
	statement, _, err := conn.Prepare(`SELECT (SELECT * FROM pragma_integrity_check) || ' ' || count(*) || ' ' || group_concat(DISTINCT gain) FROM samples`)
	requireNoError(t, err)
	defer statement.Close()
	statement.Step()
	requireNoError(t, statement.Err())
	return statement.ColumnText(0)
}

func TestSnapshotHasTheLastCommit(t *testing.T) {
	const log, exclusive = "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 0;", "PRAGMA locking_mode = exclusive;"
	const commit, openTransaction = "UPDATE samples SET gain = 2;", "BEGIN; UPDATE samples SET gain = 3; INSERT INTO samples SELECT * FROM samples;"
	for name, test := range map[string]struct{ script, expected string }{
		"no sidecar":                      {createRows, "ok 300 1"},
		"rows only in the log":            {log + createRows, "ok 300 1"},
		"restarted log":                   {log + createRows + "PRAGMA wal_checkpoint; DELETE FROM samples WHERE rowid > 290;", "ok 290 1"},
		"uncommitted frames":              {log + createRows + commit + openTransaction, "ok 300 2"},
		"log without an index":            {exclusive + log + createRows + commit + openTransaction, "ok 300 2"},
		"log that shrinks the file":       {log + createRows + "PRAGMA wal_checkpoint(truncate); DELETE FROM samples WHERE rowid > 5; VACUUM;", "ok 5 1"},
		"largest page":                    {"PRAGMA page_size = 65536;" + log + createRows + commit, "ok 300 2"},
		"uncommitted pages":               {createRows + commit + openTransaction, "ok 300 2"},
		"journal with several segments":   {createRows + "PRAGMA synchronous = full;" + openTransaction, "ok 300 1"},
		"persistent journal":              {"PRAGMA journal_mode = persist;" + createRows + commit, "ok 300 2"},
		"truncated journal":               {"PRAGMA journal_mode = truncate;" + createRows + commit, "ok 300 2"},
		"transaction only in the journal": {createRows + "BEGIN; UPDATE samples SET gain = 3 WHERE rowid = 1;", "ok 300 1"},
		"exclusive lock between commits":  {exclusive + createRows + commit, "ok 300 2"},
		"transaction only in memory":      {"PRAGMA journal_mode = memory;" + createRows + "BEGIN; UPDATE samples SET gain = 3 WHERE rowid = 1;", "ok 300 1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := openWriter(t, test.script)
			database, err := w.applySidecars(w.captureSidecars(), vfs.NewMemory())
			requireNoError(t, err)
			if actual := describeSnapshot(t, database); actual != test.expected {
				t.Errorf("the snapshot is %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestInterruptedCheckpointIsCompleted(t *testing.T) {
	w := openWriter(t, "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 0;"+createRows+"PRAGMA wal_checkpoint(truncate); UPDATE samples SET gain = 2;")
	before, err := os.ReadFile(w.source.Path)
	requireNoError(t, errors.Join(err, w.Exec("PRAGMA wal_checkpoint")))
	file, err := os.OpenFile(w.source.Path, os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = file.WriteAt(before[len(before)/2:], int64(len(before)/2))
	requireNoError(t, errors.Join(err, file.Close()))
	database, err := w.applySidecars(w.captureSidecars(), vfs.NewMemory())
	requireNoError(t, err)
	if actual, expected := describeSnapshot(t, database), "ok 300 2"; actual != expected {
		t.Errorf("the snapshot is %q, expected %q", actual, expected)
	}
}

func TestUncommittedPagesWithoutAJournalAreRefused(t *testing.T) {
	for _, mode := range []string{"memory", "off"} {
		w := openWriter(t, "PRAGMA journal_mode = "+mode+";"+createRows+"BEGIN; UPDATE samples SET gain = 3;")
		if _, err := snapshot.Capture(w.source); !errors.Is(err, snapshot.ErrInTransaction) {
			t.Errorf("with journal_mode=%s, Capture = %v, expected %v", mode, err, snapshot.ErrInTransaction)
		}
	}
}

func TestSidecarThatIsReusedAfterItsCaptureIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ before, after string }{
		"log":     {"PRAGMA journal_mode = wal;" + createRows, "PRAGMA wal_checkpoint; UPDATE samples SET gain = 2 WHERE rowid = 1;"},
		"journal": {"PRAGMA journal_mode = truncate;" + createRows + "BEGIN; UPDATE samples SET gain = 2;", "COMMIT;"},
	} {
		w := openWriter(t, test.before)
		sidecars := w.captureSidecars()
		requireNoError(t, w.Exec(test.after))
		if _, err := w.applySidecars(sidecars, vfs.NewMemory()); !errors.Is(err, snapshot.ErrSidecarChanged) {
			t.Errorf("%s: Apply = %v, expected %v", name, err, snapshot.ErrSidecarChanged)
		}
	}
}

func TestFailedWriteOfTheScratchFileIsReported(t *testing.T) {
	w := openWriter(t, "PRAGMA journal_mode = wal;"+createRows)
	fullDisk := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := w.applySidecars(w.captureSidecars(), fullDisk); !vfs.IsNoSpace(err) {
		t.Errorf("Apply = %v, expected ENOSPC", err)
	}
}

func TestHeldCheckpointsFailNoCommit(t *testing.T) {
	w := openWriter(t, "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 1;"+createRows)
	getSizeAfterCommit := func() int64 {
		requireNoError(t, w.Exec("INSERT INTO samples VALUES (1, randomblob(100000))"))
		sizeBytes, err := w.source.File.Size()
		requireNoError(t, err)
		return sizeBytes
	}
	initialBytes := getSizeAfterCommit()
	release := w.source.HoldCheckpoints(t.Context())
	heldBytes := getSizeAfterCommit()
	release()
	if releasedBytes := getSizeAfterCommit(); heldBytes != initialBytes || releasedBytes <= initialBytes {
		t.Errorf("the main file had %d, %d and %d bytes, expected it to grow only after the release", initialBytes, heldBytes, releasedBytes)
	}
}

func TestHeldCheckpointsGiveWayToOneThatBlocksCommits(t *testing.T) {
	w := openWriter(t, "PRAGMA journal_mode = wal; PRAGMA busy_timeout = 20000;"+createRows)
	defer w.source.HoldCheckpoints(t.Context())()
	if _, _, err := w.WALCheckpoint("main", sqlite3.CHECKPOINT_TRUNCATE); err != nil {
		t.Errorf("WALCheckpoint = %v after it has blocked commits for its whole timeout, expected nil", err)
	}
}
