package simulator

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// meeting is the start of a link.
type meeting struct {
	seconds float64
	nodes   [2]int32
}

// measureRoundTrips follows the news of each station to the base and back, by the fastest contacts. It returns the bytes of
// the files that are still undelivered when that news returns, and so have waited for as long as an ack takes.
func (sim *simulation) measureRoundTrips() (waitingBytes int64) {
	var meetings []meeting
	for _, n := range sim.nodes {
		meetings = append(meetings, n.meetings...)
	}
	slices.SortStableFunc(meetings, func(a, b meeting) int { return cmp.Compare(a.seconds, b.seconds) })
	indexesByStation := make([][]int32, len(sim.nodes))
	for index := range sim.scenario.Files {
		station := sim.scenario.Files[index].Station
		indexesByStation[station] = append(indexesByStation[station], int32(index))
	}
	// outboundSeconds has, for each node, the latest time at the station that it has heard of. inboundSeconds
	// has the latest that it has heard of by way of the base.
	outboundSeconds, inboundSeconds := make([]float64, len(sim.nodes)), make([]float64, len(sim.nodes))
	for station, indexes := range indexesByStation {
		clear(outboundSeconds)
		clear(inboundSeconds)
		for i := 0; i < len(meetings) && len(indexes) > 0; i++ {
			a, b, seconds := meetings[i].nodes[0], meetings[i].nodes[1], meetings[i].seconds
			outboundSeconds[station] = seconds
			outbound, inbound := max(outboundSeconds[a], outboundSeconds[b]), max(inboundSeconds[a], inboundSeconds[b])
			if sim.nodes[a].role == fleet.RoleBase || sim.nodes[b].role == fleet.RoleBase {
				inbound = outbound
			}
			outboundSeconds[a], outboundSeconds[b], inboundSeconds[a], inboundSeconds[b] = outbound, outbound, inbound, inbound
			for ; len(indexes) > 0 && sim.scenario.Files[indexes[0]].TimeSeconds < inboundSeconds[station]; indexes = indexes[1:] {
				if sim.outcomes[indexes[0]].deliverySeconds > seconds {
					waitingBytes += sim.scenario.Files[indexes[0]].SizeBytes
				}
			}
		}
	}
	return waitingBytes
}
