package history

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"courier/internal/storage/vfs"
)

func TestScanForANameReadsOnlyItsSegments(t *testing.T) {
	const segmentCount = 6
	var readCount atomic.Int64
	fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRead && path == "/log" {
			readCount.Add(1)
		}
		return nil
	})
	h, _ := openHistory(t, fileSystem, "/log")
	var entries []Entry
	for sequence := range segmentCount*segmentRows + 5 {
		entry := newEntry(sequence, fmt.Sprintf("day-%d/cafe\u0301-%d", sequence/segmentRows, sequence))
		entries = append(entries, entry)
		// The updates end within segments, and once with one.
		if requireSuccess(t, h.Append(entry)); sequence%5000 == 0 || sequence == 2*segmentRows-1 {
			requireSuccess(t, h.Maintain())
		}
	}
	requireSuccess(t, h.Maintain())
	scanPattern := func(text string) (scanReadCount int64) {
		pattern, err := ParsePattern(text)
		requireSuccess(t, err)
		var actual, expected []string
		for _, entry := range entries {
			if pattern.matchesFile(entry.ID, entry.Path) {
				expected = append(expected, entry.Path)
			}
		}
		readCount.Store(0)
		requireSuccess(t, h.Scan(t.Context(), Filter{Pattern: pattern, SkipsVersionLookup: true}, func(entry *Entry) error {
			actual = append(actual, entry.Path)
			return nil
		}))
		if !slices.Equal(actual, expected) || len(expected) == 0 != (text == "absent") {
			t.Errorf("%q matches %d entries, expected %d", text, len(actual), len(expected))
		}
		return readCount.Load()
	}
	for _, phase := range []string{"after the updates", "after a restart", "after a rebuild"} {
		fullCount := scanPattern("caf*-77")
		for _, text := range []string{"absent", "caf\u00e9-0", "cafe\u0301-16383", "caf\u00e9-16384", "caf\u00e9-49156", "day-3", "/day-1/", "day-4/caf\u00e9-40000",
			"day-2/caf*-1700?", "*/caf\u00e9-9000", "caf\u00e9\\-5"} {
			if count := scanPattern(text); count > fullCount/2 {
				t.Errorf("%s: %q took %d reads, expected at most half of the %d of a glob", phase, text, count, fullCount)
			}
		}
		if requireSuccess(t, h.Sync(), h.Close()); phase == "after a restart" {
			requireSuccess(t, h.index.table.remove())
		}
		h, _ = openHistory(t, fileSystem, "/log")
	}
	requireSuccess(t, h.Close())
}
