package station_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

func TestContactThatBringsAResendRequestTakesTheFile(t *testing.T) {
	t.Parallel()
	testFleet := roletest.NewFleet(t)
	base := testFleet.StartNode("base", fleet.RoleBase, 100<<20)
	station := testFleet.StartNode("station", fleet.RoleStation, 100<<20)
	relay := testFleet.StartNode("relay", fleet.RoleRelay, 100<<20)
	file := station.Send("data", 1<<20, api.SendOptions{})
	relay.Visit(station, base, station)
	id, err := manifest.ParseFileID(file.ID)
	if err != nil {
		t.Fatal(err)
	}
	base.GetCore().Node.WithState(func(s *node.State) {
		s.Ledger.ChangeRequests(func(all *custody.Request) { all.Resend = custody.NewIDSet(id) })
	})
	relay.Visit(base, station)
	if count := relay.Monitor.GetStatus().PendingFiles; count != 1 {
		t.Errorf("the relay left with %d files, expected the requested one", count)
	}
}
