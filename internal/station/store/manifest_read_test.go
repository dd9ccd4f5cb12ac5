package store

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestManifestIsReadOnlyIfItsRunMayHaveHadAnotherKey(t *testing.T) {
	f := newFixture(t)
	content := generateContent("a", 3_000_000)
	id := f.acceptContent("a", content).ID
	expectManifestRead := func(description string, expectsRead bool) {
		t.Helper()
		readCount := 0
		f.hook = func(op vfs.Op, _ string) error {
			if op == vfs.OpRead {
				readCount++
			}
			return nil
		}
		_, err := f.GetManifest(id)
		if f.hook = nil; err != nil || readCount > 0 != expectsRead {
			t.Errorf("%s: readCount = %d, err = %v, expected a read: %t", description, readCount, err, expectsRead)
		}
		requireNoError(t, checkRebuild(f.Station, id, 1, content))
	}
	visitEarlierManifests := func(isCurrentKey bool) {
		requireNoError(t, f.VisitEarlierManifests(t.Context(), func(*manifest.Manifest) bool { return isCurrentKey }, func(*manifest.Manifest) {}))
	}
	expectManifestRead("this run", false)
	f.restartStation()
	visitEarlierManifests(false)
	expectManifestRead("a run with another key", true)
	f.restartStation()
	visitEarlierManifests(true)
	expectManifestRead("a run with the current key", false)
}
