package history

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func openHistory(t testing.TB, fileSystem vfs.FS, paths ...string) (h *History, hasLoss bool) {
	t.Helper()
	h, err := Open(Options{FS: fileSystem, Paths: paths, Logger: slog.New(slog.DiscardHandler), recentRows: 100, ReportLoss: func() error {
		hasLoss = true
		return nil
	}})
	requireSuccess(t, err)
	return h, hasLoss
}

func newEntry(sequence int, path string) Entry {
	return Entry{
		ID:   manifest.FileID{Station: 1, Epoch: fleet.MaxEpoch, Sequence: uint32(sequence)},
		Path: path, SizeBytes: 40e6, ModTime: time.Unix(1_800_000_000, 123456789), Version: 1_800_000_000e6 + uint64(sequence),
		AcceptedAt: 1_800_000_000 + fleet.Time(sequence), SettledAt: 1_900_000_000, StationName: "north",
	}
}

func TestLookupsAgreeWithAModel(t *testing.T) {
	memory, random := vfs.NewMemory(), rand.New(rand.NewPCG(1, 2))
	h, _ := openHistory(t, memory, "/log")
	var entries []Entry
	latest, copyCounts := map[PathKey]Entry{}, map[ContentKey]int{}
	for _, sequence := range random.Perm(2*segmentRows + 5) {
		entry := newEntry(sequence, fmt.Sprint(random.IntN(2000)))
		entry.ID.Station, entry.SHA256[0], entry.Outcome = fleet.NodeID(1+random.IntN(2)), byte(random.IntN(4)), Outcome(random.IntN(5))
		requireSuccess(t, h.Append(entry), h.Maintain(), h.Append(entry))
		entries = append(entries, entry)
		if entry.Outcome <= Expired && entry.Version > latest[entry.PathKey()].Version {
			latest[entry.PathKey()] = entry
		}
		if entry.Outcome != Expired {
			copyCounts[entry.ContentKey()]++
		}
	}
	for _, phase := range []string{"before Sync", "after a restart"} {
		scannedCount := 0
		requireSuccess(t, h.Scan(t.Context(), Filter{}, func(entry *Entry) error {
			expected := entries[scannedCount]
			expected.IsSuperseded = expected.Outcome <= Expired && expected != latest[expected.PathKey()]
			scannedCount++
			byID, idErr := h.GetEntry(entry.ID)
			byPath, pathErr := h.GetLatest(entry.PathKey())
			byContent, contentErr := h.ListCopies(entry.ContentKey())
			requireSuccess(t, idErr, pathErr, contentErr)
			expectedLatest, hasLatest := latest[entry.PathKey()]
			if *entry != expected || *byID != expected || hasLatest != (byPath != nil) || hasLatest && *byPath != expectedLatest ||
				copyCounts[entry.ContentKey()] != len(byContent) {
				t.Fatalf("%s: scanned %v, by ID %v, by path %v, by content %v; expected %v, latest %v", phase, entry, byID, byPath, byContent, expected, expectedLatest)
			}
			return nil
		}))
		ids := slices.Collect(h.CollectIDs().All())
		total := h.GetTotal(Delivered, Expired, Duplicate, Late, Conflict)
		if scannedCount != len(entries) || total.FileCount != len(entries) || len(ids) != len(entries) || !slices.IsSortedFunc(ids, manifest.FileID.Compare) {
			t.Errorf("%s: %d scanned, %d in total and %d IDs, expected %d, sorted", phase, scannedCount, total.FileCount, len(ids), len(entries))
		}
		requireSuccess(t, h.Sync(), h.Close())
		h, _ = openHistory(t, memory.Crash(nil), "/log")
	}
}

func TestLossIsReportedUnlessAnIntactReplicaCoversTheDamage(t *testing.T) {
	memory := vfs.NewMemory()
	h, _ := openHistory(t, memory, "/log")
	var images [][]byte
	for sequence := range 3 {
		requireSuccess(t, h.Append(newEntry(sequence, fmt.Sprint("path", sequence))), h.Sync())
		image, err := vfs.ReadFile(memory, "/log")
		requireSuccess(t, err)
		images = append(images, image)
	}
	old, intact := images[0], images[2]
	damaged := bytes.Replace(intact, []byte("path1"), []byte("xxxxx"), 1)
	for name, test := range map[string]struct {
		first, second []byte
		expectedLoss  bool
		expectedCount int
	}{
		"missing and intact":  {nil, intact, false, 3},
		"intact and old":      {intact, old, false, 3},
		"damaged and intact":  {damaged, intact, false, 3},
		"both missing":        {nil, nil, true, 0},
		"both damaged":        {damaged, damaged, true, 2},
		"missing and damaged": {nil, damaged, true, 2},
		"old and damaged":     {old, damaged, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			for path, image := range map[string][]byte{"/first": test.first, "/second": test.second} {
				if image != nil {
					requireSuccess(t, vfs.WriteFileAtomic(memory, path, image, 0o600))
				}
			}
			if _, hasLoss := openHistory(t, memory, "/first", "/second"); hasLoss != test.expectedLoss {
				t.Errorf("loss reported: %t, expected %t", hasLoss, test.expectedLoss)
			}
			for _, path := range []string{"/first", "/second"} {
				h, hasLoss := openHistory(t, memory.Crash(nil), path)
				if count := h.GetTotal(Delivered).FileCount; hasLoss || count != test.expectedCount {
					t.Errorf("repaired %s has %d entries (damaged: %t), expected %d", path, count, hasLoss, test.expectedCount)
				}
			}
		})
	}
}

