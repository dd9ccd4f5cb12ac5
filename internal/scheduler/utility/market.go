package utility

import (
	"cmp"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/booking"
	"courier/internal/scheduler/forecast"
)

// stationHopCount is above the hop count of every relay.
const stationHopCount = forecast.NoRoute + 1

// market has, for each of several sampled futures, what a byte costs at each node.
type market struct {
	parameters
	model forecast.Model
	costs booking.Costs
	// scaleHours is a moving average, last updated at scaledAt, of the latency of new files in the samples.
	scaleHours float32
	scaledAt   fleet.Time

	contact    *scheduler.Contact
	self, peer int32
	// baseReportHours is the age of the newest report of the base.
	baseReportHours float32
	// loads descend by urgency.
	loads []load
	// heldBytes has the bytes of unsettled files on each node.
	heldBytes []float32
	samples   []sample
	// peerIntakeBytes is how much the peer can load at stations before acks empty its disk.
	peerIntakeBytes float32
	// latencyHours is that of new files in the samples, and idleLatencyHours the same without any load.
	latencyHours, idleLatencyHours forecast.Mean

	network booking.Network
	disks   []disk
	starts  []booking.Position
	sources []booking.Source
	quotes  quoteBuffers
}

// load is a cohort in the order of booking.
type load struct {
	*cohort
	urgency booking.Urgency
	// precedence is the age at which a normal file is as urgent.
	precedence float32
}

// sample is the outcome of one future. The routes are indexed by node.
type sample struct {
	prompt, delayed []booking.Routes
	peerDiskPrice   float32
}

// disk is the free space of a relay until acks empty it.
type disk struct {
	resource   booking.Resource
	untilHours float32
}

// resize returns s with count elements, which may have earlier values.
func resize[T any](s []T, count int) []T { return slices.Grow(s[:0], count)[:count] }

// fitModel begins a plan for the contact c.
func (m *market) fitModel(c *scheduler.Contact) {
	s := c.Scheduler()
	m.contact = c
	m.model.Fit(s, c.Now(), c.Peer())
	m.self, _ = m.model.FindNode(s.Config().Self)
	m.peer, _ = m.model.FindNode(c.Peer().ID)
	m.baseReportHours = convertToHours(c.Now() - s.GetLastReportTime(s.BaseID(), c.Now()))
}

func (m *market) isStation() bool { return m.getHopCount(m.self) == stationHopCount }

func (m *market) getHopCount(node int32) int {
	if m.model.Nodes[node].Profile.Role == fleet.RoleStation {
		return stationHopCount
	}
	return m.model.Nodes[node].HopCount
}

// sampleFutures prices the files of s in sampleCount futures. contactBytes is the capacity of a typical contact.
func (m *market) sampleFutures(s *snapshot, sampleCount int, contactBytes float32) {
	if m.scaleHours == 0 { // a first sample finds the time scale
		m.scaleHours = hoursPerDay
		m.sampleFutures(s, 1, contactBytes)
	}
	const fallbackFactor = 1.1
	m.costs = booking.Costs{ScaleHours: m.scaleHours, FallbackHours: fallbackFactor * m.getHorizonHours(), HopPrice: m.linkPrice}
	totalBytes := m.listLoads(s)
	// Loads are booked in units that resolve a contact, as long as their number stays bounded.
	unitBytes := min(max(contactBytes/2, totalBytes/600), totalBytes/60)
	m.latencyHours, m.idleLatencyHours = forecast.Mean{}, forecast.Mean{}
	m.samples, m.peerIntakeBytes = resize(m.samples, sampleCount), 0
	for i := range m.samples {
		peerDisk := m.buildNetwork()
		m.bookLoads(unitBytes)
		m.network.ComputePrices(&m.costs)
		result := &m.samples[i]
		result.prompt, result.delayed = resize(result.prompt, len(m.model.Nodes)), resize(result.delayed, len(m.model.Nodes))
		result.peerDiskPrice = m.network.GetPrice(peerDisk)
		m.network.FindRoutes(&m.costs, m.reactionTime*m.scaleHours, result.prompt, result.delayed)
	}
	m.updateScale()
}

