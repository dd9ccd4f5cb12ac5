package contact_test

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestRelayThatKnowsOnlyTheNewStoreEndsNoCatchUp(t *testing.T) {
	nodes := roletest.NewFleet(t)
	station := nodes.StartNode("station", fleet.RoleStation, 1e9)
	informed, empty := nodes.StartNode("informed", fleet.RoleRelay, 1e9), nodes.StartNode("empty", fleet.RoleRelay, 1e9)
	informed.Visit(station)
	station.ReplaceStationStore()
	empty.Visit(station, station)
	if !station.GetCore().Node.IsCatchingUp() {
		t.Fatal("IsCatchingUp() = false after two visits of an empty relay, expected true")
	}
	informed.Visit(station)
	if station.GetCore().Node.IsCatchingUp() {
		t.Error("IsCatchingUp() = true after the visit of a relay that knew the lost store, expected false")
	}
}

func TestRelayOfAnotherStationEndsCatchUpOnlyAfterARoundTrip(t *testing.T) {
	nodes := roletest.NewFleet(t)
	base := nodes.StartNode("base", fleet.RoleBase, 1e9)
	station, otherStation := nodes.StartNode("station", fleet.RoleStation, 1e9), nodes.StartNode("other", fleet.RoleStation, 1e9)
	truck, drone := nodes.StartNode("truck", fleet.RoleRelay, 1e9), nodes.StartNode("drone", fleet.RoleRelay, 1e9)
	truck.Visit(station, base)
	drone.Visit(otherStation, base)
	station.ReplaceStationStore()
	for visitCount := 1; visitCount <= 2; visitCount++ {
		drone.Visit(station)
		if !station.GetCore().Node.IsCatchingUp() {
			t.Fatalf("IsCatchingUp() = false after %d visits of another station's relay, expected true", visitCount)
		}
	}
	drone.Visit(base, station)
	if station.GetCore().Node.IsCatchingUp() {
		t.Error("IsCatchingUp() = true after the relay's round trip to the base, expected false")
	}
}