func TestScanAppliesFilters(t *testing.T) {
	h, _ := openHistory(t, vfs.NewMemory(), "/log")
	for sequence, path := range []string{"a.jpg", "cam/a.jpg", "cam/2027/b.jpg", "sds/MN.VLC..LHN.005", "odd/[1].txt", "caf\xe9/{x"} {
		requireSuccess(t, h.Append(newEntry(sequence, path)))
	}
	checkFilter := func(filter Filter, expected []uint32) {
		var sequences []uint32
		requireSuccess(t, h.Scan(t.Context(), filter, func(entry *Entry) error {
			sequences = append(sequences, entry.ID.Sequence)
			return nil
		}))
		if !slices.Equal(sequences, expected) {
			t.Errorf("Scan(%+v) = %v, expected %v", filter, sequences, expected)
		}
	}
	for text, expected := range map[string][]uint32{
		"": {0, 1, 2, 3, 4, 5}, "a.jpg": {0, 1}, "cam/": {1, 2}, "2027": {2}, "am": nil, "*.jpg": {0, 1, 2}, "cam/*.jpg": {1},
		"**/a.jpg": {0, 1}, "cam/**/b.*": {2}, "*.{005,txt}": {3, 4}, "[ab].jpg": {0, 1, 2}, "odd/[1].txt": {4}, `\[1\]*`: {4},
		"caf\xe9": {5}, "{x": {5}, newEntry(3, "").ID.String(): {3}, newEntry(99, "").ID.String(): nil,
	} {
		pattern, err := ParsePattern(text)
		requireSuccess(t, err)
		checkFilter(Filter{Pattern: pattern}, expected)
	}
	checkFilter(Filter{Station: 1, Since: newEntry(1, "").AcceptedAt.UTC(), Until: newEntry(3, "").AcceptedAt.UTC()}, []uint32{1, 2})
	checkFilter(Filter{Station: 2}, nil)
	checkFilter(Filter{IsNewestFirst: true}, []uint32{5, 4, 3, 2, 1, 0})
}

func TestDayTotalsAndReverseOrderSpanTablesAndRestarts(t *testing.T) {
	const entryCount = segmentRows + 8
	memory := vfs.NewMemory()
	h, _ := openHistory(t, memory, "/log")
	for sequence := range entryCount {
		entry := newEntry(sequence, fmt.Sprint(sequence))
		entry.AcceptedAt, entry.SavedBytes = fleet.Time(sequence*2/entryCount*secondsPerDay), 3
		requireSuccess(t, h.Append(entry))
	}
	half := Total{entryCount / 2, entryCount / 2 * 40e6, entryCount / 2 * 3}
	expected := []DayTotal{{DayGroup{1, 0, Delivered}, half}, {DayGroup{1, 1, Delivered}, half}}
	for range 3 { // from memory, from the log, and from the tables
		if totals := h.ListDayTotals(); !slices.Equal(totals, expected) {
			t.Errorf("ListDayTotals() = %v, expected %v", totals, expected)
		}
		remainingCount := uint32(entryCount)
		requireSuccess(t, h.Scan(t.Context(), Filter{IsNewestFirst: true}, func(entry *Entry) error {
			if remainingCount--; entry.ID.Sequence != remainingCount {
				return fmt.Errorf("the scan visits %s, expected sequence %d", entry.ID, remainingCount)
			}
			return nil
		}), h.Sync(), h.Close())
		if remainingCount != 0 {
			t.Errorf("the scan omits %d entries", remainingCount)
		}
		h, _ = openHistory(t, memory, "/log")
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(AppendEntry(nil, newEntry(1, "a/b")))
	f.Fuzz(func(t *testing.T, record []byte) {
		if entry, err := DecodeEntry(record); err == nil && !bytes.Equal(AppendEntry(nil, entry), record) {
			t.Errorf("%x does not survive a round trip", record)
		}
	})
}
