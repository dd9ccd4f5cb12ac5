package relay_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestRelayThatIsStoppedAfterEachContactProtectsFiles(t *testing.T) {
	const quotaBytes = 1 << 30
	f := roletest.NewFleet(t)
	base, station := f.StartNode("base", fleet.RoleBase, quotaBytes), f.StartNode("station", fleet.RoleStation, quotaBytes)
	relay := f.StartNode("relay", fleet.RoleRelay, quotaBytes)
	for _, peer := range []*roletest.Node{station, base} {
		relay.Visit(peer)
		relay.Restart()
	}
	station.Send("file", 1000, api.SendOptions{LossTolerance: new(int)})
	relay.Visit(station)
	if file := station.GetFile("file"); file.State != api.StateProtected {
		t.Errorf("the file is %s, expected it to be protected by a relay that has met the base", file.State)
	}
}
