package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// BenchmarkFailover times from the leader's death to the next ack, in a group with the history of BenchmarkHistory.
func BenchmarkFailover(b *testing.B) {
	fleet := clitest.NewFleet(b)
	requireSuccess(b, writeHistory(fleet.Base.Directory))
	members := []*clitest.Node{fleet.Base, fleet.AddMember(fleet.Base, "second"), fleet.AddMember(fleet.Base, "third")}
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, clitest.NewFixedAddress(b))
		member.Start("--listen", addresses[len(addresses)-1])
	}
	station := fleet.AddNode("station", "station").Configure(func(settings *config.Config) { settings.Peers = addresses }).Start()
	sentCount := 0
	deliverFiles := func(count int) {
		sentCount++
		directory := filepath.Join(b.TempDir(), fmt.Sprint(sentCount))
		for index := range count {
			clitest.WriteRandomFile(b, filepath.Join(directory, fmt.Sprint(index)), 1000)
		}
		station.Send(directory)
		station.Wait(api.ConditionDelivered)
	}
	var durations []time.Duration
	for b.Loop() {
		leader := clitest.WaitForGroup(b, members...)
		deliverFiles(5000) // The next leader finds rows that the version table lacks.
		start := time.Now()
		leader.Kill()
		deliverFiles(1)
		durations = append(durations, time.Since(start))
		leader.Start("--listen", addresses[slices.Index(members, leader)])
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds(), "median-s")
	b.ReportMetric(durations[len(durations)-1].Seconds(), "worst-s")
}