func (m *market) getHorizonHours() float32 { return m.horizon * m.scaleHours }

// updateScale averages over about a day, or over less in a new fleet.
func (m *market) updateScale() {
	const maxScaleHours = 14 * hoursPerDay
	// Without any path, the horizon may be too short.
	longerHours := min(2*m.scaleHours, max(m.model.HistoryHours/4, hoursPerDay))
	latencyHours := min(m.latencyHours.Get(longerHours), max(m.idleLatencyHours.Get(longerHours), m.maxScaleHours))
	elapsedHours := max(convertToHours(m.contact.Now()-m.scaledAt), 0)
	weight := elapsedHours / (elapsedHours + min(m.model.HistoryHours/4+0.1, hoursPerDay))
	m.scaleHours += weight * (min(max(latencyHours, 1), maxScaleHours) - m.scaleHours)
	m.scaledAt = m.contact.Now()
}

// listLoads sets m.loads and m.heldBytes, and returns the size of all loads.
func (m *market) listLoads(s *snapshot) (totalBytes float32) {
	m.loads, m.heldBytes = m.loads[:0], resize(m.heldBytes, len(m.model.Nodes))
	clear(m.heldBytes)
	for _, cohorts := range [][]cohort{s.cohorts, m.forecastCohorts(s.intakes)} {
		for i := range cohorts {
			c := &cohorts[i]
			for _, holder := range c.members {
				m.heldBytes[holder.node] += c.getBytes(holder.count)
			}
			m.markUpstreamMembers(c)
			l := load{cohort: c, urgency: booking.Urgency{AgeHours: c.ageHours, Weight: 1}, precedence: c.ageHours}
			if c.priority == manifest.PriorityBulk {
				l.urgency.Weight, l.precedence = m.bulkWeight, (c.ageHours-m.scaleHours)/2
			}
			m.loads = append(m.loads, l)
			totalBytes += c.missingBytes
		}
	}
	slices.SortStableFunc(m.loads, func(a, b load) int { return cmp.Compare(b.precedence, a.precedence) })
	return totalBytes
}

// markUpstreamMembers marks the members behind the hop count at which c is complete. A relay without a
// known route may be on its first trip to the base, so it is not marked.
func (m *market) markUpstreamMembers(c *cohort) {
	var indexes [stationHopCount + 1]piece.IndexSet
	for _, holder := range c.members {
		hopCount := m.getHopCount(holder.node)
		indexes[hopCount] = indexes[hopCount].Union(holder.indexes)
	}
	var closer piece.IndexSet
	for c.hopCount = 1; c.hopCount < stationHopCount; c.hopCount++ {
		if closer = closer.Union(indexes[c.hopCount]); closer.Len() >= c.missingCount {
			break
		}
	}
	for i := range c.members {
		hopCount := m.getHopCount(c.members[i].node)
		c.members[i].isUpstream = hopCount > c.hopCount && hopCount != forecast.NoRoute
	}
}

// buildNetwork samples a future into m.network, and returns the present free space of the peer in it.
func (m *market) buildNetwork() (peerDisk booking.Resource) {
	const hopTime = 0.02
	// A relay first delivers what no other will bring, which uses a window better than the booking does.
	const baseCapacityFactor = 1.15
	n, nodes := &m.network, m.model.Nodes
	n.Reset(len(nodes), m.model.Base, hopTime*m.scaleHours)
	// Acks empty a disk at the base, and elsewhere once per round trip.
	roundTripHours := m.scaleHours + min(m.baseReportHours, m.model.HistoryHours)
	m.disks = resize(m.disks, len(nodes))
	for node := range nodes {
		m.disks[node] = disk{n.AddResource(getQuotaBytes(&nodes[node]) - m.heldBytes[node]), roundTripHours}
	}
	peerDisk = m.disks[m.peer].resource
	for _, c := range m.model.SampleContacts(m.contact.Scheduler().Random(), m.getHorizonHours(), [2]int32{m.self, m.peer}) {
		for _, node := range c.Nodes {
			if c.Hours >= m.disks[node].untilHours {
				m.disks[node] = disk{n.AddResource(getQuotaBytes(&nodes[node])), max(c.Hours, 0) + roundTripHours}
			}
		}
		switch relay, other := c.Nodes[0], c.Nodes[1]; nodes[other].Profile.Role {
		case fleet.RoleBase:
			n.AddArc(c.Hours, m.baseRisk, relay, other, n.AddResource(baseCapacityFactor*c.Bytes), booking.Unlimited)
			m.disks[relay].untilHours = c.Hours
		case fleet.RoleStation:
			if m.disks[relay].resource == peerDisk {
				m.peerIntakeBytes += c.Bytes / float32(len(m.samples))
			}
			n.AddArc(c.Hours, 0, other, relay, n.AddResource(c.Bytes), m.disks[relay].resource)
		default:
			m.addRelayArcs(c)
		}
	}
	n.ConnectArcs()
	return peerDisk
}

