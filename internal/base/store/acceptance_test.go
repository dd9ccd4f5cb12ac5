package store

import (
	"testing"
	"testing/synctest"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// Both ends have forgotten the version between two equal ones, and the operator has accepted the versions.
func TestRevertIsNoDuplicateAfterAnAcceptance(t *testing.T) {
	original := newSource(1, "day", 100, func(f *sourceFile) { f.AcceptedAt = 1000 })
	inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) {
		f.SHA256, f.ModTime, f.Delta.ChangedAt = original.SHA256, original.ModTime, 1001
		f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
	})
	t.Run("inquiry", func(t *testing.T) {
		x := newChainFixture(t, vfs.NewMemory())
		x.sendFiles(original)
		x.restoreBase(newAnsweredState(3, collectIDs(original, newSource(2, "day", 10))), testExport{wasRestored: true})
		x.acceptVersions()
		x.sendFiles(inquiry)
		x.expectOutcome(inquiry, history.Delivered)
	})
	t.Run("the ack in between is lost too", func(t *testing.T) {
		x, revert := newMemoryFixture(t), newSource(3, "day", 0, copyContentOf(original))
		x.sendFiles(original)
		x.removeOutput()
		x.restoreBase(newAnsweredState(3, collectIDs(original)), testExport{wasRestored: true})
		x.acceptVersions()
		x.sendFiles(revert)
		x.expectOutcome(revert, history.Delivered)
	})
}

func TestAcceptanceDoesNotOutlastTheNextRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, f, successor := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
		x.failHook()
		x.sendFiles(f)
		x.acceptVersions()
		var uploads []string
		state := newAnsweredState(3, collectIDs(f))
		state.archival = custody.Archival{HasHook: true}
		x.restoreBase(state, testExport{rows: []*sourceFile{successor}}, x.recordUploads(&uploads))
		if synctest.Wait(); len(uploads) > 0 {
			t.Errorf("the hook ran for %q, although the earlier base may have uploaded the successor", uploads)
		}
	})
}

func TestSecondIDOfAFileThatAnAcceptanceHasReleasedIsADuplicate(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	x.restoreBase(newAnsweredState(3, custody.IDSet{}), testExport{wasRestored: true})
	x.sendFiles(original)
	x.acceptVersions()
	x.expectOutcome(original, history.Delivered)
	x.removeOutput()
	x.acceptVersions()
	repeat := newSource(2, "a", 0, copyContentOf(original))
	x.sendFiles(repeat)
	x.expectOutcome(repeat, history.Duplicate)
}
