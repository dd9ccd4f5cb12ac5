package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

func TestScansWithOneCursorVisitEachEntryOnce(t *testing.T) {
	memory := vfs.NewMemory()
	h, _ := openHistory(t, memory, "/log")
	const entryCount = 9*segmentRows + 5
	var following Cursor
	var followed, searched []uint32
	scanInto := func(sequences *[]uint32, filter Filter) {
		filter.SkipsVersionLookup = true
		requireSuccess(t, h.Scan(t.Context(), filter, func(entry *Entry) error {
			*sequences = append(*sequences, entry.ID.Sequence)
			return nil
		}))
	}
	for sequence := range entryCount {
		entry := newEntry(sequence, fmt.Sprint(sequence))
		if sequence == 20_000 {
			entry.ID.Station, entry.DataSet = 2, "members"
		}
		if requireSuccess(t, h.Append(entry)); sequence%15_000 == 0 {
			requireSuccess(t, h.Maintain())
			scanInto(&followed, Filter{Cursor: &following})
		}
	}
	totals := h.ListDayTotals()
	requireSuccess(t, h.Sync(), h.Close())
	h, _ = openHistory(t, memory, "/log")
	if !slices.Equal(h.ListDayTotals(), totals) || len(h.index.anchors) == 0 {
		t.Errorf("a restart has the totals %v and the anchors %v, expected %v from the table", h.ListDayTotals(), h.index.anchors, totals)
	}
	scanInto(&followed, Filter{Cursor: &following})
	scanCount := 0
	for search := (Cursor{Deadline: time.Unix(1, 0)}); scanCount == 0 || search.Position != 0; scanCount++ {
		scanInto(&searched, Filter{Cursor: &search, IsNewestFirst: true})
	}
	slices.Reverse(searched)
	if len(followed) != entryCount || !slices.IsSorted(followed) || !slices.Equal(searched, followed) || scanCount < 2 {
		t.Errorf("followed %d entries, and searched %d in %d scans; expected %d in order, in several scans", len(followed), len(searched), scanCount, entryCount)
	}
	for _, filter := range []Filter{{IsMarker: true}, {Station: fleet.NodeID(2)}} {
		var found []uint32
		if scanInto(&found, filter); !slices.Equal(found, []uint32{20_000}) || h.CountCandidates(filter) != segmentRows {
			t.Errorf("%+v finds %v among %d candidates, expected entry 20000 in one segment", filter, found, h.CountCandidates(filter))
		}
	}
}
