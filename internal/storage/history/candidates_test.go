package history

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestScanForFewEntriesSkipsTheOtherSegments(t *testing.T) {
	const entryCount = 10*segmentRows + 5
	var readCount atomic.Int64
	fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRead && path == "/log" {
			readCount.Add(1)
		}
		return nil
	})
	// The last five entries are only in memory. Their paths have earlier entries in the table, in memory, or none.
	firstByRepeat := map[int]int{segmentRows + 7: 3, segmentRows + 8: 3, entryCount - 4: 9, entryCount - 1: entryCount - 2}
	expired, requested := []int{segmentRows - 1, segmentRows, entryCount - 3}, []int{0, 2*segmentRows - 1, entryCount - 1}
	h, _ := openHistory(t, fileSystem, "/log")
	for sequence := range entryCount {
		first, isRepeat := firstByRepeat[sequence]
		if !isRepeat {
			first = sequence
		}
		entry := newEntry(sequence, fmt.Sprint(first))
		if entry.AcceptedAt += 20 * (entry.AcceptedAt - 1_800_000_000); slices.Contains(expired, sequence) {
			entry.Outcome = Expired
		}
		if requireSuccess(t, h.Append(entry)); sequence%segmentRows == segmentRows-1 {
			requireSuccess(t, h.Maintain())
		}
	}
	scanSequences := func(filter Filter) (sequences []int, scanReadCount int64) {
		filter.SkipsVersionLookup = true
		readCount.Store(0)
		requireSuccess(t, h.Scan(t.Context(), filter, func(entry *Entry) error {
			sequences = append(sequences, int(entry.ID.Sequence))
			return nil
		}))
		return sequences, readCount.Load()
	}
	ids := []manifest.FileID{newEntry(entryCount, "absent").ID}
	for _, sequence := range requested {
		ids = append(ids, newEntry(sequence, "").ID)
	}
	_, fullCount := scanSequences(Filter{})
	_, firstCount := scanSequences(Filter{IsExpired: true})
	if _, count := scanSequences(Filter{IsExpired: true}); count >= firstCount {
		t.Errorf("the second scan for expiries takes %d reads, expected fewer than the %d of the first", count, firstCount)
	}
	for name, test := range map[string]struct {
		filter   Filter
		expected []int
	}{
		"expiries":              {Filter{IsExpired: true}, expired},
		"IDs":                   {Filter{IDs: new(custody.NewIDSet(ids...))}, requested},
		"no ID":                 {Filter{IDs: &custody.IDSet{}}, nil},
		"repeated or in memory": {Filter{OmitsSoleVersions: true}, []int{3, 9, segmentRows + 7, segmentRows + 8, entryCount - 5, entryCount - 4, entryCount - 3, entryCount - 2, entryCount - 1}},
	} {
		if actual, count := scanSequences(test.filter); !slices.Equal(actual, test.expected) || count > fullCount/2 {
			t.Errorf("%s: a scan visits %v in %d reads, expected %v in at most half of %d", name, actual, count, test.expected, fullCount)
		}
	}
	requireSuccess(t, h.Close())
}
