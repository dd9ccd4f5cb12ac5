package relay_test

import (
	"strings"
	"testing"
	"time"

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
	if file := station.GetFile("file"); file.State != fleet.FileProtected {
		t.Errorf("the file is %s, expected it to be protected by a relay that has met the base", file.State)
	}
}

func TestRelayNamesTheFileThatItCannotBeRidOf(t *testing.T) {
	const megabyte = 1_000_000
	f := roletest.NewFleet(t)
	base, station := f.StartNode("base", fleet.RoleBase, megabyte), f.StartNode("station", fleet.RoleStation, 100*megabyte)
	relay := f.StartNode("relay", fleet.RoleRelay, 2*megabyte)
	file := station.Send("file", 3*megabyte/2, api.SendOptions{})
	f.Clock.Advance(30 * 24 * time.Hour) // the station stops waiting for the base's quota
	relay.Visit(station)
	if warning := relay.FindWarning("pieces_stranded"); warning != "" {
		t.Errorf("before it knows the base, the relay warns %q, expected nothing", warning)
	}
	relay.Visit(base, station)
	for _, observer := range []*roletest.Node{relay, base, station} {
		if warning := observer.FindWarning("pieces_stranded"); !strings.Contains(warning, file.ID) {
			t.Errorf("the warning is %q, expected it to name %s", warning, file.ID)
		}
	}
}

func TestRelaysThatEachVisitOnceCarryAFileThatExceedsThem(t *testing.T) {
	const megabyte = 1 << 20
	f := roletest.NewFleet(t)
	base, station := f.StartNode("base", fleet.RoleBase, 100*megabyte), f.StartNode("station", fleet.RoleStation, 100*megabyte)
	station.Send("file", 4*megabyte, api.SendOptions{})
	for _, name := range []string{"a", "b", "c", "d"} {
		f.StartNode(name, fleet.RoleRelay, 3*megabyte).Visit(station, base)
		f.Clock.Advance(72 * time.Hour)
	}
	if file := base.GetFile("file"); file.State != fleet.FileDelivered {
		t.Errorf("the file is %s (%s), expected it to be delivered", file.State, file.Reason)
	}
}