func getQuotaBytes(n *forecast.Node) float32 {
	if n.Mark.State == custody.RelayRetired {
		return 0
	}
	return float32(n.Profile.Usage.QuotaBytes)
}

// addRelayArcs adds a contact between two relays. The booking knows its future and would use every
// lucky detour, which real relays cannot. So hops that do not lead towards the base are often left out.
func (m *market) addRelayArcs(c forecast.Contact) {
	const usableShare, lateralShare, backwardShare = 0.8, 0.6, 0.2
	risk := m.encounterRisk
	if m.model.Nodes[c.Nodes[1]].IsFixed {
		risk = m.depotRisk
	}
	link, draw := m.network.AddResource(usableShare*c.Bytes), m.contact.Scheduler().Random().Float32()
	for i, sender := range c.Nodes {
		receiver := c.Nodes[1-i]
		from, to := m.getHopCount(sender), m.getHopCount(receiver)
		if to < from || to == forecast.NoRoute || to == from && draw < lateralShare || draw < backwardShare {
			m.network.AddArc(c.Hours, risk, sender, receiver, link, m.disks[receiver].resource)
		}
	}
}

// measureIdleLatency adds the earliest arrivals from each station during the next day. It precedes the bookings.
func (m *market) measureIdleLatency() {
	for node, start := range m.starts {
		for hours := float32(0); hours < min(2*m.scaleHours, hoursPerDay) && m.getHopCount(int32(node)) == stationHopCount; hours += m.scaleHours / 4 {
			start = m.network.WaitUntil(start, hours)
			if arrivalHours := m.network.FindArrival(start); arrivalHours < booking.Never {
				m.idleLatencyHours.Add(arrivalHours-hours, m.heldBytes[node])
			}
		}
	}
}

// bookLoads books every load, and adds the latencies of the new ones to m.latencyHours. Of the loads
// under unitBytes it books a systematic sample, each with that size.
func (m *market) bookLoads(unitBytes float32) {
	n := &m.network
	m.starts = resize(m.starts, len(m.model.Nodes))
	for node := range m.starts {
		m.starts[node] = n.GetPosition(int32(node))
	}
	m.measureIdleLatency()
	pendingBytes := unitBytes * m.contact.Scheduler().Random().Float32()
	for _, l := range m.loads {
		bytes := max(l.missingBytes, unitBytes)
		if pendingBytes += l.missingBytes; pendingBytes < bytes {
			continue
		}
		pendingBytes -= bytes
		m.sources = m.sources[:0]
		for i := range l.members {
			holder := &l.members[i]
			if holder.isStation() { // its loads ascend by time of acceptance
				m.starts[holder.node] = n.WaitUntil(m.starts[holder.node], -l.ageHours)
			}
			m.sources = append(m.sources, booking.Source{Position: m.starts[holder.node], Bytes: bytes * float32(holder.count) / float32(l.missingCount)})
		}
		arrivalHours := n.BookLoad(l.urgency, bytes, m.sources)
		if arrivalHours < booking.Never && l.priority != manifest.PriorityBulk && l.ageHours < m.scaleHours/2 {
			m.latencyHours.Add(l.ageHours+arrivalHours, bytes)
		}
	}
}
