package contact_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"courier/internal/contact"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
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

func TestNewsOfTheBaseFromAnotherStationEndsNoCatchUp(t *testing.T) {
	nodes := roletest.NewFleet(t)
	base := nodes.StartNode("base", fleet.RoleBase, 1e9)
	station, otherStation := nodes.StartNode("station", fleet.RoleStation, 1e9), nodes.StartNode("other", fleet.RoleStation, 1e9)
	truck, drone := nodes.StartNode("truck", fleet.RoleRelay, 1e9), nodes.StartNode("drone", fleet.RoleRelay, 1e9)
	sled := nodes.StartNode("sled", fleet.RoleRelay, 1e9)
	truck.Visit(station, base)
	drone.Visit(otherStation, base)
	station.ReplaceStationStore()
	drone.Visit(station, otherStation)
	nodes.Clock.Advance(time.Hour)
	sled.Visit(otherStation, base, otherStation)
	drone.Visit(otherStation, station)
	if !station.GetCore().Node.IsCatchingUp() {
		t.Fatal("IsCatchingUp() = false although no relay of the station has met the base, expected true")
	}
	drone.Visit(base)
	station.Restart()
	drone.Visit(station)
	if station.GetCore().Node.IsCatchingUp() {
		t.Error("IsCatchingUp() = true after the relay's round trip to the base and a restart, expected false")
	}
}

type unencryptedConn struct{ net.Conn }

func (c unencryptedConn) ReadRaw(buffer []byte) (int, error) { return c.Read(buffer) }
func (c unencryptedConn) WriteRaw(data []byte) (int, error)  { return c.Write(data) }

// cutContactAfterRecords ends a contact before it is done, once each side has the other's hints about the station.
func cutContactAfterRecords(t *testing.T, station, relay *node.Node) {
	t.Helper()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := contact.Options{Timeout: time.Minute, IsPreparingFiles: func() bool { return true }}
	stationConn, relayConn := net.Pipe()
	group.Go(func() {
		_ = contact.New(station, &relay.Identity.Certificate, unencryptedConn{stationConn}, options).Run(ctx)
	})
	group.Go(func() {
		_ = contact.New(relay, &station.Identity.Certificate, unencryptedConn{relayConn}, options).Run(ctx)
	})
	roletest.WaitUntil(t, "the records have arrived", func() (isMet bool) {
		station.WithState(func(s *node.State) { isMet = len(s.InformedPeers) > 0 })
		relay.WithState(func(s *node.State) {
			isMet = isMet && s.Ledger.GetHint(station.Identity.ID, custody.KindRestoredRuns, custody.Chunk{}) != nil
		})
		return isMet
	})
}

func TestCatchUpResumesAfterACutContactWithTheSameRunOfARelay(t *testing.T) {
	for _, isRelayRestarted := range []bool{false, true} {
		nodes := roletest.NewFleet(t)
		station, relay := nodes.StartNode("station", fleet.RoleStation, 1e9), nodes.StartNode("relay", fleet.RoleRelay, 1e9)
		relay.Visit(station)
		station.ReplaceStationStore()
		cutContactAfterRecords(t, station.GetCore().Node, relay.GetCore().Node)
		if isRelayRestarted {
			relay.Restart()
		}
		relay.Visit(station)
		if actual := station.GetCore().Node.IsCatchingUp(); actual != isRelayRestarted {
			t.Errorf("IsCatchingUp() = %t with isRelayRestarted = %t, expected equal values", actual, isRelayRestarted)
		}
	}
}
