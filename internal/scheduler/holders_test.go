package scheduler_test

import (
	"math/rand/v2"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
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

// TestHoldersWithUnrelatedFilesKeepNoneFromTheCarrier has more sets of holders than a plan has exact cohorts.
func TestHoldersWithUnrelatedFilesKeepNoneFromTheCarrier(t *testing.T) {
	const fileCount, holderCount = 12_000, 16
	f := newTestFleet(t, "utility")
	carrier, feeder, random := f.addKnownRelay(), f.addRelay(), rand.New(rand.NewPCG(1, 0))
	f.runContact(feeder, carrier, unlimited)
	f.now += 6 * hour
	headers := make([]manifest.Header, fileCount)
	for index := range headers {
		headers[index] = f.acceptFile(1, manifest.PriorityNormal)
		feeder.AddPieces(headers[index], piece.NewIndexSet(0))
	}
	for range holderCount {
		holder := f.addRelay()
		for _, header := range headers {
			if random.IntN(2) == 0 {
				holder.AddPieces(header, piece.NewIndexSet(1))
			}
		}
		f.openLink(feeder, holder).endContact()
	}
	f.runContact(feeder, carrier, 0) // A cut shows that the link has no idle time.
	f.now += hour
	l, offeredCount := f.openLink(feeder, carrier), 0
	for _, ok := l.sending.PlanTransfer(f.now); ok; _, ok = l.sending.PlanTransfer(f.now) {
		offeredCount++
	}
	if offeredCount != fileCount {
		t.Errorf("the feeder offers %d files, expected %d", offeredCount, fileCount)
	}
}
