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

// learnBaseQuota lets the station fill relays that have not met the base.
func (f *testFleet) learnBaseQuota() { f.runContact(f.station, f.base, 0) }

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
		f.learnBaseQuota()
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
		relay := f.addSmallRelay(20)
		f.runContact(relay, f.base, 0)
		l := f.openLink(f.station, relay)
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

func TestFileThatTheRelaysCannotHoldIsReportedAndBlocksNothing(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay, oversize := f.addSmallRelay(15), f.acceptFile(16, manifest.PriorityUrgent)
		f.runTrip(relay)
		f.runTrip(relay)
		f.requireDelivery(1, func() { f.runTrip(relay) }, f.acceptFile(7, manifest.PriorityNormal))
		if files := f.station.ListOversizeFiles(f.now); len(files) != 1 || files[0].ID != oversize.ID {
			t.Errorf("ListOversizeFiles() = %v, expected only %v", files, oversize.ID)
		}
	})
}

// Without claims, the carrier keeps half of one file and the remaining feeder fills with the other.
func TestFeederAndCarrierDoNotWaitForEachOther(t *testing.T) {
	f := newTestFleet(t, "first")
	f.learnBaseQuota()
	lostFeeder, feeder, carrier := f.addSmallRelay(20), f.addSmallRelay(20), f.addSmallRelay(20)
	headers := []manifest.Header{f.acceptFile(16, manifest.PriorityNormal), f.acceptFile(16, manifest.PriorityNormal)}
	f.runContact(f.station, lostFeeder, unlimited)
	f.runContact(f.station, feeder, unlimited)
	f.runContact(lostFeeder, carrier, 8)
	f.requireDelivery(4, func() {
		f.runContact(f.station, feeder, unlimited)
		f.runContact(feeder, carrier, unlimited)
		f.runContact(carrier, f.base, unlimited)
	}, headers...)
}
