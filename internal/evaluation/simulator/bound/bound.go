// Package bound computes latencies that no routing policy can beat on a scenario.
//
// The bound knows every future contact and fault, ignores quotas and control bytes, and splits
// files at any byte. Each approximation in it is a relaxation, so it is a true lower bound, but
// no schedule need attain it.
package bound

import (
	"math"
	"slices"
	"sync"

	"courier/internal/evaluation/scenario"
)

// tolerance is the relative width at which a bisection stops.
const tolerance = 0.002

// maxStationContacts is the number of stations times that of contacts up to which each station's own flow problem
// has the whole fleet. It takes about 400 bytes for each.
const maxStationContacts = 1 << 21

// Bound answers queries about one scenario. It is safe for concurrent use.
type Bound struct {
	scenario *scenario.Scenario
	// EarliestSeconds holds, for each file, a time before which it cannot be delivered, or +Inf.
	EarliestSeconds []float64
	// partitions are alternative divisions of the stations into independent flow problems. All
	// stations in one problem share link capacity but may meet each other's deadlines; one problem
	// per station is the reverse. Both overestimate, so the lower flow applies.
	partitions [][]*network
	// offers has the files of each node, in the order of the scenario.
	offers [][]offer
}

// offer is the part of a file that a flow problem needs.
type offer struct {
	seconds, earliestSeconds float64
	sizeBytes                int64
}

// New prepares the bound of s.
func New(s *scenario.Scenario) *Bound { return newBound(s, ComputeEarliestArrivals(s), false) }

func newBound(s *scenario.Scenario, earliestSeconds []float64, hasQuotas bool) *Bound {
	contacts := s.ListUsableContacts()
	b := &Bound{scenario: s, EarliestSeconds: earliestSeconds, offers: make([][]offer, len(s.Nodes))}
	for index := range s.Files {
		file := &s.Files[index]
		b.offers[file.Station] = append(b.offers[file.Station], offer{file.TimeSeconds, earliestSeconds[index], file.SizeBytes})
	}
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
			ownContacts := contacts
			if len(stations)*len(contacts) > maxStationContacts {
				ownContacts = mergeDistantNodes(s, contacts, station)
			}
			separate = append(separate, newNetwork(s, ownContacts, []int{station}, hasQuotas))
		}
		b.partitions = append(b.partitions, separate)
	}
	return b
}

// mergeDistantNodes returns contacts in which the base stands for every node that never meets station. That
// only brings bytes to the base sooner.
func mergeDistantNodes(s *scenario.Scenario, contacts []scenario.Contact, station int) (merged []scenario.Contact) {
	base := s.BaseIndex()
	mapped := slices.Repeat([]int{base}, len(s.Nodes))
	for _, c := range contacts {
		if c.NodeA == station || c.NodeB == station {
			mapped[c.NodeA], mapped[c.NodeB] = c.NodeA, c.NodeB
		}
	}
	for _, c := range contacts {
		if c.NodeA, c.NodeB = mapped[c.NodeA], mapped[c.NodeB]; c.NodeA != c.NodeB {
			merged = append(merged, c)
		}
	}
	return merged
}

// Measure returns the bound of each latency percentile, and of the files and bytes delivered.
// Percentiles by count are those of the earliest arrivals.
func (b *Bound) Measure() scenario.Result {
	result := scenario.MeasureDeliveries(b.scenario.Files, b.EarliestSeconds)
	var group sync.WaitGroup
	earliestP50, earliestP99 := result.ByteP50, result.ByteP99
	group.Go(func() { result.ByteP50 = b.searchDeadline(0.5, earliestP50) })
	group.Go(func() { result.ByteP99 = b.searchDeadline(0.99, earliestP99) })
	result.DeliveredBytes = b.CountBytesWithin(b.scenario.EndSeconds(), 1)
	group.Wait()
	return result
}

// CountBytesWithin returns an upper bound of the bytes that can reach the base within
// deadlineSeconds of their offer, with file sizes multiplied by load.
func (b *Bound) CountBytesWithin(deadlineSeconds, load float64) int64 {
	lowestBytes := int64(math.MaxInt64)
	for _, networks := range b.partitions {
		var flowBytes int64
		for _, n := range networks {
			flowBytes += n.computeFlow(b.offers, deadlineSeconds, load)
		}
		lowestBytes = min(lowestBytes, flowBytes)
	}
	return lowestBytes
}

// canDeliver reports whether fraction of the bytes at load can meet deadlineSeconds.
func (b *Bound) canDeliver(fraction, deadlineSeconds, load float64) bool {
	var offeredBytes int64
	for _, offers := range b.offers {
		for _, o := range offers {
			offeredBytes += scenario.ScaleBytes(o.sizeBytes, load)
		}
	}
	return float64(b.CountBytesWithin(deadlineSeconds, load)) >= fraction*float64(offeredBytes)
}

// FindByteQuantile returns a lower bound of the latency within which fraction of the bytes are delivered.
func (b *Bound) FindByteQuantile(fraction float64) scenario.Latency {
	return b.searchDeadline(fraction, scenario.NewDistribution(b.scenario.Files, b.EarliestSeconds, nil).ByteQuantile(fraction))
}

// searchDeadline starts from earliest, the same quantile of the earliest arrivals.
func (b *Bound) searchDeadline(fraction float64, earliest scenario.Latency) scenario.Latency {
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
