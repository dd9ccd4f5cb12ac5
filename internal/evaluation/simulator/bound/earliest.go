package bound

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

// ComputeEarliestArrivals returns, for each file of s, the earliest time at which one byte of it
// can reach the base over links of unlimited rate, or +Inf.
//
// It sweeps time backwards. Nodes that are connected at an instant share the earliest arrival of
// any of them, which is that instant if one is the base.
func ComputeEarliestArrivals(s *scenario.Scenario) []float64 {
	return computeArrivals(s, func(file *scenario.File) float64 { return file.TimeSeconds })
}

// computeArrivals is [ComputeEarliestArrivals] for a byte that leaves its station at the result of getStartSeconds.
func computeArrivals(s *scenario.Scenario, getStartSeconds func(*scenario.File) float64) []float64 {
	// At equal times the sweep opens contacts, then answers offers, then closes contacts.
	const (
		contactEnd = iota
		fileOffer
		contactStart
	)
	type event struct {
		seconds     float64
		kind, index int
	}
	contacts := s.ListUsableContacts()
	events := make([]event, 0, 2*len(contacts)+len(s.Files))
	for index, contact := range contacts {
		events = append(events, event{contact.EndSeconds, contactEnd, index}, event{contact.StartSeconds, contactStart, index})
	}
	for index := range s.Files {
		events = append(events, event{getStartSeconds(&s.Files[index]), fileOffer, index})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(b.seconds, a.seconds), a.kind-b.kind) })

	sweep := backwardSweep{
		base:           s.BaseIndex(),
		neighbors:      make([][]int, len(s.Nodes)),
		arrivalSeconds: scenario.NewDeliveryTimes(len(s.Nodes)),
		isVisited:      make([]bool, len(s.Nodes)),
	}
	arrivals := make([]float64, len(s.Files))
	for _, e := range events {
		if e.kind == fileOffer {
			arrivals[e.index] = sweep.shareArrival(s.Files[e.index].Station, e.seconds)
			continue
		}
		a, b := contacts[e.index].NodeA, contacts[e.index].NodeB
		if e.kind == contactEnd {
			sweep.neighbors[a], sweep.neighbors[b] = append(sweep.neighbors[a], b), append(sweep.neighbors[b], a)
		} else {
			sweep.shareArrival(a, e.seconds)
			sweep.removeNeighbor(a, b)
			sweep.removeNeighbor(b, a)
		}
	}
	return arrivals
}

// backwardSweep is the state of ComputeEarliestArrivals. Its slices are indexed by node.
type backwardSweep struct {
	base           int
	neighbors      [][]int
	arrivalSeconds []float64
	isVisited      []bool
}

// shareArrival gives every node that is connected to start at nowSeconds the earliest arrival
// time among them, and returns it.
func (s *backwardSweep) shareArrival(start int, nowSeconds float64) float64 {
	s.arrivalSeconds[s.base] = nowSeconds
	component, earliest := []int{start}, math.Inf(1)
	s.isVisited[start] = true
	for i := 0; i < len(component); i++ {
		earliest = min(earliest, s.arrivalSeconds[component[i]])
		for _, neighbor := range s.neighbors[component[i]] {
			if !s.isVisited[neighbor] {
				s.isVisited[neighbor] = true
				component = append(component, neighbor)
			}
		}
	}
	for _, node := range component {
		s.arrivalSeconds[node], s.isVisited[node] = earliest, false
	}
	return earliest
}

func (s *backwardSweep) removeNeighbor(node, neighbor int) {
	index := slices.Index(s.neighbors[node], neighbor)
	s.neighbors[node] = slices.Delete(s.neighbors[node], index, index+1)
}
