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

func TestCutChainOutlivesOtherTransfersOfItsPiece(t *testing.T) {
	var cache chainCache
	cache.addChain(digestChain{firstBlockCount: 300, digests: make([]piece.Digest, 100), isCut: true})
	for firstBlockCount := range 1000 {
		cache.addChain(digestChain{firstBlockCount: firstBlockCount, digests: make([]piece.Digest, 10)})
	}
	for maxBlockCount, expectedCount := range map[int]int{200: 0, 350: 350, 500: 399, 1005: 1005} {
		if chain := cache.getChain(piece.ID{}, maxBlockCount); chain.countBlocks() != expectedCount {
			t.Errorf("the chain for %d blocks covers %d, expected %d", maxBlockCount, chain.countBlocks(), expectedCount)
		}
	}
}
