package test

import (
	"maps"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

// A node that wrote in each second's maintenance would never have a whole period without a change.
func TestIdleNodesWriteNothing(t *testing.T) {
	t.Parallel()
	const idlePeriod = 3 * time.Second
	station, relay, base := startChain(t)
	sendRandomFile(t, station, "delivered")
	makeRoundTrip(relay, station, base)
	sendRandomFile(t, station, "carried")
	relay.Visit(station)
	nodes := []*clitest.Node{station, relay, base}
	for _, node := range nodes {
		node.Stop() // completes the removals and renames that a directory walk could race with
		node.Start()
	}
	summarizeNodes := func() map[string]clitest.FileSummary {
		summaries := map[string]clitest.FileSummary{}
		for _, node := range nodes {
			for path, summary := range clitest.SummarizeTree(t, node.Directory) {
				summaries[node.Name+"/"+path] = summary
			}
		}
		return summaries
	}
	clitest.WaitUntil(t, "no file of any node changes for "+idlePeriod.String(), func() bool {
		before := summarizeNodes()
		time.Sleep(idlePeriod)
		return maps.Equal(summarizeNodes(), before)
	})
}
