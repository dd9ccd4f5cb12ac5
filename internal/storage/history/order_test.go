package history

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestBulkReadsAgreeWithTheLogAndWithSingleLookups(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	h, _ := openHistory(t, vfs.NewMemory(), "/log")
	var selected []manifest.FileID
	for index, sequence := range random.Perm(1050) {
		entry := newEntry(sequence, fmt.Sprint(random.IntN(700)))
		entry.Outcome = []Outcome{Delivered, Delivered, Delivered, Duplicate, Late}[random.IntN(5)]
		if requireSuccess(t, h.Append(entry), h.Maintain()); sequence%10 != 0 {
			selected = append(selected, entry.ID)
		}
		if index != 50 && index != 1049 { // without a table, and with both a table and recent entries
			continue
		}
		ids := custody.NewIDSet(append(slices.Clone(selected), newEntry(5000, "").ID)...)
		var visited []manifest.FileID
		entries, err := h.GetEntries(ids)
		requireSuccess(t, err, h.VisitInCommitOrder(ids, func(entry *Entry) { visited = append(visited, entry.ID) }))
		if !slices.Equal(visited, selected) || len(entries) != len(selected) {
			t.Fatalf("visited %v and got %d entries, expected %v", visited, len(entries), selected)
		}
		for _, id := range selected {
			if expected, err := h.GetEntry(id); err != nil || !reflect.DeepEqual(entries[id], expected) {
				t.Errorf("GetEntries has %+v, expected %+v (error %v)", entries[id], expected, err)
			}
		}
	}
}
