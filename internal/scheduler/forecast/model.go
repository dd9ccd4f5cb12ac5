// Package forecast estimates when, and how much, each node of a fleet can bring to the base. It samples
// future contact graphs from the contact histories that the nodes publish.
//
// A vehicle's future is a replay of what followed a similar moment in its own history, or in that of a
// similar vehicle. An announced trip or an imported plan overrides that replay as far as its source has been
// right. All times are hours relative to the time of [Model.Fit]. The future of a node begins at its last report, so a graph
// also contains the contacts that have probably happened since.
package forecast

import (
	"math"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	secondsPerHour = 3600
	hoursPerDay    = 24
	// maxHistoryHours excludes visits whose times cannot be right.
	maxHistoryHours = 365 * hoursPerDay
	// unlimitedRate is the bytes per hour of the links in a fleet where no contact has been cut.
	unlimitedRate = 1e20
	// NoRoute is the hop count of a relay with no known path to the base.
	NoRoute = 7
)

// Node is a member of the fleet.
type Node struct {
	ID   fleet.NodeID
	Role fleet.Role
	Mark custody.Mark
	// IsFixed is true for a station, the base and a depot. Their contacts come from the vehicles' replays.
	IsFixed bool
	// HopCount is the number of contacts to the base over recent visits, at most [NoRoute].
	HopCount int
	// ReportTime is the time up to which the node's contacts are known.
	ReportTime fleet.Time
	// Uplink is nil unless the node is a gateway.
	Uplink *Uplink
	// Reach is zero until [Model.EstimateReach] sets it.
	Reach Reach

	// exit is the index of a gateway or the base in Model.Exits.
	exit    int
	profile *custody.Profile
	// clockLag converts the times in profile to those of the model.
	clockLag fleet.Time
	// reportHours is ReportTime in the model's unit.
	reportHours float32
	events      []event
	// openEvents are the events that neither end has reported as ended.
	openEvents []*event
	// meetsStation and meetsEndpoint report recent visits of a station, and of a station or the base.
	meetsStation, meetsEndpoint bool
	// encounterRate is the number of contacts with relays per hour.
	encounterRate float32
	// linkRate is in bytes per hour.
	linkRate float32
	route    routeSummary
	analogs  []analog

	announcements []custody.Trip
	// trip and itinerary are nil unless the node has a current one.
	trip      *trip
	itinerary *itinerary
}

// event is a visit in a node's history.
type event struct {
	startHours, endHours float32
	bytes                float32
	// hourOfDay is the start modulo one day.
	hourOfDay     float32
	peer          int32
	isCut, isOpen bool
	state         state
}

// Model is a node's knowledge of the fleet's movements. The zero value is ready for [Model.Fit], which
// reuses its memory.
type Model struct {
	Nodes []Node
	// Base is the index of the base, which is in Nodes even if nothing is known about it.
	Base int32
	// Exits is set by [Model.EstimateReach].
	Exits []Exit
	// HistoryHours is the age of the oldest known visit.
	HistoryHours float32
	// Stretch is the factor of [Horizons] in the curves of the latest [Model.EstimateReach].
	Stretch float32

	// ackHours is the time up to which deliveries are known.
	ackHours float32
	// nextStretch is a moving average, last updated at stretchedAt.
	nextStretch float32
	stretchedAt fleet.Time

	// isPartial is set if Nodes has only the neighbourhood of the contact with peer.
	isPartial bool
	peer      fleet.NodeID

	now     fleet.Time
	indexes map[fleet.NodeID]int32
	events  []event
	cycle   dailyCycle
	// scratch is nil outside [Model.EstimateReach].
	*scratch
	plans []planIndex
	calls []call
}

