package base

import (
	"testing"

	"courier/internal/manifest"
)

func TestDiscardedFileIsWithdrawnAndCanBeReceivedAgain(t *testing.T) {
	x, kept, discarded := newMemoryFixture(t), newSource(1, "a", 7000), newSource(2, "b", 7000)
	x.sendPieces(kept, 0, 9)
	keptBytes := x.store.GetUsage().UsedBytes
	x.sendPieces(discarded, 0, 9)
	x.store.DiscardIncomplete(func(id manifest.FileID) bool { return id == kept.ID })
	requireSuccess(t, x.store.Commit())
	for range 2 {
		x.expectPieces(kept, 0, 9)
		x.expectPieces(discarded)
		if usedBytes := x.store.GetUsage().UsedBytes; usedBytes != keptBytes {
			t.Errorf("UsedBytes = %d, expected %d", usedBytes, keptBytes)
		}
		x.restartStore()
	}
	x.sendFiles(discarded)
	x.expectTree(map[string]*sourceFile{discarded.outputName(): discarded})
}
