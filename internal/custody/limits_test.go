package custody

import (
	"slices"
	"strings"
	"testing"
	"unsafe"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

func TestProfileLimits(t *testing.T) {
	for name, newProfile := range map[string]func(excess int) *Profile{
		"visits":       func(excess int) *Profile { return &Profile{Visits: make([]Visit, 128+excess)} },
		"stations":     func(excess int) *Profile { return &Profile{Stations: make([]fleet.NodeID, 1024+excess)} },
		"vehicle kind": func(excess int) *Profile { return &Profile{VehicleKind: strings.Repeat("x", 64+excess)} },
	} {
		for excess := range 2 {
			_, err := DecodeRecord(newRecord(1, Version{Counter: 1}, newProfile(excess), nil).Encode())
			if (err != nil) != (excess > 0) {
				t.Errorf("%s, %d beyond the limit: DecodeRecord = %v", name, excess, err)
			}
		}
	}
}

func TestInventedStationsDoNotGrowSummaries(t *testing.T) {
	flooding, l, peer := NewLedger(1, 1, nil), NewLedger(2, 1, nil), NewSummary(1)
	flooding.Watch(func(_, added *Record) {
		l.Merge(added)
		peer.Add(added)
	})
	for station := range fleet.NodeID(3 * MaxStationCount) {
		flooding.self.feeds = nil // evades the limit of its own ledger
		flooding.PublishHoldings(Chunk{Station: station}, []Holding{{Indexes: piece.NewIndexSet(0)}})
	}
	for name, summary := range map[string]*Summary{"own": l.Summarize(), "peer": peer} {
		decoded, err := DecodeSummary(2, AppendSummary(nil, summary))
		if err != nil {
			t.Fatalf("%s summary: %v", name, err)
		}
		if count := len(decoded.authors[1].feeds); count != maxFeedCount {
			t.Errorf("%s summary has %d feeds, expected %d", name, count, maxFeedCount)
		}
	}
}

// listIrregularFiles returns the holdings that take the most memory.
func listIrregularFiles(count int) []Holding {
	files := make([]Holding, count)
	for offset := range files {
		files[offset] = Holding{Offset: uint8(offset), Indexes: piece.NewIndexSet(uint8(offset), uint8(offset+2))}
	}
	return files
}

func TestHintsBeyondTheMemoryLimitAreSkipped(t *testing.T) {
	l, files := NewLedger(2, 1, nil), listIrregularFiles(ChunkSize)
	mergeChunk := func(author fleet.NodeID, index int) (memoryBytes int, isMerged bool) {
		record := newRecord(author, Version{Counter: uint64(1 + index)}, NewHoldings(Chunk{Epoch: fleet.Epoch(index)}, files), nil)
		return estimateMemory(l.compactHoldings(record)), l.Merge(record)
	}
	for index := range 10_000 {
		if memoryBytes, isMerged := mergeChunk(1, index); isMerged != ((1+index)*memoryBytes <= 64<<20) {
			t.Fatalf("hint %d of %d bytes: merged = %t", index, memoryBytes, isMerged)
		}
	}
	if _, isMerged := mergeChunk(3, 0); !isMerged {
		t.Error("the hint of another author was skipped")
	}
}

func TestFloodsShareTheLimitsOfANode(t *testing.T) {
	for name, test := range map[string]struct {
		role                 fleet.Role
		fileCount, hintCount int
	}{
		"memory of a relay":      {fleet.RoleRelay, ChunkSize, 5000},
		"small hints on a relay": {fleet.RoleRelay, 1, 25_000},
	} {
		l, files := NewLedger(9, 1, nil), listIrregularFiles(test.fileCount)
		l.Publish(&Profile{Role: test.role})
		for author, count := range []int{test.hintCount, test.hintCount, test.hintCount, 100} {
			for index := range count {
				chunk := Chunk{Station: fleet.NodeID(1 + index/1000), Epoch: fleet.Epoch(index)}
				l.Merge(newRecord(fleet.NodeID(1+author), Version{Counter: uint64(1 + index)}, NewHoldings(chunk, files), nil))
			}
		}
		totalBytes := len(l.holders) * int(unsafe.Sizeof(outlineTable{}))
		counts := make([]int, 4)
		for record := range l.Records() {
			if record.Author != l.self.id {
				totalBytes += estimateMemory(record)
				counts[record.Author-1]++
			}
		}
		if share := float64(totalBytes) / maxRelayHintBytes; share < 0.99 || share > 1 {
			t.Errorf("%s: the hints occupy %d bytes, or %.3f of the limit, expected all of it", name, totalBytes, share)
		}
		if counts[3] != 100 || slices.Max(counts[:3])-slices.Min(counts[:3]) > 2 {
			t.Errorf("%s: the authors have %v hints, expected three equal shares and 100", name, counts)
		}
	}
}
