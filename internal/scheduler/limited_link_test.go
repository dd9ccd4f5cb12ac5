package scheduler_test

import (
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// openLimitedLink connects the station to the base. Each has its own limit, or none.
func (f *testFleet) openLimitedLink(senderLimit, receiverLimit *scheduler.LinkLimit) *testLink {
	beginContact := func(n, peer *testNode, limit *scheduler.LinkLimit) *scheduler.Contact {
		n.reportUsage()
		return n.BeginContact(f.now, scheduler.Peer{ID: peer.getID(), Role: peer.Config().Role, Limit: limit})
	}
	l := &testLink{
		testFleet: f, sender: f.station, receiver: f.base, observeTransfer: func(scheduler.Transfer, int) {},
		sending: beginContact(f.station, f.base, senderLimit), receiving: beginContact(f.base, f.station, receiverLimit),
	}
	l.exchangeGossip()
	l.sending.UpdatePeer(scheduler.PeerState{Usage: f.base.reportUsage()})
	return l
}

func TestLimitedLinkCarriesOnlyPermittedFilesInOrderOfPriority(t *testing.T) {
	for minPriority, expected := range map[scheduler.MinPriority][]uint32{
		scheduler.MinPriorityBulk: {2, 1, 0}, scheduler.MinPriorityNormal: {2, 1}, scheduler.MinPriorityUrgent: {2}, scheduler.MinPriorityNone: nil,
	} {
		limit := &scheduler.LinkLimit{MinPriority: minPriority}
		for _, senderLimit := range []*scheduler.LinkLimit{limit, {}} {
			f := newTestFleet(t, "utility")
			for _, priority := range []manifest.Priority{manifest.PriorityBulk, manifest.PriorityNormal, manifest.PriorityUrgent} {
				f.acceptFile(2, priority)
			}
			var sequences []uint32
			for _, header := range f.openLimitedLink(senderLimit, limit).transferPieces(unlimited) {
				sequences = append(sequences, header.ID.Sequence)
			}
			if !slices.Equal(sequences, expected) {
				t.Errorf("min_priority %s at the base and %s at the station: sent %v, expected %v", minPriority, senderLimit.MinPriority, sequences, expected)
			}
		}
	}
}

func TestLimitedLinkCarriesAnExpeditedFileUnlessItExceedsTheBudget(t *testing.T) {
	f := newTestFleet(t, "utility")
	large, small := f.acceptFile(16, manifest.PriorityBulk), f.acceptFile(2, manifest.PriorityBulk)
	limit := &scheduler.LinkLimit{
		MinPriority: scheduler.MinPriorityUrgent,
		CanAfford:   func(_ manifest.Header, _ piece.IndexSet, count int) bool { return count <= 10 },
	}
	l := f.openLimitedLink(limit, limit)
	if sent := l.transferPieces(unlimited); len(sent) > 0 {
		t.Fatalf("sent %v before the request, expected nothing", sent)
	}
	f.base.Ledger().Publish(&custody.Request{Station: f.station.getID(), Expedite: custody.NewIDSet(large.ID, small.ID)})
	l.exchangeGossip()
	if sent := l.transferPieces(unlimited); !slices.Equal(sent, []manifest.Header{small}) {
		t.Errorf("sent %v, expected only the small file", sent)
	}
}

func TestLimitedLinkIsNoRouteForOtherFiles(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
		relay, limit := f.addKnownRelay(), &scheduler.LinkLimit{MinPriority: scheduler.MinPriorityUrgent}
		l := f.openLimitedLink(limit, limit)
		header := f.acceptFile(4, manifest.PriorityNormal)
		f.runContact(f.station, relay, unlimited)
		if count := relay.getIndexes(header).Len(); count != 4 {
			t.Errorf("the relay has %d pieces while the link is open, expected 4", count)
		}
		l.sending.End(f.now, 10_000)
		if visits := f.station.Visits(); len(visits) != 1 || visits[0].Peer != relay.getID() {
			t.Errorf("visits = %+v, expected only the relay's", visits)
		}
	})
}
