package backlog

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// sealRecords returns the records of files 0 to fileCount-1 of station. Every tenth has a reference.
func sealRecords(t *testing.T, key hpke.PublicKey, station fleet.NodeID, fileCount uint32) (records []*custody.Record) {
	random := rand.New(rand.NewPCG(uint64(station), 1))
	var entries []catalogue.Entry
	for sequence := range fileCount {
		entries = append(entries, catalogue.Entry{
			ID: manifest.FileID{Station: station, Epoch: 1, Sequence: sequence}, Path: fmt.Sprint("day/", sequence), State: fleet.FileAccepted,
			AcceptedAt: fleet.Time(1000 + sequence + random.Uint32N(200)), HasReference: sequence%10 == 0,
		})
	}
	for entries := range slices.Chunk(entries, catalogue.RangeSize) {
		body, err := catalogue.SealRange(entries, key)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, &custody.Record{Author: station, Body: body})
	}
	return records
}

func newTestIndex(t *testing.T) (*Index, []*custody.Record) {
	key, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	x := newEmptyIndex(key, slog.New(slog.DiscardHandler))
	records := slices.Concat(sealRecords(t, key.PublicKey(), 1, 500), sealRecords(t, key.PublicKey(), 2, 300))
	for _, record := range records {
		x.setRecord(record, true)
	}
	return x, records
}

func TestIterationEqualsTheDecodedCatalogue(t *testing.T) {
	x, records := newTestIndex(t)
	parsePattern := func(text string) history.Pattern {
		pattern, err := history.ParsePattern(text)
		if err != nil {
			t.Fatal(err)
		}
		return pattern
	}
	omitted := records[1].Body.(*custody.Catalogue).Files.Union(custody.NewIDSet(manifest.FileID{Station: 2, Epoch: 1, Sequence: 7}))
	for name, filter := range map[string]history.Filter{
		"all":          {},
		"newest first": {IsNewestFirst: true},
		"station":      {Station: 2},
		"period":       {Since: time.Unix(1200, 0), Until: time.Unix(1300, 0)},
		"glob":         {Pattern: parsePattern("day/2*")},
		"ID":           {Pattern: parsePattern(manifest.FileID{Station: 1, Epoch: 1, Sequence: 301}.String())},
	} {
		reader := catalogue.Reader{BaseKey: x.baseKey}
		expected := slices.DeleteFunc(reader.ListEntries(records, filter), func(entry catalogue.Entry) bool { return entry.HasReference || omitted.Contains(entry.ID) })
		if filter.IsNewestFirst {
			slices.Reverse(expected)
		}
		var actual []catalogue.Entry
		for entry := range x.GetView(0).IterateOrdinary(filter, omitted) {
			actual = append(actual, *entry)
		}
		if len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("%s: %d entries differ from the %d of the reader", name, len(actual), len(expected))
		}
	}
}

func TestReferencesFollowTheRecords(t *testing.T) {
	x, records := newTestIndex(t)
	key := history.PathKey{Station: 1, Path: "day/10"}
	for index, step := range []struct {
		changes       []bool
		expectedCount int
	}{{nil, 1}, {[]bool{false}, 0}, {[]bool{true, false}, 0}, {[]bool{true}, 1}, {[]bool{false, true}, 1}} {
		for _, isPresent := range step.changes {
			x.setRecord(records[0], isPresent)
		}
		hasOrdinary := x.GetView(1).HasOrdinary(manifest.FileID{Station: 1, Epoch: 1, Sequence: 1})
		if ids := x.ListReferences(key); len(ids) != step.expectedCount || hasOrdinary != (step.expectedCount > 0) {
			t.Errorf("step %d: references are %v and HasOrdinary = %t, expected %d", index, ids, hasOrdinary, step.expectedCount)
		}
	}
}
