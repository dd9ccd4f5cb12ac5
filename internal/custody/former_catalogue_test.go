package custody

import (
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// countReturnedRecords runs both directions of a contact, and counts the catalogue records that station receives.
func countReturnedRecords(relay, station *Ledger) int {
	summary := station.Summarize()
	returned := slices.Concat(relay.ListMissing(summary))
	for _, record := range slices.Concat(station.ListMissing(relay.Summarize())) {
		relay.Merge(record)
		summary.Add(record)
	}
	returned = append(returned, slices.Concat(relay.ListMissing(summary))...)
	return len(slices.DeleteFunc(returned, func(record *Record) bool { return record.Body.Kind() != KindCatalogue }))
}

func TestFormerCatalogueReturnsOnlyAfterALaterRestore(t *testing.T) {
	id := manifest.FileID{Station: 1, Epoch: 1}
	station, relay := NewLedger(1, 1, nil), NewLedger(2, 1, nil)
	station.Publish(&RestoredRuns{Epochs: []fleet.Epoch{1}})
	station.Publish(&Catalogue{First: id, Files: NewIDSet(id)})
	sendGossip(t, station, relay, noLimit)
	for _, run := range []struct {
		name          string
		epochs        []fleet.Epoch
		expectedCount int
	}{
		{"the first restart", []fleet.Epoch{1, 2}, 1}, // The record is not yet a former one.
		{"the second restart", []fleet.Epoch{1, 2, 3}, 0},
		{"another restore", []fleet.Epoch{4}, 1},
	} {
		station = NewLedger(1, slices.Max(run.epochs), nil)
		station.Publish(&RestoredRuns{Epochs: run.epochs})
		if count := countReturnedRecords(relay, station); count != run.expectedCount {
			t.Errorf("%d catalogue records return after %s, expected %d", count, run.name, run.expectedCount)
		}
	}
}
