package store

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
)

func TestSQLiteDatabaseIsNotAcceptedInsideACommit(t *testing.T) {
	const pageCount = 20
	database := slices.Concat([]byte(sqliteMagic), generateContent("pages", pageCount*pageBytes-len(sqliteMagic)))
	encodeJournal := func(recordCount, oldPageCount uint32, oldSecondPage []byte) []byte {
		journal := []byte("\xd9\xd5\x05\xf9\x20\xa1\x63\xd7")
		for _, field := range []uint32{recordCount, 0, oldPageCount, 512, pageBytes} {
			journal = binary.BigEndian.AppendUint32(journal, field)
		}
		return slices.Concat(journal, make([]byte, 512-len(journal)), []byte{0, 0, 0, 2}, oldSecondPage, make([]byte, 4))
	}
	encodeIndex := func(copiedCount, attemptedCount uint32) []byte {
		index := make([]byte, 136)
		binary.NativeEndian.PutUint32(index[96:], copiedCount)
		binary.NativeEndian.PutUint32(index[128:], attemptedCount)
		return index
	}
	present, other := database[pageBytes:2*pageBytes], make([]byte, pageBytes)
	for name, test := range map[string]struct {
		suffix   string
		content  []byte
		expected error
	}{
		"synced journal":     {"-journal", encodeJournal(1, pageCount, other), ErrChanged},
		"overwritten page":   {"-journal", encodeJournal(math.MaxUint32, pageCount, other), ErrChanged},
		"appended page":      {"-journal", encodeJournal(math.MaxUint32, pageCount-1, present), ErrChanged},
		"open transaction":   {"-journal", encodeJournal(math.MaxUint32, pageCount, present), nil},
		"persistent journal": {"-journal", make([]byte, 8192), nil},
		"truncated journal":  {"-journal", nil, nil},
		"running checkpoint": {"-shm", encodeIndex(0, 9), ErrChanged},
		"ended checkpoint":   {"-shm", encodeIndex(9, 9), nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMemory()
			requireNoError(t, errors.Join(vfs.WriteFileAtomic(disk, "/db", database, 0o600), vfs.WriteFileAtomic(disk, "/db"+test.suffix, test.content, 0o600)))
			in, err := openInput(t.Context(), disk, Request{SourcePath: "/db", IsGrowing: true})
			requireNoError(t, err)
			if err := in.useFrozen(func(*input) error { return nil }); !errors.Is(err, test.expected) {
				t.Errorf("useFrozen = %v, expected %v", err, test.expected)
			}
		})
	}
}
