package forecast

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"courier/internal/fleet"
)

// Curve has one value for each of [Horizons].
type Curve [8]float32

// Horizons, times [Model.Stretch], are the hours from now at which curves are evaluated. The first covers the past: what has
// probably happened since a node's last report.
var Horizons = Curve{0, 2, 5, 10, 18, 30, 50, 90}

// handOffProbability is the chance that one contact passes a given byte to a node with better prospects.
const handOffProbability = 0.5

// Path is one way in which the bytes on a node can reach the base.
type Path struct {
	// Probability is that of an arrival by each horizon, for a byte that is first in every queue.
	Probability Curve
	// Bytes is the capacity of the node's contacts that lead to such an arrival.
	Bytes Curve
}

// Reach is the prospect of the bytes on one node.
type Reach struct {
	// Direct is the node's own visit of the base. Indirect is a chain of hand-offs in the futures without one.
	Direct, Indirect Path
	// Exits has the gateways and the base at which the node calls. It is empty in a fleet without a gateway.
	Exits []ExitVisits
	// IntakeBytes is what the node can load at stations before its next visit of the base.
	IntakeBytes float32
}

// sampledReach is a node's [Reach] in one future.
type sampledReach struct {
	arrival                    Curve
	directBytes, indirectBytes Curve
	// directCount is the number of horizons, counted from the last, by which the node visits the base.
	directCount int
	intakeBytes float32
}

// EstimateReach sets the Reach of every node to its mean over sampleCount futures. It omits the rest of
// the open contact between the nodes in excluded. It is called at most once after each [Model.Fit].
func (m *Model) EstimateReach(random *rand.Rand, sampleCount int, excluded [2]int32) {
	m.Stretch = cmp.Or(m.nextStretch, 1)
	m.fitAnalogs()
	defer m.releaseScratch()
	m.findExits()
	sample := make([]sampledReach, len(m.Nodes))
	for index := range sampleCount {
		clear(sample)
		m.sampleUplinks((float32(index)+0.5)/float32(sampleCount), sample)
		contacts := m.sampleContacts(random, m.Stretch*Horizons[len(Horizons)-1], excluded)
		m.addExitVisits(contacts, index+1, 1/float32(sampleCount))
		m.traceBackwards(contacts, sample)
		for i := range sample {
			m.Nodes[i].Reach.addSample(&sample[i], 1/float32(sampleCount))
		}
	}
	for i := range m.Nodes {
		direct := &m.Nodes[i].Reach.Direct
		for k, probability := range &direct.Probability {
			if probability > 0 {
				direct.Bytes[k] /= probability
			}
		}
	}
	m.updateStretch()
	for i := range m.Nodes {
		m.Nodes[i].discountReach(m.Stretch)
	}
}

// discountReach allows for a delay that breaks a trip. Sampling it would make a backup depend on whether one of a
// few futures happens to have it.
func (n *Node) discountReach(stretch float32) {
	if n.trip == nil {
		return
	}
	risk := n.trip.trust * n.trip.brokenShare
	for k, hours := range &Horizons {
		factor := 1 - risk*(lossOdds+medianStallHours/(medianStallHours+stretch*hours/2))/(1+lossOdds)
		n.Reach.Direct.Probability[k] *= factor
		n.Reach.Indirect.Probability[k] *= factor
		for i := range n.Reach.Exits {
			n.Reach.Exits[i].Presence[k] *= factor
			n.Reach.Exits[i].Bytes[k] *= factor
		}
	}
}

// updateStretch moves the next forecast's horizons towards those that suit the latency from the stations.
// It averages over about a day.
func (m *Model) updateStretch() {
	const unitLatencyHours, maxStretch = 20, 16
	minStretch := float32(0.6)
	if slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Uplink != nil }) {
		minStretch = 0.25 // The next gateway can be an hour away.
	}
	var latencyHours Mean
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.Role == fleet.RoleStation {
			var hours float32
			for k := 1; k < len(Horizons); k++ {
				hours += (Horizons[k] - Horizons[k-1]) * (1 - n.Reach.Indirect.Probability[k] - n.Reach.Direct.Probability[k])
			}
			latencyHours.Add(m.Stretch*hours, 1)
		}
	}
	// A short history cannot show a long path.
	stretch := min(latencyHours.Get(unitLatencyHours)/unitLatencyHours, max(m.HistoryHours/Horizons[len(Horizons)-1], 1), maxStretch)
	elapsedHours := max(-m.convertTime(m.stretchedAt), 0)
	m.nextStretch = m.Stretch + (max(stretch, minStretch)-m.Stretch)*elapsedHours/(elapsedHours+hoursPerDay)
	m.stretchedAt = m.now
}

// traceBackwards passes the prospects of each receiver to its sender, from the last contact to the first.
func (m *Model) traceBackwards(contacts []contact, sample []sampledReach) {
	for i := len(contacts) - 1; i >= 0; i-- {
		c := &contacts[i]
		first := len(Horizons)
		for first > 0 && m.Stretch*Horizons[first-1] >= c.hours {
			first--
		}
		switch relay, other := &sample[c.nodes[0]], &sample[c.nodes[1]]; m.Nodes[c.nodes[1]].Role {
		case fleet.RoleBase:
			relay.addBaseVisit(first, c.bytes)
		case fleet.RoleStation:
			other.addHandOff(relay.arrival, first, c.bytes)
			relay.intakeBytes += c.bytes
		default:
			if u := m.Nodes[c.nodes[1]].Uplink; u != nil {
				relayArrival := relay.arrival
				m.addUplinkVisit(relay, u, c.hours, queueShare*u.QueueBytes, c.bytes)
				other.addHandOff(relayArrival, first, c.bytes)
				continue
			}
			relayArrival := relay.arrival
			relay.addHandOff(other.arrival, first, c.bytes)
			other.addHandOff(relayArrival, first, c.bytes)
		}
	}
}

// addBaseVisit includes a visit of the base that precedes Horizons[first].
func (r *sampledReach) addBaseVisit(first int, bytes float32) {
	r.directCount = max(r.directCount, len(Horizons)-first)
	r.intakeBytes = 0
	for k := first; k < len(Horizons); k++ {
		r.arrival[k] = 1
		r.directBytes[k] += bytes
	}
}

// addHandOff includes a contact that precedes Horizons[first], with a receiver whose arrival curve is onward.
func (r *sampledReach) addHandOff(onward Curve, first int, bytes float32) {
	for k := first; k < len(Horizons)-r.directCount; k++ {
		r.indirectBytes[k] += bytes * onward[k]
		if advantage := onward[k] - r.arrival[k]; advantage > 0 {
			r.arrival[k] += handOffProbability * advantage
		}
	}
}

func (r *Reach) addSample(sample *sampledReach, weight float32) {
	for k := range Horizons {
		path, bytes := &r.Indirect, sample.indirectBytes[k]
		if k >= len(Horizons)-sample.directCount {
			path, bytes = &r.Direct, sample.directBytes[k]
		}
		path.Probability[k] += weight * sample.arrival[k]
		path.Bytes[k] += weight * bytes
	}
	r.IntakeBytes += weight * sample.intakeBytes
}
