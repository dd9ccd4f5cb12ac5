package history

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
)

// scanUnfinished computes the result of [History.ListUnfinished] from every entry.
func scanUnfinished(t *testing.T, h *History) (entries []*Entry) {
	t.Helper()
	requireSuccess(t, h.Scan(t.Context(), Filter{}, func(entry *Entry) error {
		latest, err := h.GetLatest(entry.PathKey())
		if entry.IsUnfinished && (latest == nil || latest.ID == entry.ID) {
			entries = append(entries, entry)
		}
		return err
	}))
	slices.SortFunc(entries, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return entries
}

func TestSummaryOfUnfinishedEntriesAgreesWithAScan(t *testing.T) {
	memory, random := vfs.NewMemory(), rand.New(rand.NewPCG(7, 8))
	requireSuccess(t, createReplicas(memory))
	var revisions []Entry
	listedCount := 0
	for _, sequence := range random.Perm(150) {
		h, err := openWithTables(memory)
		requireSuccess(t, err)
		entry := newEntry(sequence, fmt.Sprint(random.IntN(30)))
		entry.Outcome, entry.IsUnfinished = []Outcome{Delivered, Late, Unconfirmed}[random.IntN(3)], random.IntN(2) == 0
		requireSuccess(t, h.Append(entry))
		if entry.Outcome == Unconfirmed {
			entry.Outcome, entry.IsRevision = []Outcome{Delivered, Late}[random.IntN(2)], true
			revisions = append(revisions, entry)
		} else if len(revisions) > 3 {
			requireSuccess(t, h.Append(revisions[0]))
			revisions = revisions[1:]
		}
		listed, err := h.ListUnfinished()
		if expected := scanUnfinished(t, h); !reflect.DeepEqual(listed, expected) {
			t.Fatalf("after entry %d, ListUnfinished() = %v, expected %v", sequence, listed, expected)
		}
		listedCount += len(listed)
		requireSuccess(t, err, h.Maintain(), h.Sync(), h.Close())
	}
	if listedCount == 0 {
		t.Error("no entry was listed")
	}
}
