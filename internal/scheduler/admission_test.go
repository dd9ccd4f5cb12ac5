package scheduler_test

import (
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func (f *testFleet) addSmallRelay(quotaMegabytes int64) *testNode {
	relay := f.addRelay()
	relay.quotaBytes = quotaMegabytes * megabyte
	return relay
}

// requireDelivery calls runRound up to roundCount times, until headers are delivered.
func (f *testFleet) requireDelivery(roundCount int, runRound func(), headers ...manifest.Header) {
	f.t.Helper()
	for range roundCount {
		runRound()
		if headers = slices.DeleteFunc(headers, f.isDelivered); len(headers) == 0 {
			return
		}
	}
	f.t.Errorf("%d files are undelivered after %d rounds, expected 0", len(headers), roundCount)
}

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

func TestFilesLargerThanEveryRelayDoNotBlockEachOther(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		relays := []*testNode{f.addSmallRelay(8), f.addSmallRelay(8), f.addSmallRelay(8)}
		f.requireDelivery(4, func() {
			for _, relay := range relays {
				f.runContact(f.station, relay, unlimited)
			}
			for _, relay := range relays {
				f.runContact(relay, f.base, unlimited)
			}
		}, f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal))
	})
}

func TestCopiesDoNotBlockFileLargerThanEveryRelay(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		feeders, carriers := []*testNode{f.addSmallRelay(10), f.addSmallRelay(10)}, []*testNode{f.addSmallRelay(10), f.addSmallRelay(10)}
		f.requireDelivery(4, func() {
			for i, feeder := range feeders {
				f.runContact(f.station, feeder, unlimited)
				for _, receiver := range append(carriers, feeders[1-i]) {
					f.runContact(feeder, receiver, unlimited)
				}
			}
			for _, carrier := range carriers {
				f.runContact(carrier, f.base, unlimited)
			}
		}, f.acceptFile(16, manifest.PriorityNormal))
	})
}

func TestFullRelayIsOfferedNothingUntilAnAckFreesIt(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay, first := f.addSmallRelay(20), f.acceptFile(16, manifest.PriorityNormal)
		l := f.openLink(f.station, relay)
		l.transferPieces(unlimited)
		second := f.acceptFile(16, manifest.PriorityNormal)
		if transfer, ok := l.sending.PlanTransfer(f.now); ok {
			t.Fatalf("PlanTransfer() = %+v, expected no offer", transfer)
		}
		f.base.Ledger().Acknowledge(custody.NewIDSet(first.ID))
		f.runContact(relay, f.base, 0)
		usage := relay.reportUsage()
		if !l.receiving.TakeRetry() {
			t.Fatal("TakeRetry() = false after the ack, expected true")
		}
		l.exchangeGossip()
		l.sending.UpdatePeer(scheduler.PeerState{Usage: usage})
		if sent := l.transferPieces(unlimited); !slices.Equal(sent, []manifest.Header{second}) {
			t.Errorf("sent %v, expected %v", sent, second)
		}
	})
}

func TestWithheldFileDoesNotRepeatDeclinedOffers(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		f.acceptFile(16, manifest.PriorityNormal)
		f.acceptFile(16, manifest.PriorityNormal)
		l := f.openLink(f.station, f.addSmallRelay(20))
		declined, _ := l.sending.PlanTransfer(f.now)
		if transfer, ok := l.sending.PlanTransfer(f.now); ok {
			t.Fatalf("PlanTransfer() = %+v, expected the second file to be withheld", transfer)
		}
		l.sending.FinishTransfer(declined, piece.IndexSet{})
		if transfer, ok := l.sending.PlanTransfer(f.now); !ok || transfer.Header == declined.Header {
			t.Errorf("PlanTransfer() = %+v, %t, expected the withheld file", transfer, ok)
		}
	})
}
