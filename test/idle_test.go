package test

import (
	"maps"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// The nodes have pending files and a watched directory, and are observed once, from the moment that
// they are ready until their longest timer, of one minute, has fired.
func TestIdleNodesWriteNothingAfterTheirStart(t *testing.T) {
	t.Parallel()
	const idlePeriod = 65 * time.Second
	fleet, watchedDirectory := clitest.NewFleet(t), t.TempDir()
	clitest.WriteRandomFile(t, filepath.Join(watchedDirectory, "watched"), 1000)
	station := fleet.AddNode("station", "station").Configure(func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: watchedDirectory, SettleTime: &config.Duration{Duration: time.Second}}}
	}).Start()
	relay, base := fleet.AddNode("relay", "relay").Start(), fleet.Base.Start()
	clitest.WaitUntil(t, "the watched file is accepted", func() bool { return station.GetStatus().PendingFiles == 1 })
	makeRoundTrip(relay, station, base)
	sendRandomFile(t, station, "carried")
	relay.Visit(station)

	summaries := map[*clitest.Node]map[string]clitest.FileSummary{}
	for _, node := range []*clitest.Node{station, relay, base} {
		node.Stop() // completes the writes that the contacts caused
		summaries[node] = clitest.SummarizeTree(t, node.Start().Directory)
	}
	// Each start discards the station's parity cache, which it may fill once in the first half of the period.
	for _, mayCacheParity := range []bool{true, false} {
		time.Sleep(idlePeriod / 2)
		for node, before := range summaries {
			after := clitest.SummarizeTree(t, node.Directory)
			allPaths := maps.Clone(before)
			maps.Copy(allPaths, after)
			for path := range allPaths {
				if before[path] != after[path] && (!mayCacheParity || filepath.Ext(path) != ".parity") {
					t.Errorf("%s changed %s from %+v to %+v", node.Name, path, before[path], after[path])
				}
			}
			summaries[node] = after
		}
	}
}
