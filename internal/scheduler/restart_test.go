package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func TestRestartedStationRepeatsNoIssuedIndex(t *testing.T) {
	for name, test := range map[string]struct{ isReported, isKilled bool }{
		"the lost relay has reported its pieces": {isReported: true},
		"the cut precedes the report":            {},
		"the station is killed in the contact":   {isKilled: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, f *testFleet) {
				r, header := newRandomFleet(f, 1, 1, 0), f.acceptFile(16, manifest.PriorityNormal)
				var stored piece.IndexSet
				for range 3 {
					l := f.openLink(f.station, f.addKnownRelay())
					transfer, _ := l.sending.PlanTransfer(f.now)
					l.storePieces(header, transfer.Indexes.TakeLowest(8))
					stored = stored.Union(l.receiver.getIndexes(header))
					if test.isReported {
						l.exchangeGossip()
					}
					if !test.isKilled {
						l.endContact()
					}
					f.station.Ledger().MarkRelay(l.receiver.getID(), custody.RelayLost, f.now, 0)
					r.restartStation(f.station)
				}
				if stored.Len() != 24 {
					t.Errorf("three relays with 8 pieces each have the indexes %v, expected 24", stored)
				}
			})
		})
	}
}

func TestRestartedStationIssuesDataPiecesOfNewFiles(t *testing.T) {
	f := newTestFleet(t, "first")
	f.acceptFile(16, manifest.PriorityNormal)
	f.runContact(f.station, f.addKnownRelay(), 8)
	f.now += hour
	header, relay := f.acceptFile(16, manifest.PriorityNormal), f.addKnownRelay()
	newRandomFleet(f, 1, 1, 0).restartStation(f.station)
	if f.runContact(f.station, relay, unlimited); relay.getIndexes(header) != piece.NewIndexRange(0, 16) {
		t.Errorf("the relay has the indexes %v, expected 0 to 15", relay.getIndexes(header))
	}
}

func TestEmptiedRelayOnAnotherRouteStopsCounting(t *testing.T) {
	f := newTestFleet(t, "first")
	header, truck := f.acceptFile(4, manifest.PriorityNormal), f.addKnownRelay()
	f.runContact(f.station, truck, unlimited)
	truck.Scheduler = scheduler.New(truck.Config(), custody.NewLedger(truck.getID(), 2, nil))
	f.runContact(f.addNode(fleet.RoleStation), truck, 0)
	f.runContact(truck, f.base, 0)

	drone := f.addRelay()
	for _, peer := range []*testNode{f.station, f.base, f.station} {
		f.runContact(drone, peer, 0)
	}
	if holders := f.station.Describe(header.ID).Holders; len(holders) > 0 {
		t.Errorf("holders = %v, expected none", holders)
	}
}
