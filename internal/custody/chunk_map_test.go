package custody

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

func TestChunkMapEqualsAMapAfterRandomChanges(t *testing.T) {
	random, actual, expected := rand.New(rand.NewPCG(1, 0)), ChunkMap[int]{}, map[uint8]int{}
	for step := range 5000 {
		offset := uint8(random.Uint32())
		if random.IntN(50) > 0 {
			*actual.Ensure(offset) += step
			expected[offset] += step
		} else {
			deleted := piece.NewIndexRange(offset, random.IntN(ChunkSize+1))
			actual.Delete(deleted)
			maps.DeleteFunc(expected, func(offset uint8, _ int) bool { return deleted.Contains(offset) })
		}
		listed := map[uint8]int{}
		for offset, value := range actual.All() {
			listed[offset] = *value
		}
		if !maps.Equal(listed, expected) || actual.Len() != len(expected) || actual.Get(offset) != expected[offset] {
			t.Fatalf("after step %d the map has %v, expected %v", step, listed, expected)
		}
	}
}

func TestSelectChunksFindsEveryIDOfTheChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawID := func() manifest.FileID {
		return manifest.FileID{Station: fleet.NodeID(1 + random.IntN(3)), Epoch: fleet.Epoch(random.IntN(2)), Sequence: random.Uint32N(8 * ChunkSize)}
	}
	for range 300 {
		var ids IDSet
		var chunks []Chunk
		for range random.IntN(20) {
			ids = ids.Union(NewIDRange(drawID(), 1+random.IntN(1<<random.IntN(11))))
		}
		for range random.IntN(20) {
			chunk, _ := LocateFile(drawID())
			chunks = append(chunks, chunk)
		}
		slices.SortFunc(chunks, Chunk.Compare)
		chunks = slices.Compact(chunks)
		expected := map[int]piece.IndexSet{}
		for id := range ids.All() {
			if chunk, offset := LocateFile(id); slices.Contains(chunks, chunk) {
				expected[slices.Index(chunks, chunk)] = expected[slices.Index(chunks, chunk)].Union(piece.NewIndexSet(offset))
			}
		}
		if actual := maps.Collect(ids.SelectChunks(len(chunks), func(index int) Chunk { return chunks[index] })); !maps.Equal(actual, expected) {
			t.Fatalf("SelectChunks(%v) of %v = %v, expected %v", chunks, ids, actual, expected)
		}
	}
}
