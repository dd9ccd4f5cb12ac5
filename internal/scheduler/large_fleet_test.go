package scheduler_test

import (
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// enlargeFleet tells n of a relay that serves 100 other stations.
func enlargeFleet(n *testNode) {
	relay, profile := custody.NewLedger(5000, 1, nil), &custody.Profile{Role: fleet.RoleRelay}
	for station := range fleet.NodeID(100) {
		profile.Stations = append(profile.Stations, 1000+station)
	}
	relay.Publish(profile)
	for record := range relay.Records() {
		n.Ledger().Merge(record)
	}
}

func (n *testNode) servesStation(station *testNode) bool {
	return slices.Contains(n.Ledger().GetProfile(n.getID()).Stations, station.getID())
}

func TestRelayServesAStationThatItOnlyCarriesUnlessTheFleetIsLarge(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		f := newTestFleet(t, "utility")
		relay := f.addRelay()
		if isLarge {
			enlargeFleet(relay)
		}
		relay.AddPieces(f.acceptFile(1, manifest.PriorityNormal), piece.NewIndexSet(0))
		if relay.Publish(f.now); relay.servesStation(f.station) == isLarge {
			t.Errorf("large fleet %t: the relay serves the station: %t, expected %t", isLarge, isLarge, !isLarge)
		}
	}
}

func TestGatewayOfALargeFleetStopsServingAStationWithoutCallers(t *testing.T) {
	f := newTestFleet(t, "utility")
	gateway := f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
	enlargeFleet(gateway)
	stations, vehicles := []*testNode{f.station, f.addNode(fleet.RoleStation)}, []*testNode{f.addRelay(), f.addRelay()}
	for index, vehicle := range vehicles {
		f.runContact(stations[index], vehicle, unlimited)
		f.runContact(vehicle, gateway, unlimited)
	}
	for day := 1; day <= 15; day++ {
		f.now += 24 * hour
		f.runContact(vehicles[0], gateway, unlimited)
		if !gateway.servesStation(stations[0]) || gateway.servesStation(stations[1]) != (day <= 14) {
			t.Fatalf("on day %d the gateway serves %v, expected the station of its caller, and the other for 14 days", day, gateway.Ledger().GetProfile(gateway.getID()).Stations)
		}
	}
}