// scratch is the memory for sampling, which is most of that of a model. The nodes of a simulation share it.
type scratch struct {
	analogs    []analog
	candidates []candidate
	sampler    sampler
	// vehicles has the nodes that move, and distances the result of measureVehicleDistance for each pair of them.
	vehicles  []*Node
	distances []float32
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (m *Model) releaseScratch() {
	for i := range m.Nodes {
		m.Nodes[i].analogs = nil
	}
	scratchPool.Put(m.scratch)
	m.scratch = nil
}

// Fit replaces the model with what s knows at now. The model includes peer even if it has no profile yet.
func (m *Model) Fit(s *scheduler.Scheduler, now fleet.Time, peer scheduler.Peer) {
	m.now, m.Nodes, m.indexes = now, m.Nodes[:0], make(map[fleet.NodeID]int32, len(m.Nodes))
	var ids []fleet.NodeID
	ids, m.isPartial = listModelledNodes(s.Ledger(), s.Config().Self, peer.ID, s.BaseID())
	m.peer = peer.ID
	for _, id := range ids {
		m.addNode(s, id, s.Ledger().GetProfile(id))
	}
	for _, required := range []scheduler.Peer{peer, {ID: s.BaseID(), Role: fleet.RoleBase}} {
		if _, isKnown := m.indexes[required.ID]; !isKnown {
			m.addNode(s, required.ID, &custody.Profile{Role: required.Role})
		}
	}
	m.Base = m.indexes[s.BaseID()]
	m.indexPlans(s.Ledger())
	m.loadEvents()
	m.findOpenEvents()
	m.estimateCapacities()
	m.countHops()
	m.findDepots()
}

// Release frees the memory of the model until the next [Model.Fit].
func (m *Model) Release() {
	*m = Model{Stretch: m.Stretch, nextStretch: m.nextStretch, stretchedAt: m.stretchedAt}
}

// fitAnalogs prepares the model for sampling, which takes most of the time of a fit.
func (m *Model) fitAnalogs() {
	m.scratch = scratchPool.Get().(*scratch)
	m.fitTrips()
	m.fitPlans(max(m.Stretch, 1) * Horizons[len(Horizons)-1])
	m.fitDailyCycle()
	m.describeVehicles()
	m.analogs = m.analogs[:0]
	m.compareVehicles()
	for index, n := range m.vehicles {
		m.findAnalogs(n, m.distances[index*len(m.vehicles):][:len(m.vehicles)])
	}
}

// FindNode returns the index of a node in Nodes.
func (m *Model) FindNode(id fleet.NodeID) (index int32, isKnown bool) {
	index, isKnown = m.indexes[id]
	return index, isKnown
}

func (m *Model) convertTime(t fleet.Time) float32 {
	return float32((float64(t) - float64(m.now)) / secondsPerHour)
}

func (m *Model) addNode(s *scheduler.Scheduler, id fleet.NodeID, profile *custody.Profile) {
	m.indexes[id] = int32(len(m.Nodes))
	clockLag := s.EstimateClockLag(id, m.now)
	reportTime := min(s.GetLastReportTime(id, m.now)+clockLag, m.now)
	m.Nodes = append(m.Nodes, Node{
		ID:            id,
		Role:          profile.Role,
		profile:       profile,
		clockLag:      clockLag,
		Mark:          s.Ledger().GetMark(id),
		ReportTime:    reportTime,
		reportHours:   max(m.convertTime(reportTime), -maxHistoryHours),
		announcements: s.Ledger().ListTrips(id),
	})
	n := &m.Nodes[len(m.Nodes)-1]
	n.Uplink = m.newUplink(n, s.Ledger().GetUplink(id))
	n.IsFixed = profile.Role != fleet.RoleRelay || n.Uplink != nil
}

// loadEvents converts the visits of all nodes. It omits those that a clock step has put out of order.
func (m *Model) loadEvents() {
	visitCount := 0
	for i := range m.Nodes {
		visitCount += len(m.Nodes[i].profile.Visits)
	}
	m.events, m.HistoryHours = slices.Grow(m.events[:0], visitCount), 0
	for i := range m.Nodes {
		n, first := &m.Nodes[i], len(m.events)
		visits := n.profile.Visits
		if len(visits) == custody.MaxVisitCount && visits[0].LinkBytes > 0 {
			visits = visits[1:] // a full profile retains the last visit of the base, however old it is
		}
		for _, visit := range visits {
			peer, isKnown := m.indexes[visit.Peer]
			startHours := min(m.convertTime(visit.Start+n.clockLag), 0)
			if !isKnown || int(peer) == i || startHours < -maxHistoryHours {
				continue
			}
			for len(m.events) > first && m.events[len(m.events)-1].startHours > startHours {
				m.events = m.events[:len(m.events)-1]
			}
			e := event{startHours: startHours, bytes: float32(visit.LinkBytes), peer: peer, isCut: visit.IsCut, isOpen: visit.LinkBytes == 0}
			e.endHours = min(startHours+float32(visit.DurationSeconds)/secondsPerHour, 0)
			if e.isOpen {
				e.endHours, e.isCut = max(n.reportHours, startHours), false
			}
			m.events = append(m.events, e)
		}
		if n.events = m.events[first:]; len(n.events) > 0 {
			m.HistoryHours = max(m.HistoryHours, -n.events[0].startHours)
		}
	}
}

// findOpenEvents sets the openEvents of each node. A profile usually travels during its author's last
// contact, so that contact is open in it, and only the peer's newer report can show that it has ended.
func (m *Model) findOpenEvents() {
	for i := range m.Nodes {
		n := &m.Nodes[i]
		for j := range n.events {
			e := &n.events[j]
			if e.isOpen && slices.ContainsFunc(m.Nodes[e.peer].events, func(other event) bool { return other.isOpen && int(other.peer) == i }) {
				n.openEvents = append(n.openEvents, e)
			}
		}
	}
}

func (n *Node) isVehicle() bool { return !n.IsFixed && len(n.events) > 0 }

func (e *event) getDurationHours() float32 { return max(e.endHours-e.startHours, 1.0/secondsPerHour) }

// estimateCapacities replaces the bytes of each visit that had idle time with what it could have carried.
// Only a visit that was cut shows the rate of a link.
func (m *Model) estimateCapacities() {
	var fleetRate, fleetDuration Mean
	for i := range m.Nodes {
		var rate Mean
		for j := range m.Nodes[i].events {
			if e := &m.Nodes[i].events[j]; e.isCut {
				rate.Add(e.bytes/e.getDurationHours(), 1)
				fleetDuration.Add(e.getDurationHours(), 1)
			}
		}
		m.Nodes[i].linkRate = rate.Get(0)
		fleetRate.Add(rate.Get(0), rate.weight)
	}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if n.linkRate == 0 {
			n.linkRate = fleetRate.Get(unlimitedRate)
		}
		for j := range n.events {
			if e := &n.events[j]; e.isOpen {
				e.bytes = n.linkRate * max(e.getDurationHours(), fleetDuration.Get(0))
			} else if !e.isCut {
				e.bytes = max(e.bytes, n.linkRate*e.getDurationHours())
			}
		}
	}
}

// GetContactBytes returns the mean capacity of the node's contacts.
func (n *Node) GetContactBytes() float32 {
	var bytes Mean
	for i := range n.events {
		bytes.Add(n.events[i].bytes, 1)
	}
	return bytes.Get(math.MaxFloat32)
}

// Mean is a weighted arithmetic mean. Its zero value is empty.
type Mean struct{ sum, weight float32 }

// Add includes value in the mean.
func (m *Mean) Add(value, weight float32) {
	m.sum += value * weight
	m.weight += weight
}

// Get returns the mean, or emptyValue if the total weight is zero.
func (m *Mean) Get(emptyValue float32) float32 {
	if m.weight == 0 {
		return emptyValue
	}
	return m.sum / m.weight
}
