package store

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
)

// writerFS reports a writer for every file.
type writerFS struct{ vfs.FS }

func (writerFS) AcquireLease(string) (vfs.Lease, error) { return nil, vfs.ErrHasWriter }

// encodePages returns one page for each name.
func encodePages(names ...string) (content []byte) {
	for _, name := range names {
		content = slices.Concat(content, []byte(sqliteMagic), generateContent(name, pageBytes-len(sqliteMagic)))
	}
	return content
}

// writeDatabase writes the source "db" with a log of two transactions. The first has three frames, and turns the pages
// a0 and b0 into a1, b1 and c1. The second writes b2 and c2.
func (f *fixture) writeDatabase(database []byte, copiedCount, attemptedCount uint32, logSalt string) {
	index := make([]byte, 136)
	for offset, count := range map[int]uint32{16: 5, 96: copiedCount, 128: attemptedCount} {
		binary.NativeEndian.PutUint32(index[offset:], count)
	}
	copy(index[32:], "the salt")
	log := make([]byte, 32)
	binary.BigEndian.PutUint32(log[8:], pageBytes)
	copy(log[16:], logSalt)
	for _, name := range []string{"a1", "b1", "c1", "b2", "c2"} {
		header := make([]byte, 24)
		header[3] = name[0] - 'a' + 1
		if name[0] == 'c' {
			header[7] = 3
		}
		copy(header[8:], logSalt)
		log = slices.Concat(log, header, encodePages(name))
	}
	requireNoError(f.t, writeSource(f.memory, "db", database))
	requireNoError(f.t, writeSource(f.memory, "db-shm", index))
	requireNoError(f.t, writeSource(f.memory, "db-wal", log))
}

func TestCopyOfADatabaseCompletesItsCheckpoint(t *testing.T) {
	before, after := encodePages("a0", "b0"), encodePages("a1", "b1", "c1")
	for name, test := range map[string]struct {
		database                    []byte
		copiedCount, attemptedCount uint32
		logSalt                     string
		expected                    []byte
	}{
		"no checkpoint":       {before, 0, 0, "the salt", before},
		"limited by a reader": {encodePages("a1", "b0"), 3, 3, "the salt", after},
		"running":             {encodePages("a1", "b0"), 0, 3, "the salt", after},
		"followed by frames":  {after, 3, 3, "the salt", after},
		"obsolete index":      {before, 3, 3, "new salt", before},
	} {
		for _, isUnfinished := range []bool{false, true} {
			f := newFixture(t)
			f.writeDatabase(test.database, test.copiedCount, test.attemptedCount, test.logSalt)
			request := newRequest("db")
			request.FS, request.IsUnfinished = writerFS{f.memory}, isUnfinished
			if version := f.acceptRequest(request); version.SHA256 != sha256.Sum256(test.expected) {
				t.Errorf("%s, IsUnfinished = %t: the version is not the state after a transaction", name, isUnfinished)
			}
			if !f.acceptRequest(request).IsDuplicate {
				t.Errorf("%s, IsUnfinished = %t: a repeated request created a second version", name, isUnfinished)
			}
		}
	}
}

func TestCompletedCheckpointIsNotTakenForATruncation(t *testing.T) {
	f := newFixture(t)
	f.writeDatabase(encodePages("a1", "b0"), 3, 3, "the salt")
	request := newRequest("db")
	request.FS = f.memory
	requireNoError(t, f.AcceptIncrement(t.Context(), request))
	source, err := f.memory.OpenFile(request.SourcePath, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer source.Close()
	for _, step := range []struct{ sourceBytes, expectedBytes int64 }{{2 * pageBytes, 3 * pageBytes}, {pageBytes, 0}} {
		requireNoError(t, source.Truncate(step.sourceBytes))
		requireNoError(t, f.EndTruncatedChain(t.Context(), request, vfs.Stamp{SizeBytes: step.sourceBytes}, false))
		if actual := f.readTip(getTipName("db")).sizeBytes; actual != step.expectedBytes {
			t.Errorf("the tip has %d bytes for a source of %d, expected %d", actual, step.sourceBytes, step.expectedBytes)
		}
	}
}
