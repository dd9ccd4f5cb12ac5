package main

import (
	"fmt"
	"math"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
)

const (
	baseName      = "base"
	stationCount  = 10
	meanFileBytes = 40e6
	quotaBytes    = 1e12

	// A short round trip keeps the data in flight, and so the disk space of the run, small.
	roundTripSeconds  = 40.0
	contactSeconds    = 9.0
	linkMbitPerSecond = 1000
	drainSeconds      = 10 * scenario.Minute
)

// buildScenario gives each station one relay. Half of the relays are at the base while the others
// are at their stations.
func buildScenario(bytesPerSecond, offeredSeconds float64) *scenario.Scenario {
	s := &scenario.Scenario{}
	addNode := func(name string, role scenario.Role) int {
		s.Nodes = append(s.Nodes, scenario.Node{Name: name, Role: role, DiskBytes: quotaBytes})
		return len(s.Nodes) - 1
	}
	stationBytes := bytesPerSecond * offeredSeconds / stationCount
	workload := generator.Workload{
		FileCount: int(math.Ceil(stationBytes / meanFileBytes)), TotalBytes: int64(stationBytes), EndSeconds: offeredSeconds,
	}
	base := addNode(baseName, scenario.RoleBase)
	for index := range stationCount {
		station := addNode(fmt.Sprint("station-", index), scenario.RoleStation)
		relay := addNode(fmt.Sprint("relay-", index), scenario.RoleRelay)
		s.Files = append(s.Files, workload.GenerateFiles(station, 1)...)
		stops := [2]int{station, base}
		for leg := range int(2 * (offeredSeconds + drainSeconds) / roundTripSeconds) {
			startSeconds := float64(leg) * roundTripSeconds / 2
			s.Contacts = append(s.Contacts, scenario.Contact{
				StartSeconds: startSeconds, EndSeconds: startSeconds + contactSeconds, NodeA: relay, NodeB: stops[(index+leg)%2],
				MbitPerSecond: linkMbitPerSecond, RTTMilliseconds: scenario.DefaultRTTMilliseconds,
			})
		}
	}
	s.Sort()
	return s
}
