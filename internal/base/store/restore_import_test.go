package store

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A station exports its rows in the order of its clock, or of their acks.
func TestRevertIsImportedAsADeliveryInAnyOrderOfRows(t *testing.T) {
	x, original, between := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	revert := newSource(3, "a", 0, copyContentOf(original))
	x.restoreBase(newAnsweredState(4, collectIDs(original, between, revert)), testExport{rows: []*sourceFile{original, revert, between}})
	x.expectOutcome(revert, history.Delivered)
}

func TestRepeatOfAnInterimStoreDoesNotWaitIfItsSourceIsUnchanged(t *testing.T) {
	for _, isUnchanged := range []bool{true, false} {
		x, original := newMemoryFixture(t), newSource(1, "a", 10)
		repeat := newSource(2, "a", 0, copyContentOf(original))
		chunk := testExport{rows: []*sourceFile{original}, wasRestored: true}.buildChunk()
		if isUnchanged {
			chunk.Unchanged = collectIDs(original)
		}
		x.restartStore(newAnsweredState(3, collectIDs(original)).install)
		x.sendFiles(newChunkSource(0, chunk))
		x.waitForDeliveries()
		x.sendFiles(repeat)
		if isUnchanged {
			x.expectUndecided()
		} else {
			x.expectUndecided(repeat)
		}
	}
}

// The expiry of the delta has settled its ID, so its delivery settles nothing new.
func TestSecondReplacementOfAnExpiredDeltaIsAcked(t *testing.T) {
	x, source := newChainFixture(t, vfs.NewMemory()), newSourceChain(0)
	source.addIncrement(100)
	version := source.addVersion(10)
	first := version.newReplacement()
	second := first.withEdit(func(f *sourceFile) { f.ID.Sequence++ })
	settled := collectIDs(version)
	requireSuccess(t, x.store.RemoveNewlySettled(settled, settled.Contains))
	x.sendFiles(first, second)
	requireSuccess(t, x.store.RemoveNewlySettled(custody.IDSet{}, settled.Contains))
	x.expectAcks(version, first, second)
}
