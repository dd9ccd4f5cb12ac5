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
