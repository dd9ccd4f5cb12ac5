package custody

import (
	"strings"
	"testing"

	"courier/internal/fleet"
	"courier/internal/piece"
)

func TestProfileLimits(t *testing.T) {
	for name, newProfile := range map[string]func(excess int) *Profile{
		"visits":       func(excess int) *Profile { return &Profile{Visits: make([]Visit, 128+excess)} },
		"stations":     func(excess int) *Profile { return &Profile{Stations: make([]fleet.NodeID, 1024+excess)} },
		"vehicle kind": func(excess int) *Profile { return &Profile{VehicleKind: strings.Repeat("x", 64+excess)} },
		"policy state": func(excess int) *Profile { return &Profile{PolicyState: make([]byte, 64<<10+excess)} },
	} {
		for excess := range 2 {
			_, err := DecodeRecord(newRecord(1, Version{Counter: 1}, newProfile(excess), nil).Encoded)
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

func TestHintsBeyondTheMemoryLimitAreSkipped(t *testing.T) {
	l, files := NewLedger(2, 1, nil), make([]Holding, ChunkSize)
	mergeChunk := func(author fleet.NodeID, index int) (memoryBytes int, isMerged bool) {
		record := &Record{Author: author, Version: Version{Counter: uint64(1 + index)}, Body: &Holdings{Chunk: Chunk{Epoch: fleet.Epoch(index)}, Files: files}}
		return estimateMemory(record), l.Merge(record)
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
