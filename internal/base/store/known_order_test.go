package store

import (
	"cmp"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/storage/history"
)

func TestRestoredBaseDoesNotRepeatAMovedFileUnderASecondID(t *testing.T) {
	knownbug.Expect(t, "H7", "files are")
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	x.sendFiles(original)
	x.removeOutput()
	x.restartStore(setTakeover(true))
	x.sendFiles(newSource(2, "a", 0, copyContentOf(original)))
	x.expectTree(nil)
}

func TestNewerVersionTakesThePathOnceTheOrderOfItsRunIsKnown(t *testing.T) {
	knownbug.Expect(t, "H10", "does not have the content")
	x, older := newMemoryFixture(t), newSource(5, "a", 10)
	newer := newSource(1, "a", 20, func(f *sourceFile) { f.ID.Epoch++ }) // Its clock is behind, so its number is lower.
	x.sendFiles(older)
	x.sendFiles(newer)
	x.restartStore(func(options *Options) {
		options.CompareRuns = func(_ fleet.NodeID, a, b fleet.Epoch) int { return cmp.Compare(a, b) }
	})
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{newer.outputName(): newer, older.versionName("a"): older})
}

func TestForeignFileAtANewPathSurvivesARestoreThatLostDeliveries(t *testing.T) {
	knownbug.Expect(t, "H11", "expected the outcome")
	x, known, f := newMemoryFixture(t), collectIDs(newSource(1, "forgotten", 10)), newSource(2, "new", 10)
	x.restartStore(newAnsweredState(2, known, &custody.VersionList{Known: known, Covered: known}).install)
	x.writeFile(f.outputName(), []byte("a file that a user has written since the restore"))
	x.sendFiles(f)
	x.expectOutcome(f, history.Conflict)
}
