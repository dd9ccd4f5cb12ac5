// Package bound computes latencies that no routing policy can beat on a scenario.
//
// The bound knows every future contact and fault, ignores quotas and control bytes, and splits
// files at any byte. Each approximation in it is a relaxation, so it is a true lower bound, but
// no schedule need attain it.
package bound

import (
	"math"

	"courier/internal/evaluation/scenario"
)

// tolerance is the relative width at which a bisection stops.
const tolerance = 0.002

// Bound answers queries about one scenario. It is safe for concurrent use.
type Bound struct {
	scenario *scenario.Scenario
	// EarliestSeconds holds, for each file, a time before which it cannot be delivered, or +Inf.
	EarliestSeconds []float64
	// partitions are alternative divisions of the stations into independent flow problems. All
	// stations in one problem share link capacity but may meet each other's deadlines; one problem
	// per station is the reverse. Both overestimate, so the lower flow applies.
	partitions [][]*network
}

// New prepares the bound of s.
func New(s *scenario.Scenario) *Bound { return newBound(s, ComputeEarliestArrivals(s), false) }

func newBound(s *scenario.Scenario, earliestSeconds []float64, hasQuotas bool) *Bound {
	contacts := s.ListUsableContacts()
	b := &Bound{scenario: s, EarliestSeconds: earliestSeconds}
	var stations []int
	for index, node := range s.Nodes {
		if node.Role == scenario.RoleStation {
			stations = append(stations, index)
		}
	}
	b.partitions = [][]*network{{newNetwork(s, contacts, stations, hasQuotas)}}
	if len(stations) > 1 {
		var separate []*network
		for _, station := range stations {
			separate = append(separate, newNetwork(s, contacts, []int{station}, hasQuotas))
		}
		b.partitions = append(b.partitions, separate)
	}
	return b
}

// Measure returns the bound of each latency percentile, and of the files and bytes delivered.
// Percentiles by count are those of the earliest arrivals.
func (b *Bound) Measure() scenario.Result {
	result := scenario.MeasureDeliveries(b.scenario.Files, b.EarliestSeconds)
	result.ByteP50, result.ByteP99 = b.FindByteQuantile(0.5), b.FindByteQuantile(0.99)
	result.DeliveredBytes = b.CountBytesWithin(b.scenario.EndSeconds(), 1)
	return result
}

// CountBytesWithin returns an upper bound of the bytes that can reach the base within
// deadlineSeconds of their offer, with file sizes multiplied by load.
func (b *Bound) CountBytesWithin(deadlineSeconds, load float64) int64 {
	var feasible []scenario.File
	for index, file := range b.scenario.Files {
		if b.EarliestSeconds[index]-file.TimeSeconds <= deadlineSeconds {
			file.SizeBytes = scenario.ScaleBytes(file.SizeBytes, load)
			feasible = append(feasible, file)
		}
	}
	lowestBytes := int64(math.MaxInt64)
	for _, networks := range b.partitions {
		var flowBytes int64
		for _, n := range networks {
			flowBytes += n.computeFlow(feasible, deadlineSeconds)
		}
		lowestBytes = min(lowestBytes, flowBytes)
	}
	return lowestBytes
}

// canDeliver reports whether fraction of the bytes at load can meet deadlineSeconds.
func (b *Bound) canDeliver(fraction, deadlineSeconds, load float64) bool {
	var offeredBytes int64
	for _, file := range b.scenario.Files {
		offeredBytes += scenario.ScaleBytes(file.SizeBytes, load)
	}
	return float64(b.CountBytesWithin(deadlineSeconds, load)) >= fraction*float64(offeredBytes)
}

// FindByteQuantile returns a lower bound of the latency within which fraction of the bytes are delivered.
func (b *Bound) FindByteQuantile(fraction float64) scenario.Latency {
	earliest := scenario.NewDistribution(b.scenario.Files, b.EarliestSeconds, nil).ByteQuantile(fraction)
	low, endSeconds := float64(earliest), b.scenario.EndSeconds()
	if earliest.IsInfinite() || b.canDeliver(fraction, low, 1) {
		return earliest
	}
	high := max(2*low, 1)
	for !b.canDeliver(fraction, high, 1) {
		if high >= endSeconds {
			return scenario.Latency(math.Inf(1))
		}
		low, high = high, 2*high
	}
	low = bisect(low, high, tolerance, func(deadlineSeconds float64) bool { return !b.canDeliver(fraction, deadlineSeconds, 1) })
	return scenario.Latency(low)
}

// FindSustainedLoad returns the bound of the sustained load at deadlineSeconds.
func (b *Bound) FindSustainedLoad(deadlineSeconds float64) float64 {
	return SearchLoad(b.scenario, tolerance, func(load float64) bool { return b.canDeliver(0.99, deadlineSeconds, load) })
}
