package test

import (
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/scenario"
	"courier/internal/monitor/legs"
)

func TestBaseReportsAndExportsContactsThatItDidNotSee(t *testing.T) {
	t.Parallel()
	const sizeBytes = 300_000
	fleet := clitest.NewFleet(t)
	fleet.Base.Start()
	station, relay := fleet.AddNode("Ice_Camp.2", "station").Start(), fleet.AddNode("d1", "relay", "--kind", "drone", "--quota", "50MB").Start()
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "data"), sizeBytes))
	relay.Visit(station)
	relay.Visit(fleet.Base)
	fleet.Base.Stop()
	fleet.Base.Start()

	usedBytes := map[string]int64{}
	for _, leg := range clitest.DecodeLines[legs.Leg](t, fleet.Base.MustRun("legs", "--by", "kind", "--json")) {
		usedBytes[leg.From+" to "+leg.To] += leg.UsedBytes
	}
	for _, name := range []string{"Ice_Camp.2 to drone", "drone to " + fleet.Base.Name} {
		if usedBytes[name] < sizeBytes || usedBytes[name] > 1.2*sizeBytes {
			t.Errorf("the legs carried %v, expected a little over %d bytes from %s", usedBytes, sizeBytes, name)
		}
	}

	directory := t.TempDir()
	clitest.MustRun(t, "scenario", "export", "-d", fleet.Base.Directory, directory)
	s, err := scenario.Load(directory)
	requireSuccess(t, err)
	expectedRelay := scenario.Node{Name: "d1", Role: scenario.RoleRelay, Kind: "drone", DiskBytes: 50e6}
	if len(s.Nodes) != 3 || s.Nodes[1].Name != "ice-camp-2" || s.Nodes[2] != expectedRelay || len(s.Contacts) != 2 {
		t.Errorf("the exported scenario is %+v, expected ice-camp-2, %+v and 2 contacts", s, expectedRelay)
	}
	if result := relay.Run("legs"); result.ExitCode != 1 {
		t.Errorf("legs at a relay returned %+v, expected exit code 1", result)
	}
}
