package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// The relay is full with one file, for which a part of another would leave no room at the base.
func TestBaseAndRelayDoNotWaitForEachOther(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.base.quotaBytes = 20 * megabyte
		relay, carried := f.addSmallRelay(20), f.acceptFile(16, manifest.PriorityNormal)
		f.runContact(relay, f.base, unlimited)
		f.runContact(f.station, relay, unlimited)
		staged := f.acceptFile(16, manifest.PriorityUrgent)
		f.runContact(f.station, f.base, 8)
		f.requireDelivery(5, func() { f.runTrip(relay) }, carried, staged)
	})
}

// addPieceHolder returns a relay that has count pieces of a file, from index first on.
func (f *testFleet) addPieceHolder(header manifest.Header, first uint8, count int) *testNode {
	relay := f.addRelay()
	relay.AddPieces(header, piece.NewIndexRange(first, count))
	return relay
}

func TestPiecesOfALostFileDoNotBlockTheBase(t *testing.T) {
	for _, quotaMegabytes := range []int64{20, 30} { // too little space, and too little of the share
		runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
			f.base.quotaBytes = quotaMegabytes * megabyte
			remnant := f.addPieceHolder(f.acceptFile(16, manifest.PriorityNormal), 0, 13)
			for range 8 { // the wait must not grow with each eviction
				later := f.acceptFile(16, manifest.PriorityNormal)
				relays := []*testNode{remnant, f.addPieceHolder(later, 0, 8), f.addPieceHolder(later, 8, 8)}
				f.requireDelivery(5, func() {
					for _, relay := range relays {
						f.runContact(relay, f.base, unlimited)
					}
				}, later)
			}
		})
	}
}

func TestEvictedFileDoesNotTakeItsSpaceBack(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.base.quotaBytes = 17 * megabyte
		relay := f.addPieceHolder(f.acceptFile(16, manifest.PriorityUrgent), 0, 13)
		later := f.acceptFile(5, manifest.PriorityNormal)
		relay.AddPieces(later, piece.NewIndexRange(0, 5))
		if sent := f.runContact(relay, f.base, unlimited); len(sent) > 2 || !f.isDelivered(later) {
			t.Errorf("%d transfers, delivered: %t; expected at most one of each file, and the delivery", len(sent), f.isDelivered(later))
		}
	})
}

func TestCutContactsDoNotEvictEachOtherForEver(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.base.quotaBytes = 17 * megabyte
		first, second := f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal)
		relays := []*testNode{f.addPieceHolder(first, 0, 16), f.addPieceHolder(second, 0, 16)}
		f.requireDelivery(12, func() {
			for _, relay := range relays {
				f.runContact(relay, f.base, 6)
			}
		}, first, second)
	})
}

func TestContactThatNeverEndsOutlastsAStalledFile(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.base.quotaBytes = 20 * megabyte
		stalled, later := f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal)
		f.runContact(f.addPieceHolder(stalled, 0, 13), f.base, unlimited)
		l := f.openLink(f.addPieceHolder(later, 0, 8), f.base)
		if sent := l.transferPieces(unlimited); len(sent) > 0 {
			t.Fatal("the base evicted at once for half a file, expected it to wait")
		}
		for range 200 {
			l.receiving.AgeConflicts()
			if l.receiving.TakeRetry() {
				l.sending.UpdatePeer(scheduler.PeerState{Usage: f.base.reportUsage()})
			}
			l.transferPieces(unlimited)
		}
		if count := f.base.getIndexes(later).Len(); count != 8 {
			t.Errorf("the base has %d pieces of the later file, expected 8", count)
		}
	})
}

func TestHeldFileYieldsItsSpaceAndIsDeclinedUntilItsHoldEnds(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.base.quotaBytes = 20 * megabyte
		held, awaited := f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal)
		carrier := f.addPieceHolder(held, 0, 16)
		f.runContact(carrier, f.base, 15) // the test's base would deliver a complete file
		f.base.SetHeld(held.ID, true)
		for _, relay := range []*testNode{f.addPieceHolder(awaited, 0, 8), carrier, f.addPieceHolder(awaited, 8, 8), carrier} {
			f.runContact(relay, f.base, unlimited)
		}
		if indexes := f.base.getIndexes(held); !f.isDelivered(awaited) || f.isDelivered(held) || !indexes.IsEmpty() {
			t.Fatalf("awaited file delivered: %t, pieces of the held file: %s; expected true and none", f.isDelivered(awaited), indexes)
		}
		f.base.SetHeld(held.ID, false)
		f.requireDelivery(1, func() { f.runContact(carrier, f.base, unlimited) }, held)
	})
}

func TestEvictedHeldFileIsPulledAgainOnceTheBaseHasAmpleSpace(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.base.quotaBytes = 100 * megabyte
		held := f.acceptFile(16, manifest.PriorityNormal)
		f.base.SetHeld(held.ID, true)
		f.runContact(f.addPieceHolder(held, 0, 15), f.base, unlimited)
		if indexes := f.base.getIndexes(held); indexes.Len() != 15 {
			t.Errorf("the base has the indexes %s of the held file, expected 15", indexes)
		}
	})
}
