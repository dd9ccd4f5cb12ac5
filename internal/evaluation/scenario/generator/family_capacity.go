package generator

import (
	"math"
	"slices"

	"courier/internal/evaluation/maxflow"
	"courier/internal/evaluation/scenario"
)

const maxRateFactor = 4

// calibrateRates multiplies the link rates of s so that the workload takes utilization of the capacity
// of its tightest set of stations. It returns false if no plausible rates do that.
func (family Family) calibrateRates(s *scenario.Scenario, stationShares []float64, utilization float64) bool {
	roundTripSeconds := 0.0
	for station := range stationShares {
		roundTripSeconds = max(roundTripSeconds, computeFloodingDelay(s, station, s.BaseIndex())+computeFloodingDelay(s, s.BaseIndex(), station))
	}
	if roundTripSeconds > family.maxRoundTripDays*scenario.Day {
		return false
	}
	// At this factor only the links bind, so the capacity is proportional to it.
	const probeFactor = 0.01
	factor := probeFactor * estimateUtilization(s, stationShares, probeFactor, roundTripSeconds) / utilization
	if factor < family.minRateFactor || factor > maxRateFactor || estimateUtilization(s, stationShares, factor, roundTripSeconds) > 1.01*utilization {
		return false
	}
	for i := range s.Contacts {
		s.Contacts[i].MbitPerSecond = roundRate(s.Contacts[i].MbitPerSecond * factor)
	}
	return true
}

// computeFloodingDelay returns the median age of the newest information from source at the contacts of destination.
func computeFloodingDelay(s *scenario.Scenario, source, destination int) float64 {
	newestSeconds, ages := slices.Repeat([]float64{math.Inf(-1)}, len(s.Nodes)), []float64{math.Inf(1)}
	for _, c := range s.Contacts {
		newestSeconds[source] = c.StartSeconds
		newest := max(newestSeconds[c.NodeA], newestSeconds[c.NodeB])
		newestSeconds[c.NodeA], newestSeconds[c.NodeB] = newest, newest
		if c.NodeA == destination || c.NodeB == destination {
			ages = append(ages, c.StartSeconds-newest)
		}
	}
	slices.Sort(ages)
	return ages[len(ages)/2]
}

// estimateUtilization returns the highest ratio, over all sets of stations, of their workload to their
// maximum flow to the base. The flow ignores the order of contacts.
func estimateUtilization(s *scenario.Scenario, stationShares []float64, rateFactor, roundTripSeconds float64) (utilization float64) {
	edges := listStaticEdges(s, rateFactor, roundTripSeconds)
	for set := 1; set < 1<<len(stationShares); set++ {
		supplyBytes, offeredBytes := make([]int64, getInputVertex(len(s.Nodes))), 0.0
		for station, share := range stationShares {
			if set>>station&1 == 1 {
				supplyBytes[getOutputVertex(station)] = scenario.MaxBytes
				offeredBytes += share * familyBytesPerDay * familyOfferedDays
			}
		}
		utilization = max(utilization, offeredBytes/float64(maxflow.Compute(supplyBytes, edges)))
	}
	return utilization
}

func getInputVertex(node int) int32  { return int32(maxflow.Sink + 1 + 2*node) }
func getOutputVertex(node int) int32 { return getInputVertex(node) + 1 }

// listStaticEdges sums the contacts of the offer period. A relay fills its quota once per stay at the
// base, or once per round trip of an ack if that is more often.
func listStaticEdges(s *scenario.Scenario, rateFactor, roundTripSeconds float64) []maxflow.Edge {
	const offeredSeconds = familyOfferedDays * scenario.Day
	base, linkBytes := s.BaseIndex(), map[[2]int]int64{}
	stayCounts, isAtBase := make([]float64, len(s.Nodes)), make([]bool, len(s.Nodes))
	for _, c := range s.Contacts {
		if c.StartSeconds >= offeredSeconds {
			break
		}
		linkBytes[c.Pair()] += int64((c.EndSeconds - c.StartSeconds) * c.BytesPerSecond() * rateFactor)
		if c.NodeA == base && !isAtBase[c.NodeB] {
			stayCounts[c.NodeB]++
		}
		isAtBase[c.NodeB] = c.NodeA == base
	}
	edges := []maxflow.Edge{{From: getInputVertex(base), To: maxflow.Sink, ForwardBytes: scenario.MaxBytes}}
	for pair, byteCount := range linkBytes {
		for i, sender := range pair {
			edges = append(edges, maxflow.Edge{From: getOutputVertex(sender), To: getInputVertex(pair[1-i]), ForwardBytes: byteCount})
		}
	}
	for index, node := range s.Nodes {
		if node.Role == scenario.RoleRelay {
			fillCount := max(stayCounts[index], offeredSeconds/(roundTripSeconds+scenario.Day))
			edges = append(edges, maxflow.Edge{From: getInputVertex(index), To: getOutputVertex(index), ForwardBytes: int64(fillCount * float64(node.DiskBytes))})
		}
	}
	return edges
}
