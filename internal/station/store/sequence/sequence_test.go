package sequence

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
)

func TestFullBlockContinuesAboveEveryOther(t *testing.T) {
	var a Allocator
	low, _ := a.SelectBlock(bundling.Class{}, "a")
	high, _ := a.SelectBlock(bundling.Class{LossTolerance: 1}, "b")
	a.blocks[low].issuedCount = manifest.SequenceBlockSize - 1
	other := a.ReserveNumbers(high, "b")
	for _, expected := range []uint32{2 * manifest.SequenceBlockSize, 2*manifest.SequenceBlockSize + 2} {
		if first := a.ReserveNumbers(low, "a", "c"); first != expected || first <= other {
			t.Errorf("ReserveNumbers = %d, expected %d", first, expected)
		}
	}
	if _, mayHaveHigherRival := a.SelectBlock(bundling.Class{LossTolerance: 1}, "c/d"); !mayHaveHigherRival {
		t.Error("SelectBlock misses an ancestor in the block that continues a full one")
	}
}

func TestManyClassesShareTheHighestBlock(t *testing.T) {
	var a Allocator
	for lossTolerance := range 256 {
		index, _ := a.SelectBlock(bundling.Class{LossTolerance: uint8(lossTolerance)}, "a")
		if expected := uint32(min(lossTolerance, maxClassCount-1)); index != expected {
			t.Fatalf("class %d has block %d, expected %d", lossTolerance, index, expected)
		}
	}
}
