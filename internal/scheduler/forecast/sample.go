package forecast

import (
	"math/rand/v2"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// stayHours is the time within which a vehicle's contacts count as simultaneous.
const stayHours = 1

// contact is a link between two nodes, which are indexes into [Model.Nodes]. The first is a relay, or a station with a plan.
type contact struct {
	hours, bytes float32
	nodes        [2]int32
}

// replayedVisit is one relay's side of a contact. If the peer is a vehicle, only its group is
// meaningful, and the contact can happen at any time up to latestHours.
type replayedVisit struct {
	contact
	label       int32
	latestHours float32
}

// sampler has the arguments and the buffers of [Model.sampleContacts]. Its times are active hours.
type sampler struct {
	*Model
	random       *rand.Rand
	horizonHours float32

	visits, sorted []replayedVisit
	// firstMergeable is the first element of visits that addVisit may extend.
	firstMergeable int
	// unpaired has the visits that await a peer, by the groups of the vehicle and of the peer.
	unpaired [groupCount][groupCount][]*replayedVisit
	contacts []contact
}

// sampleContacts returns one possible future up to horizonHours, in the order of time to within minutes.
// It omits the rest of the open contact between the nodes in excluded. The result is valid until the next call.
func (m *Model) sampleContacts(random *rand.Rand, horizonHours float32, excluded [2]int32) []contact {
	s := &m.sampler
	s.Model, s.random = m, random
	s.horizonHours = m.cycle.convertToActive(horizonHours)
	s.visits = s.visits[:0]
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if n.Mark.State == custody.RelayLost || n.Role != fleet.RoleRelay && n.itinerary == nil {
			continue
		}
		if n.Role == fleet.RoleRelay {
			s.continueOpenVisits(int32(i), excluded)
		}
		s.firstMergeable = len(s.visits)
		s.addFuture(int32(i))
		setLatestTimes(s.visits[s.firstMergeable:], s.horizonHours)
	}
	s.sortVisits()
	s.pairVisits()
	for i := range s.contacts {
		s.contacts[i].hours = m.cycle.convertFromActive(s.contacts[i].hours)
	}
	return s.contacts
}

// addFuture adds the visits of a node from its plan, its trip or its history. An operator's mark overrides the first two.
func (s *sampler) addFuture(node int32) {
	n := &s.Nodes[node]
	isAway := n.Mark.GetReturnTime(s.now) > s.now
	switch {
	case n.itinerary != nil && !isAway && s.random.Float32() < n.itinerary.trust:
		s.followItinerary(node)
	case n.trip != nil && !isAway && s.random.Float32() < n.trip.trust && s.replayTrip(node):
	default:
		s.replayVehicle(node)
	}
}

// continueOpenVisits adds the rest of a relay's open contacts with fixed nodes. A contact that has
// lasted for hours, such as a fixed link, is expected to last as long again.
func (s *sampler) continueOpenVisits(relay int32, excluded [2]int32) {
	const maxStepCount = 64
	n := &s.Nodes[relay]
	for _, e := range n.openEvents {
		peer := &s.Nodes[e.peer]
		isAddedByPeer := n.IsFixed && peer.Role == fleet.RoleRelay && e.peer < relay
		if (n.Uplink == nil) != (peer.Uplink == nil) { // The gateway is the second node of a contact.
			isAddedByPeer = n.Uplink != nil && peer.Role == fleet.RoleRelay
		}
		if !peer.IsFixed || isAddedByPeer || n.Uplink != nil && e.peer == s.Base || excluded == [2]int32{relay, e.peer} || excluded == [2]int32{e.peer, relay} {
			continue
		}
		startHours, stepHours := max(e.endHours, peer.reportHours), max(s.horizonHours/maxStepCount, stayHours)
		s.appendVisit(relay, e.peer, startHours, min(e.bytes, n.linkRate*stepHours)*s.random.Float32())
		for step := range min(int(2*s.random.Float32()*e.getDurationHours()/stepHours), maxStepCount) {
			s.appendVisit(relay, e.peer, startHours+float32(step+1)*stepHours, n.linkRate*stepHours)
		}
	}
}

// addVisit merges the windows of a short stay, which keeps the graph small.
func (s *sampler) addVisit(vehicle, peer int32, hours, bytes float32) {
	if len(s.visits) > s.firstMergeable {
		if previous := &s.visits[len(s.visits)-1]; previous.nodes[1] == peer && hours < previous.hours+stayHours {
			previous.bytes += bytes
			return
		}
	}
	s.appendVisit(vehicle, peer, hours, bytes)
}

func (s *sampler) appendVisit(relay, peer int32, hours, bytes float32) {
	s.visits = append(s.visits, replayedVisit{contact: contact{hours, bytes, [2]int32{relay, peer}}, label: s.getLabel(peer)})
}

// setLatestTimes bounds each of a vehicle's visits by its next visit that has another label.
func setLatestTimes(visits []replayedVisit, latestHours float32) {
	for i := len(visits) - 1; i >= 0; i-- {
		if i+1 < len(visits) && visits[i+1].label != visits[i].label {
			latestHours = visits[i+1].hours
		}
		visits[i].latestHours = latestHours
	}
}

// sortVisits is a counting sort into slots of a few minutes. It is stable, so each vehicle's visits stay in order.
func (s *sampler) sortVisits() {
	const slotCount = 1024
	firstHours := float32(0)
	for i := range s.visits {
		if s.visits[i].hours < firstHours {
			firstHours = s.visits[i].hours
		}
	}
	slotsPerHour := slotCount / (s.horizonHours - firstHours)
	getSlot := func(v *replayedVisit) int { return min(int((v.hours-firstHours)*slotsPerHour), slotCount-1) }
	var positions [slotCount + 1]int32
	for i := range s.visits {
		positions[getSlot(&s.visits[i])+1]++
	}
	for slot := range slotCount {
		positions[slot+1] += positions[slot]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.visits))[:len(s.visits)]
	for i := range s.visits {
		slot := getSlot(&s.visits[i])
		s.sorted[positions[slot]] = s.visits[i]
		positions[slot]++
	}
}

// pairVisits fills s.contacts. Vehicles are replayed independently, so the peer of a past encounter is
// usually elsewhere. Its substitute is a vehicle of the same group that expects the converse encounter.
func (s *sampler) pairVisits() {
	s.contacts = s.contacts[:0]
	for i := range s.unpaired {
		for j := range s.unpaired[i] {
			s.unpaired[i][j] = s.unpaired[i][j][:0]
		}
	}
	for i := range s.sorted {
		v := &s.sorted[i]
		if v.label >= groupCount {
			s.contacts = append(s.contacts, v.contact)
			continue
		}
		group := s.getLabel(v.nodes[0])
		if other := takePartner(&s.unpaired[v.label][group], v); other != nil {
			s.contacts = append(s.contacts, contact{v.hours, (v.bytes + other.bytes) / 2, [2]int32{v.nodes[0], other.nodes[0]}})
		} else {
			s.unpaired[group][v.label] = append(s.unpaired[group][v.label], v)
		}
	}
}

// takePartner removes and returns the newest visit of another vehicle that can still meet v, or nil. It
// also removes the newer visits whose vehicles have left.
func takePartner(waiting *[]*replayedVisit, v *replayedVisit) *replayedVisit {
	for i := len(*waiting) - 1; i >= 0; i-- {
		other := (*waiting)[i]
		hasLeft := other.latestHours+stayHours < v.hours
		if hasLeft || other.nodes[0] != v.nodes[0] {
			*waiting = slices.Delete(*waiting, i, i+1)
			if !hasLeft {
				return other
			}
		}
	}
	return nil
}
