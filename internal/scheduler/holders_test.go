package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestSimultaneousContactsSendDifferentFiles(t *testing.T) {
	const fileCount, cohortSize, roundCount = 64, 8, 16
	f := newTestFleet(t, "utility")
	relays := []*testNode{f.addKnownRelay(), f.addKnownRelay(), f.addKnownRelay()}
	for range fileCount {
		f.acceptFile(1, manifest.PriorityNormal)
	}
	var links []*testLink
	for _, relay := range relays {
		links = append(links, f.openLink(f.station, relay))
	}
	offered := map[manifest.FileID]bool{}
	for range roundCount {
		for _, l := range links {
			transfer, _ := l.sending.PlanTransfer(f.now)
			offered[transfer.Header.ID] = true
		}
	}
	// A new plan does not see the unoffered rest of a cohort that another contact has begun.
	if minCount := roundCount*len(links) - cohortSize*(len(links)-1); len(offered) < minCount {
		t.Errorf("the contacts offered %d distinct files, expected at least %d", len(offered), minCount)
	}
}

func TestCopiesFarFromBaseDoNotDelayHandoff(t *testing.T) {
	f := newTestFleet(t, "utility")
	carrier := f.addKnownRelay()
	feeders := make([]*testNode, 10)
	for i := range feeders {
		feeders[i] = f.addRelay()
		f.runContact(feeders[i], carrier, unlimited)
	}
	older := f.acceptFile(1, manifest.PriorityNormal)
	for _, feeder := range feeders {
		f.runContact(f.station, feeder, unlimited)
	}
	f.now += 6 * 3600
	f.acceptFile(1, manifest.PriorityNormal)
	f.runContact(f.station, feeders[0], unlimited)
	if transfer, _ := f.openLink(feeders[0], carrier).sending.PlanTransfer(f.now); transfer.Header.ID != older.ID {
		t.Errorf("the first offer is %s, expected the older file %s", transfer.Header.ID, older.ID)
	}
}

func TestHoldersOfDeliveredPiecesDoNotDelayTheRest(t *testing.T) {
	f := newTestFleet(t, "utility")
	older := f.acceptFile(16, manifest.PriorityNormal)
	for range 8 {
		relay := f.addKnownRelay()
		f.runContact(f.station, relay, 1)
		f.runContact(relay, f.base, unlimited)
		f.runContact(f.station, relay, 0)
	}
	f.now += 6 * 3600
	f.acceptFile(1, manifest.PriorityNormal)
	if transfer, _ := f.openLink(f.station, f.addKnownRelay()).sending.PlanTransfer(f.now); transfer.Header.ID != older.ID {
		t.Errorf("the first offer is %s, expected the rest of the older file %s", transfer.Header.ID, older.ID)
	}
}
