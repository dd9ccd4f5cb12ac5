package store

import (
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/knownbug"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestRestoredBaseDoesNotRepeatAMovedFileUnderASecondID(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	x.sendFiles(original)
	x.removeOutput()
	x.restartStore(setTakeover(true))
	repeat := newSource(2, "a", 0, copyContentOf(original))
	x.sendFiles(repeat)
	x.restoreBase(newAnsweredState(3, collectIDs(original)), testExport{rows: []*sourceFile{repeat}})
	x.expectOutcome(repeat, history.Duplicate)
	x.expectTree(nil)
}

func TestForeignFileAtANewPathSurvivesARestoreThatLostDeliveries(t *testing.T) {
	x, forgotten, f := newMemoryFixture(t), newSource(1, "forgotten", 10), newSource(2, "new", 10)
	x.restoreBase(newAnsweredState(2, collectIDs(forgotten)), testExport{rows: []*sourceFile{forgotten}})
	x.writeFile(f.outputName(), []byte("a file that a user has written since the restore"))
	x.sendFiles(f)
	x.expectOutcome(f, history.Conflict)
}

func TestInquiryIsNoDuplicateIfTheAckOfAForgottenVersionIsLost(t *testing.T) {
	knownbug.Expect(t, "H8", "expected the outcome")
	x, original := newChainFixture(t, vfs.NewMemory()), newSource(1, "day", 100)
	inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) { // File 2 has left no trace.
		f.SHA256, f.ModTime = original.SHA256, original.ModTime
		f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
	})
	x.sendFiles(original)
	x.restoreBase(newAnsweredState(3, collectIDs(original)), testExport{wasRestored: true})
	x.sendFiles(inquiry)
	x.expectOutcome(inquiry, history.Delivered)
}

func TestInquiryIsNoDuplicateIfItsChangeTimeIsBehindTheStationsEarlierClock(t *testing.T) {
	knownbug.Expect(t, "H8", "expected the outcome")
	x, original := newChainFixture(t, vfs.NewMemory()), newSource(1, "day", 100, func(f *sourceFile) { f.AcceptedAt = 10_000 })
	inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) {
		f.SHA256, f.ModTime, f.Delta.ChangedAt = original.SHA256, original.ModTime, 1000
		f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
	})
	x.sendFiles(original)
	x.restoreBase(newAnsweredState(3, collectIDs(original, newSource(2, "day", 10))), testExport{wasRestored: true})
	x.sendFiles(inquiry)
	x.expectOutcome(inquiry, history.Delivered)
}

func TestArchiveThatWasCopiedBackIsNotDeliveredAgain(t *testing.T) {
	original := newSource(1, "day", 100)
	for name, test := range map[string]struct {
		modTime time.Time
		acked   custody.IDSet
	}{
		"without its times":                      {original.ModTime.Add(time.Hour), collectIDs(original)},
		"with its times, after a forgotten file": {original.ModTime, collectIDs(original, newSource(2, "other", 10))},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "H8", "expected the outcome")
			inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) {
				f.SHA256, f.ModTime, f.Delta.ChangedAt = original.SHA256, test.modTime, original.AcceptedAt+1
				f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
			})
			x := newChainFixture(t, vfs.NewMemory())
			x.sendFiles(original)
			x.restoreBase(newAnsweredState(3, test.acked), testExport{wasRestored: true})
			x.sendFiles(inquiry)
			x.expectOutcome(inquiry, history.Duplicate)
		})
	}
}
