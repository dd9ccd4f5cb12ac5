package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"courier/internal/knownbug"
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

func TestDatabaseIsCopiedUnchangedUnlessItsCheckpointIsPartial(t *testing.T) {
	before, after := encodePages("a0", "b0"), encodePages("a1", "b1", "c1")
	for name, test := range map[string]struct {
		database                    []byte
		copiedCount, attemptedCount uint32
		logSalt                     string
		expected                    error
	}{
		"no checkpoint":       {before, 0, 0, "the salt", nil},
		"limited by a reader": {encodePages("a1", "b0"), 3, 3, "the salt", ErrChanged},
		"second one running":  {encodePages("a1", "b2", "c1"), 3, 5, "the salt", ErrChanged},
		"second one starting": {after, 3, 5, "the salt", nil},
		"every page skipped":  {before, 3, 3, "the salt", nil},
		"recovered":           {before, 0, 5, "the salt", nil},
		"followed by frames":  {after, 3, 3, "the salt", nil},
		"obsolete index":      {before, 3, 3, "new salt", nil},
	} {
		for _, isUnfinished := range []bool{false, true} {
			f := newFixture(t)
			f.writeDatabase(test.database, test.copiedCount, test.attemptedCount, test.logSalt)
			request := newRequest("db")
			request.FS, request.IsUnfinished = writerFS{f.memory}, isUnfinished
			if version, err := f.Accept(t.Context(), request); !errors.Is(err, test.expected) {
				t.Errorf("%s, IsUnfinished = %t: Accept = %v, expected %v", name, isUnfinished, err, test.expected)
			} else if err == nil && (version.SHA256 != sha256.Sum256(test.database) || !f.acceptRequest(request).IsDuplicate) {
				t.Errorf("%s, IsUnfinished = %t: expected one version with the source's bytes", name, isUnfinished)
			}
		}
	}
}

func requireFirstCheckpointRefused(t *testing.T, isUnfinished bool) {
	t.Helper()
	f := newFixture(t)
	f.writeDatabase(encodePages("a1", "b0"), 0, 3, "the salt")
	request := newRequest("db")
	request.FS, request.IsUnfinished = writerFS{f.memory}, isUnfinished
	if _, err := f.Accept(t.Context(), request); !errors.Is(err, ErrChanged) {
		t.Errorf("Accept = %v, expected ErrChanged", err)
	}
}

func TestDatabaseIsNotSentInsideItsFirstCheckpoint(t *testing.T) {
	requireFirstCheckpointRefused(t, false)
}

func TestSettledDatabaseIsNotAcceptedAfterAnInterruptedCheckpoint(t *testing.T) {
	knownbug.Expect(t, "C10", "Accept = <nil>")
	requireFirstCheckpointRefused(t, true)
}

func TestSettledDatabaseIsNotAcceptedIfACheckpointCouldNotExtendIt(t *testing.T) {
	for pageCount, expected := range map[uint32]error{2: nil, 3: ErrPartialCheckpoint} {
		f := newFixture(t)
		database := encodePages("a1", "b1")
		clear(database[16:100])
		binary.BigEndian.PutUint16(database[16:], pageBytes)
		binary.BigEndian.PutUint32(database[28:], pageCount)
		f.writeDatabase(database, 0, 3, "the salt")
		request := newRequest("db")
		request.FS, request.IsUnfinished = writerFS{f.memory}, true
		if _, err := f.Accept(t.Context(), request); !errors.Is(err, expected) {
			t.Errorf("pageCount = %d: Accept = %v, expected %v", pageCount, err, expected)
		}
	}
}
