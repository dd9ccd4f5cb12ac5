package forecast

import (
	"math"
	"math/bits"
	"slices"
)

// A distance is the negative logarithm of a similarity. Each constant is the distance that one
// difference adds. A factor of two in any of them changes the latency by less than the noise between
// seeds (journal/replay-forecast.md).
const (
	// mismatchDistance applies to another peer, another origin, and each unit between label shares.
	mismatchDistance = 2.3
	// octaveDistance applies to each factor of two between durations.
	octaveDistance = 0.75
	// clockDistance applies to each hour between times of day, up to maxClockHours.
	clockDistance = 0.23
	maxClockHours = 7
	// ageDistance applies to each day since the analog.
	ageDistance = 0.08
	// vehicleDistance applies to any other vehicle, and kindDistance to one of another kind.
	vehicleDistance = 0.5
	kindDistance    = 1.5
)

// state describes a vehicle at one of its visits. Durations are binary logarithms.
type state struct {
	// label is the peer's. anchor is that of the last stay at a fixed node, and origin that of the one before.
	label, anchor, origin int32
	// logStay is the time since the first of the consecutive visits with this label.
	logStay float32
	// logGap is the time since the previous visit, and logAnchor since the last visit of a fixed node.
	logGap, logAnchor float32
}

// routeSummary describes the route that a vehicle has served recently.
type routeSummary struct {
	// labelShares has the share of the visits for each group, and then for each fixed node.
	labelShares [2 * groupCount]float32
	// labels has a bit for each share that is not zero.
	labels uint32
	// logInterval is the binary logarithm of the mean time between visits.
	logInterval float32
}

// approximateLog2 is within 0.09 of the binary logarithm of x plus a constant.
func approximateLog2(x float32) float32 { return float32(math.Float32bits(x)) / (1 << 23) }

// approximateExp is within 7% of the exponential of x <= 0.
func approximateExp(x float32) float32 {
	return math.Float32frombits(uint32((127 + max(x*math.Log2E, -100)) * (1 << 23)))
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// describeVehicles sets the states and the route summary of every vehicle.
func (m *Model) describeVehicles() {
	fixedCount, shareIndexes := 0, make([]int32, len(m.Nodes))
	for i := range m.Nodes {
		shareIndexes[i] = m.getLabel(int32(i))
		if m.Nodes[i].IsFixed {
			shareIndexes[i] = int32(groupCount + fixedCount%groupCount)
			fixedCount++
		}
	}
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.isVehicle() {
			m.describeStates(n)
			n.summarizeRoute(shareIndexes)
		}
	}
}

func (m *Model) describeStates(n *Node) {
	const resolutionHours = 0.25
	current := state{label: -1}
	stayHours, previousHours, anchorHours := float32(0), -m.HistoryHours-hoursPerDay, float32(-2*maxHistoryHours)
	for i := range n.events {
		e := &n.events[i]
		if label := m.getLabel(e.peer); label != current.label {
			current.label, stayHours = label, e.startHours
			if m.Nodes[e.peer].IsFixed {
				current.origin, current.anchor = current.anchor, label
			}
		}
		if m.Nodes[e.peer].IsFixed {
			anchorHours = e.startHours
		}
		current.logStay = approximateLog2(e.startHours - stayHours + resolutionHours)
		current.logGap = approximateLog2(e.startHours - previousHours + resolutionHours)
		current.logAnchor = approximateLog2(e.startHours - anchorHours + 2*resolutionHours)
		e.state, previousHours = current, e.startHours
	}
}

func (n *Node) summarizeRoute(shareIndexes []int32) {
	recent := n.listRecentEvents()
	for i := range recent { // the weights rise linearly, and add up to 1
		n.route.labelShares[shareIndexes[recent[i].peer]] += float32(2*i+1) / float32(len(recent)*len(recent))
		n.route.labels |= 1 << shareIndexes[recent[i].peer]
	}
	spanHours := n.reportHours - recent[0].startHours
	if len(recent) == len(n.events) { // the silence since the report is much of what is known
		spanHours = -recent[0].startHours
	}
	n.route.logInterval = approximateLog2((max(spanHours, 0) + hoursPerDay/2) / float32(len(recent)))
}

// measureEventDistance compares two visits. The time of day counts double in a fleet that rests at night.
func (m *Model) measureEventDistance(a, b *event) float32 {
	clockHours := hoursPerDay/2 - abs(abs(a.hourOfDay-b.hourOfDay)-hoursPerDay/2)
	octaveCount := abs(a.state.logStay-b.state.logStay) + abs(a.state.logGap-b.state.logGap) + abs(a.state.logAnchor-b.state.logAnchor)
	distance := octaveDistance*octaveCount + (1+m.cycle.strength)*clockDistance*min(clockHours, maxClockHours)
	if a.state.label != b.state.label {
		distance += mismatchDistance
	}
	if a.state.origin != b.state.origin {
		distance += mismatchDistance
	}
	return distance
}

// compareVehicles sets m.vehicles and m.distances.
func (m *Model) compareVehicles() {
	m.vehicles = m.vehicles[:0]
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.isVehicle() {
			m.vehicles = append(m.vehicles, n)
		}
	}
	count := len(m.vehicles)
	m.distances = slices.Grow(m.distances[:0], count*count)[:count*count]
	for i, a := range m.vehicles {
		m.distances[i*count+i] = 0
		for j, b := range m.vehicles[:i] {
			distance := measureVehicleDistance(a, b)
			m.distances[i*count+j], m.distances[j*count+i] = distance, distance
		}
	}
}

// measureVehicleDistance is symmetric. It skips the labels that neither vehicle has, which are most.
func measureVehicleDistance(a, b *Node) float32 {
	var shareDifference float32
	for labels := a.route.labels | b.route.labels; labels != 0; labels &= labels - 1 {
		label := bits.TrailingZeros32(labels) % len(a.route.labelShares)
		shareDifference += abs(a.route.labelShares[label] - b.route.labelShares[label])
	}
	distance := vehicleDistance + mismatchDistance*shareDifference + octaveDistance*abs(a.route.logInterval-b.route.logInterval)
	if a.profile.VehicleKind != b.profile.VehicleKind {
		distance += kindDistance
	}
	return distance
}
