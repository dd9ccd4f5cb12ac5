package store

import (
	"testing"

	"courier/internal/knownbug"
	"courier/internal/storage/vfs"
)

func TestRemovedVersionStaysAbsentAfterAPowerLoss(t *testing.T) {
	knownbug.Expect(t, "removed-version-returns", "has returned")
	memory := vfs.NewMemory()
	x, older := newFixture(t, memory, "/"), newSource(1, "a", 100)
	x.sendFiles(older)
	x.sendFiles(newSource(2, "a", 100))
	x.pruneVersions(false, 1)
	x.fs = memory.Crash(nil)
	x.restartStore()
	defer x.closeStore()
	if _, err := x.fs.Lstat("/" + older.versionName("a")); err == nil {
		t.Errorf("%s has returned, expected it to stay absent", older.versionName("a"))
	}
}
