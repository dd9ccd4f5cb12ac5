package forecast

import (
	"math"
	"slices"

	"courier/internal/custody"
)

const (
	// A vehicle's analogs come from about donorEventCount visits of at most maxDonorCount vehicles.
	donorEventCount = 6 * custody.MaxVisitCount
	maxDonorCount   = 32
	// maxExcessDistance excludes the analogs that are much less similar than the best.
	maxExcessDistance = 3.5
	// stallOdds are the prior odds of a delay that no history shows.
	stallOdds = 0.02
	// unknownRouteOdds are the prior odds that a new vehicle goes to the base on a route that no history
	// shows. They fall with each stay of the vehicle.
	unknownRouteOdds = 0.2
)

// analog is one way in which a vehicle's history may continue.
type analog struct {
	kind analogKind
	// The replay begins after donor.events[position].
	donor    *Node
	position int
	// shiftHours converts the donor's times to the vehicle's.
	shiftHours float32
	// cumulativeWeight includes the weights of the vehicle's earlier analogs.
	cumulativeWeight float32
}

type analogKind uint8

const (
	// analogReplay repeats a part of a history.
	analogReplay analogKind = iota
	// analogStall is a replay with a breakdown, a storm or a layover.
	analogStall
	// analogUnknownRoute is a trip to the base that no history shows yet.
	analogUnknownRoute
)

// candidate is an analog with its distance from the vehicle's present state.
type candidate struct {
	analog
	distance float32
}

// findAnalogs weights the past moments that resemble the last visit of n. It then applies Bayes' rule:
// a replay keeps its weight only if the fixed nodes' reports do not contradict it. So a vehicle that is
// overdue is left with the analogs in which it stalls.
func (m *Model) findAnalogs(n *Node, distances []float32) {
	first := len(m.analogs)
	var priorWeight, cumulativeWeight float32
	addAnalog := func(a analog, kind analogKind, weight float32) {
		cumulativeWeight += weight
		a.kind, a.cumulativeWeight = kind, cumulativeWeight
		m.analogs = append(m.analogs, a)
	}
	// The silence of a vehicle with a short history suggests an unknown route rather than a stall.
	familiarity := float32(len(n.events)) / float32(len(n.events)+custody.MaxVisitCount/8)
	minDistance := m.collectCandidates(n, distances)
	for _, c := range m.candidates {
		if c.distance < minDistance+maxExcessDistance {
			weight := approximateExp(minDistance - c.distance)
			priorWeight += weight
			if m.measureLateness(c.analog) == 0 {
				addAnalog(c.analog, analogReplay, weight)
			}
			addAnalog(c.analog, analogStall, stallOdds*familiarity*weight)
		}
	}
	if !m.hasTripToBase(n) {
		addAnalog(analog{}, analogUnknownRoute, unknownRouteOdds*max(priorWeight, 1)*approximateExp(-float32(n.countStays())/2))
	}
	n.analogs = m.analogs[first:]
}

// collectCandidates fills m.candidates for n, and returns the smallest distance among them.
func (m *Model) collectCandidates(n *Node, distances []float32) (minDistance float32) {
	last := &n.events[len(n.events)-1]
	m.candidates, minDistance = m.candidates[:0], math.MaxFloat32/2
	var buffer [maxDonorCount]donor
	donorCount := min(donorEventCount*len(m.Nodes)/len(m.events), maxDonorCount)
	for _, selected := range selectDonors(distances, buffer[:0:donorCount]) {
		c := candidate{analog{donor: m.vehicles[selected.index]}, selected.distance}
		for i := range c.donor.events {
			e := &c.donor.events[i]
			if e.state.anchor != last.state.anchor || e == last {
				continue
			}
			distance := c.distance + m.measureEventDistance(last, e) - ageDistance*e.startHours/hoursPerDay
			if distance < minDistance+maxExcessDistance {
				shiftHours := last.endHours - e.endHours
				if last.isOpen {
					shiftHours = max(shiftHours, last.startHours-e.startHours)
				}
				minDistance = min(minDistance, distance)
				m.candidates = append(m.candidates, candidate{analog{donor: c.donor, position: i, shiftHours: shiftHours}, distance})
			}
		}
	}
	return minDistance
}

// donor is a vehicle, as an index into scratch.vehicles, with its distance from another.
type donor struct {
	index    int32
	distance float32
}

// selectDonors fills the capacity of donors with the vehicles that have the smallest distances. The later of equal ones comes first.
func selectDonors(distances []float32, donors []donor) []donor {
	for index, distance := range distances {
		if len(donors) < cap(donors) {
			donors = donors[:len(donors)+1]
		} else if len(donors) == 0 || distance > donors[len(donors)-1].distance {
			continue
		}
		position := len(donors) - 1
		for ; position > 0 && donors[position-1].distance >= distance; position-- {
			donors[position] = donors[position-1]
		}
		donors[position] = donor{int32(index), distance}
	}
	return donors
}

// measureLateness returns by how much a must be delayed, so that its first contact that a fixed node
// would have reported falls after that node's report. It returns 0 if there is no such contact.
func (m *Model) measureLateness(a analog) float32 {
	for i := a.position + 1; i < len(a.donor.events); i++ {
		e := &a.donor.events[i]
		hours := e.startHours + a.shiftHours
		if hours >= 0 {
			break
		}
		if peer := &m.Nodes[e.peer]; peer.IsFixed && hours < peer.reportHours {
			return peer.reportHours - hours
		}
	}
	return 0
}

func (m *Model) hasTripToBase(n *Node) bool {
	return slices.ContainsFunc(n.events, func(e event) bool { return e.peer == m.Base && e.state.origin != 0 })
}

// countStays returns the number of gaps of over an hour between the visits of n.
func (n *Node) countStays() (count int) {
	for i := 1; i < len(n.events); i++ {
		if n.events[i].startHours > n.events[i-1].endHours+1 {
			count++
		}
	}
	return count
}
