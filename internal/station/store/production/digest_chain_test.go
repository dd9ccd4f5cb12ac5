package production

import (
	"testing"

	"courier/internal/format/piece"
)

func TestFinishedPiecesDoNotEvictTheChainOfACutOne(t *testing.T) {
	var cache chainCache
	for index := range uint8(maxChainCount + 2) {
		cache.addChain(digestChain{id: piece.ID{Index: index}, digests: make([]piece.Digest, 3)})
		if index > 0 {
			cache.markFinished(piece.ID{Index: index})
		}
	}
	if chain := cache.getChain(piece.ID{}, 5); chain.countBlocks() != 2 {
		t.Errorf("the cut piece's chain covers %d blocks, expected 2", chain.countBlocks())
	}
}
