package role_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestNewStoreLearnsOfLostFilesFromARelayThatHasHeardOfIt(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	base, station := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
	truck, drone := nodes.StartNode("truck", fleet.RoleRelay, 1e6), nodes.StartNode("drone", fleet.RoleRelay, 1e6)
	station.MarkRelay(truck, custody.RelayRetired) // It carries only gossip.
	drone.Visit(base, station)
	station.Send("event", 1000, api.SendOptions{})
	truck.Visit(station, base)
	station.ReplaceStationStore()
	drone.Visit(station, base)
	truck.Visit(base)
	truck.Restart()
	truck.Visit(station, base)
	if files := station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}); len(files) != 1 {
		t.Errorf("the station's lost files are %+v, expected one", files)
	}
}

// loseCataloguedFile replaces the store of a station with the file "event", of which the base has only the name.
func loseCataloguedFile(nodes *roletest.Fleet) (base, station, truck *roletest.Node) {
	base, station = nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
	truck = nodes.StartNode("truck", fleet.RoleRelay, 1e6)
	station.MarkRelay(truck, custody.RelayRetired) // It carries only gossip.
	station.Send("event", 1000, api.SendOptions{})
	truck.Visit(station, base)
	station.ReplaceStationStore()
	return base, station, truck
}

func TestNewStoreLearnsOfLostFilesFromTheBase(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	base, station, _ := loseCataloguedFile(nodes)
	nodes.StartNode("drone", fleet.RoleRelay, 1e6).Visit(station, base, station)
	if files := station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}); len(files) != 1 {
		t.Errorf("the station's lost files are %+v, expected one", files)
	}
}

func TestBaseNamesTheExpiredFilesOfALostStore(t *testing.T) {
	t.Parallel()
	base, station, truck := loseCataloguedFile(roletest.NewFleet(t))
	truck.Visit(station, base)
	for _, file := range station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}) {
		if _, err := station.ExpireFiles(t.Context(), []string{file.ID}); err != nil {
			t.Fatal(err)
		}
	}
	truck.Visit(station, base)
	for restartCount := range 2 {
		if files := base.QueryFiles(api.FileQuery{State: fleet.FileExpired}); len(files) != 1 || files[0].Path != "event" {
			t.Errorf("the base's expired files after %d restarts are %+v, expected only \"event\"", restartCount, files)
		}
		base.Restart()
	}
}
