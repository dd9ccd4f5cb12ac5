package manifest

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
)

func TestIDTableAgreesWithAMap(t *testing.T) {
	var table IDTable[int]
	expected, random := map[FileID]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 2000 {
		id := FileID{Epoch: fleet.Epoch(random.IntN(2)), Sequence: random.Uint32N(3*idChunkLength) - idChunkLength}
		if random.IntN(2) == 0 {
			table.Set(id, step+1)
			expected[id] = step + 1
		} else {
			table.Delete(id)
			delete(expected, id)
		}
		if table.Get(id) != expected[id] || table.Len() != len(expected) {
			t.Fatalf("step %d: %s has %d among %d IDs, expected %d among %d", step, id, table.Get(id), table.Len(), expected[id], len(expected))
		}
	}
	var ids []FileID
	for id := range table.All {
		ids = append(ids, id)
	}
	if !maps.Equal(maps.Collect(table.All), expected) || !slices.IsSortedFunc(ids, FileID.Compare) {
		t.Errorf("All yields %v, expected %v in ascending order", ids, expected)
	}
	for _, id := range ids {
		table.Delete(id)
	}
	if len(table.chunks) > 0 {
		t.Errorf("the empty table has %d chunks, expected 0", len(table.chunks))
	}
}
