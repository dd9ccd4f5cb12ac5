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

// enlargeFleet tells n of a node that serves 100 other stations, and that is on no route.
func enlargeFleet(n *testNode) {
	other, profile := custody.NewLedger(5000, 1, nil), &custody.Profile{Role: fleet.RoleStation}
	for station := range fleet.NodeID(100) {
		profile.Stations = append(profile.Stations, 1000+station)
	}
	other.Publish(profile)
	for record := range other.Records() {
		n.Ledger().Merge(record)
	}
}

func (n *testNode) servesStation(station *testNode) bool {
	return slices.Contains(n.Ledger().GetProfile(n.getID()).Stations, station.getID())
}

func TestRelayServesAStationThatItOnlyCarriesUnlessTheFleetIsLargeAndItsDiskAmple(t *testing.T) {
	for name, test := range map[string]struct {
		isLarge    bool
		quotaBytes int64
		isExpected bool
	}{
		"small fleet": {false, 100 * megabyte, true},
		"large fleet": {true, 100 * megabyte, false},
		"half full":   {true, 2 * megabyte, true},
	} {
		f := newTestFleet(t, "utility")
		relay := f.addRelay()
		if relay.quotaBytes = test.quotaBytes; test.isLarge {
			enlargeFleet(relay)
		}
		relay.AddPieces(f.acceptFile(1, manifest.PriorityNormal), piece.NewIndexSet(0))
		relay.reportUsage()
		if relay.Publish(f.now); relay.servesStation(f.station) != test.isExpected {
			t.Errorf("%s: the relay serves the station: %t, expected %t", name, !test.isExpected, test.isExpected)
		}
	}
}

func TestNoPartOfALargeFleetStopsProgressing(t *testing.T) {
	const stationCount, stageCount = 2, 2
	for seed := *firstSeed; seed < *firstSeed+*fleetCount; seed++ {
		policyName := progressPolicyNames[seed%uint64(len(progressPolicyNames))]
		r := newRandomFleet(newTestFleet(t, policyName), seed, stationCount, stageCount)
		enlargeFleet(r.base)
		for range 2 * (stageCount + 1) {
			r.runRound()
		}
		if !r.station.Ledger().IsLargeFleet() {
			t.Fatalf("seed %d: the station has not heard of the large fleet", seed)
		}
		if r.runFaults(); len(r.listStuckFiles()) > 0 {
			t.Errorf("seed %d, policy %s: files are stuck%s", seed, policyName, r.describeState())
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
