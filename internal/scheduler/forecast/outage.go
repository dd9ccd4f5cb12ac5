package forecast

import (
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// journal/common-cause-loss.md has the effect of these values.
const (
	// outagesPerDelay is the prior rate of outages, per median delay.
	outagesPerDelay = 0.05
	// outageGrowth is the prior probability that an outage includes one more relay.
	outageGrowth = 0.9
	// maxOutageProbability keeps silence from amounting to a verdict.
	maxOutageProbability = 0.75
)

// Outage is the loss, from one cause, of relays that met a station one after another. Such relays hold
// the copies of the same files. The zero value affects no relay.
type Outage struct {
	// hours is the time of the loss, from now.
	hours  float64
	relays []fleet.NodeID
	// odds is the posterior probability relative to that of no outage.
	odds float64
}

// RemoveWindows removes from a future of relay the windows that o prevents.
func (o Outage) RemoveWindows(relay fleet.NodeID, future *Future) {
	if !slices.Contains(o.relays, relay) {
		return
	}
	for i, window := range future {
		if float64(window.Hours) > o.hours {
			future[i] = NoFuture[i]
		}
	}
}

// SampleOutages returns sampleCount equally likely outages among the relays of a station, given its
// visits and the relays' silence since.
func (m *Model) SampleOutages(visits []custody.Visit, now fleet.Time, sampleCount int) []Outage {
	candidates, totalOdds := m.listOutages(visits, now), 0.0
	for _, candidate := range candidates {
		totalOdds += candidate.odds
	}
	// Systematic sampling; the samples that are left over have no outage.
	oddsPerSample := max(1+totalOdds, totalOdds/maxOutageProbability) / float64(sampleCount)
	random, samples := m.knowledge.Random(), make([]Outage, 0, sampleCount)
	remainingOdds := -random.Float64() * oddsPerSample
	for _, candidate := range candidates {
		for remainingOdds += candidate.odds; remainingOdds > 0; remainingOdds -= oddsPerSample {
			samples = append(samples, candidate)
		}
	}
	samples = samples[:sampleCount]
	random.Shuffle(sampleCount, func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	return samples
}

// listOutages returns, for the time between any two visits, the loss of the last 1, 2, 3... relays, up to
// the first one that has been heard of since.
func (m *Model) listOutages(visits []custody.Visit, now fleet.Time) (outages []Outage) {
	const maxOdds = 1e100
	samplers := map[fleet.NodeID]*sampler{}
	for next := 1; next < len(visits); next++ {
		start, end := visits[next-1].Start, visits[next].Start
		hours := subtractHours(start, now)
		odds := outagesPerDelay * min(subtractHours(end, start)/m.delayHours, 1)
		var relays []fleet.NodeID
		for _, visit := range slices.Backward(visits[:next]) {
			if odds <= 0 || m.knowledge.GetNewsTime(visit.Peer, now) >= end {
				break
			}
			if slices.Contains(relays, visit.Peer) {
				continue
			}
			if samplers[visit.Peer] == nil {
				samplers[visit.Peer] = m.newSampler(visit.Peer, now)
			}
			relays = append(relays, visit.Peer)
			odds = min(odds/samplers[visit.Peer].computeSilenceProbability(hours), maxOdds)
			outages = append(outages, Outage{hours, relays, odds * (1 - outageGrowth)})
			odds *= outageGrowth
		}
	}
	return outages
}

// computeSilenceProbability returns the probability that a relay without an outage, which had no event
// up to sinceHours, has none in the news either.
func (s *sampler) computeSilenceProbability(sinceHours float64) float64 {
	var hazard float64
	for e := range eventCount {
		newsHours := s.newsHours[e]
		hazard += s.root.rates[e] * (s.integrateHazard(s.root, e, s.startHours, newsHours) -
			s.integrateHazard(s.root, e, s.startHours, min(sinceHours, newsHours)))
	}
	return math.Exp(-hazard)
}
