package scheduler_test

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// runSkewedContact is [testFleet.runContact] for nodes whose clocks are ahead by leadSeconds.
func (f *testFleet) runSkewedContact(sender, receiver *testNode, leadSeconds map[*testNode]fleet.Time) {
	getTime := func(n *testNode) fleet.Time { return f.now + leadSeconds[n] }
	beginContact := func(n, peer *testNode) *scheduler.Contact {
		n.reportUsage()
		return n.BeginContact(getTime(n), scheduler.Peer{ID: peer.getID(), Role: peer.Config().Role})
	}
	exchangeGossip := func() {
		for _, pair := range [][2]*testNode{{sender, receiver}, {receiver, sender}, {sender, receiver}} {
			pair[0].Publish(getTime(pair[0]))
			urgent, other := pair[0].Ledger().ListMissing(pair[1].Ledger().Summarize())
			for _, record := range append(urgent, other...) {
				pair[1].Ledger().Merge(record)
			}
		}
	}
	l := &testLink{f, sender, receiver, beginContact(sender, receiver), beginContact(receiver, sender), nil}
	exchangeGossip()
	l.sending.UpdatePeer(scheduler.PeerState{Usage: receiver.reportUsage()})
	for transfer, ok := l.sending.PlanTransfer(getTime(sender)); ok; transfer, ok = l.sending.PlanTransfer(getTime(sender)) {
		admitted := l.receiving.Admit(scheduler.Offer{Header: transfer.Header, Indexes: transfer.Indexes, Count: transfer.Count}, nil)
		l.storePieces(transfer.Header, admitted)
		exchangeGossip()
		l.receiving.Release(transfer.Header, admitted)
		l.sending.FinishTransfer(transfer, admitted)
	}
	l.sending.End(getTime(sender), megabyte)
	l.receiving.End(getTime(receiver), megabyte)
}

func TestStationWithAClockAheadDeliversASplitFile(t *testing.T) {
	for name, test := range map[string]struct {
		leadDays   fleet.Time
		stageCount int
	}{
		"10 days, two stages":    {10, 2},
		"72 years, two stages":   {72 * 365, 2},
		"72 years, three stages": {72 * 365, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
				layers := [][]*testNode{{f.station}}
				for range test.stageCount {
					layers = append(layers, []*testNode{f.addSmallRelay(12), f.addSmallRelay(12)})
				}
				layers = append(layers, []*testNode{f.base})
				lead := test.leadDays * 24 * hour
				leadSeconds := map[*testNode]fleet.Time{f.station: lead, layers[1][0]: lead, layers[1][1]: lead}
				runDays := func(dayCount int) {
					for range dayCount {
						for depth, receivers := range layers[1:] {
							for _, sender := range layers[depth] {
								for _, receiver := range receivers {
									f.now += hour / 4
									f.runSkewedContact(sender, receiver, leadSeconds)
								}
							}
						}
						f.now += 24 * hour
					}
				}
				runDays(5)
				header := f.acceptFile(16, manifest.PriorityNormal)
				f.station.RemoveSource(header.ID)
				header.AcceptedAt += lead
				f.station.AddSource(header)
				if runDays(8); !f.isDelivered(header) {
					t.Errorf("the base has the indexes %v after 8 days, expected a delivery", f.base.getIndexes(header))
				}
			})
		})
	}
}
