package scheduler_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func checkIndexes(t *testing.T, subject string, actual, expected piece.IndexSet) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: indexes %v, expected %v", subject, actual, expected)
	}
}

func TestStationIssuesFreshIndexesToConcurrentContacts(t *testing.T) {
	f := newTestFleet(t, "first")
	f.acceptFile(4, manifest.PriorityNormal)
	for i := range uint8(3) {
		transfer, _ := f.openLink(f.station, f.addRelay()).sending.PlanTransfer(f.now)
		checkIndexes(t, "offer", transfer.Indexes, piece.NewIndexRange(4*i, 4))
	}
}

func TestPrefixPrecedesFreshIndex(t *testing.T) {
	f := newTestFleet(t, "first")
	header := f.acceptFile(2, manifest.PriorityNormal)
	l := f.openLink(f.station, f.addRelay())
	l.sending.UpdatePeer(scheduler.PeerState{Usage: l.receiver.reportUsage(), Prefixes: []piece.Prefix{{ID: piece.ID{File: header.ID, Index: 77}, StripeCount: 1}}})
	transfer, _ := l.sending.PlanTransfer(f.now)
	checkIndexes(t, "offer", transfer.Indexes, piece.NewIndexSet(0, 77))
	checkIndexes(t, "admitted", l.receiving.Admit(scheduler.Offer{Header: header, Indexes: transfer.Indexes, Count: 1}, []piece.Range{{Index: 77, FirstStripe: 1}}), piece.NewIndexSet(77))
}

func TestRelayCopiesRarestIndexes(t *testing.T) {
	f := newTestFleet(t, "first")
	header := f.acceptFile(4, manifest.PriorityNormal)
	sender, other, receiver := f.addRelay(), f.addRelay(), f.addRelay()
	f.runContact(f.station, sender, unlimited)
	f.runContact(sender, other, 2)
	receiver.AddPieces(header, piece.NewIndexSet(8, 9))
	f.runContact(sender, receiver, unlimited)
	checkIndexes(t, "receiver", receiver.getIndexes(header), piece.NewIndexSet(2, 3, 8, 9))
}

func TestExactPoliciesSendKPieces(t *testing.T) {
	for name, firstIndex := range map[string]uint8{"exact": 0, "exact-parity": 4} {
		f := newTestFleet(t, name)
		header, relay := f.acceptFile(4, manifest.PriorityNormal), f.addRelay()
		f.runContact(f.station, relay, 1)
		f.runContact(f.station, relay, unlimited)
		checkIndexes(t, name, relay.getIndexes(header), piece.NewIndexRange(firstIndex, 4))
	}
}

func TestBasePullsFromSecondRelayOnlyAfterFirstIsCut(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		header, first, second := f.acceptFile(4, manifest.PriorityNormal), f.addRelay(), f.addRelay()
		f.runContact(f.station, first, unlimited)
		f.runContact(f.station, second, unlimited)
		stalled, waiting := f.openLink(first, f.base), f.openLink(second, f.base)
		stalled.receiving.Admit(scheduler.Offer{Header: header, Indexes: first.getIndexes(header), Count: 4}, nil)
		if sent := waiting.transferPieces(unlimited); len(sent) > 0 {
			t.Fatal("the base pulled a file that another contact has reserved")
		}
		if stalled.endContact(); !waiting.receiving.TakeRetry() {
			t.Fatal("TakeRetry() = false after the reservation ended, expected true")
		}
		waiting.sending.UpdatePeer(scheduler.PeerState{})
		if waiting.transferPieces(unlimited); !f.isDelivered(header) {
			t.Error("the declined file was not offered again")
		}
	})
}

func TestBasePullsExtraPieces(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		header := f.acceptFile(4, manifest.PriorityNormal)
		f.base.AddPieces(header, piece.NewIndexRange(0, 4))
		l := f.openLink(f.station, f.base)
		if sent := l.transferPieces(unlimited); len(sent) > 0 {
			t.Fatal("the base pulled more than k pieces")
		}
		f.base.RequireExtraPieces(header.ID, 2)
		l.exchangeGossip()
		transfer, _ := l.sending.PlanTransfer(f.now)
		checkIndexes(t, "admitted", l.receiving.Admit(scheduler.Offer{Header: header, Indexes: transfer.Indexes, Count: transfer.Count}, nil), piece.NewIndexSet(4, 5))
	})
}

func TestProtectionMatchesExhaustiveSearch(t *testing.T) {
	random, protectedCount := rand.New(rand.NewPCG(1, 0)), 0
	const trialCount = 200
	for range trialCount {
		f := newTestFleet(t, "first")
		header := f.acceptFile(6, manifest.PriorityNormal)
		header.LossTolerance = uint8(random.IntN(4))
		holders := make([]piece.IndexSet, 1+random.IntN(7))
		for i := range holders {
			holders[i] = piece.NewIndexRange(uint8(random.IntN(8)), 1+random.IntN(6))
			relay := f.addKnownRelay()
			relay.AddPieces(header, holders[i])
			f.runContact(relay, f.station, 0)
		}
		expected := true
		for lostMask := range uint(1) << len(holders) {
			var surviving piece.IndexSet
			for i, indexes := range holders {
				if lostMask>>i&1 == 0 {
					surviving = surviving.Union(indexes)
				}
			}
			expected = expected && (bits.OnesCount(lostMask) > int(header.LossTolerance) || surviving.Len() >= 6)
		}
		if actual := f.station.IsProtected(header); actual != expected {
			t.Fatalf("IsProtected(holders %v, tolerance %d) = %t, expected %t", holders, header.LossTolerance, actual, expected)
		} else if actual {
			protectedCount++
		}
	}
	if protectedCount == 0 || protectedCount == trialCount {
		t.Errorf("%d of %d trials were protected, expected both outcomes", protectedCount, trialCount)
	}
}

func TestProtectionCountsOnlyRelaysThatReachBase(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		header, direct, isolated := f.acceptFile(4, manifest.PriorityNormal), f.addKnownRelay(), f.addRelay()
		for _, relay := range []*testNode{direct, f.addKnownRelay(), isolated} {
			f.runContact(f.station, relay, unlimited)
		}
		if f.station.Describe(header.ID).Protected {
			t.Error("protected although one of three holders has no path to the base")
		}
		f.runContact(isolated, direct, 0)
		if f.runContact(isolated, f.station, 0); !f.station.Describe(header.ID).Protected {
			t.Error("not protected although three holders have a path to the base")
		}
	})
}

func TestPlanningEndsAfterTheClockStepsBackDuringAContact(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay := f.addKnownRelay()
		relay.quotaBytes = 20 * megabyte
		f.acceptFile(10, manifest.PriorityNormal)
		f.runContact(f.station, relay, unlimited)
		f.openLink(f.station, f.base)
		l := f.openLink(f.station, relay)
		f.now -= hour
		f.acceptFile(1, manifest.PriorityNormal) // It is left to the link to the base, which outdates each plan.
		f.now -= hour
		withheld := f.acceptFile(16, manifest.PriorityBulk)
		f.now += hour
		if transfer, isPlanned := l.sending.PlanTransfer(f.now); isPlanned && transfer.Header.ID == withheld.ID {
			t.Errorf("PlanTransfer = %+v, expected no offer of a file that does not fit", transfer)
		}
	})
}
