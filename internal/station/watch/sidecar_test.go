package watch

import (
	"os"
	"testing"
)

func TestDeletedSidecarOfADatabaseGetsAnEmptyVersion(t *testing.T) {
	const header = "SQLite format 3\x00"
	for name, test := range map[string]struct {
		keys, content string
		isDeleted     bool
		expectedBytes int64
	}{
		"deleted":        {"", header, true, 0},
		"present":        {"", header, false, 3},
		"not a database": {"", "a file in another format", true, 3},
		"remove_when":    {"remove_when = 'delivered'", header, true, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.keys)
			path := f.writeFile("db-wal", "log")
			f.advanceMinutes(2)
			if test.isDeleted {
				requireNoError(t, os.Remove(path))
			}
			f.writeFile("db", test.content)
			f.advanceMinutes(2)
			if actual := f.latest["db-wal"].SizeBytes; actual != test.expectedBytes || f.latest["db"] == nil {
				t.Errorf("db-wal has %d bytes, expected %d; db = %v", actual, test.expectedBytes, f.latest["db"])
			}
		})
	}
}
