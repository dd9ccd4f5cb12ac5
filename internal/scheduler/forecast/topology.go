package forecast

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// groupCount is the number of groups of vehicles. The vehicles of a group have the same hop count, and
// either all or none of them meet a station. A replay treats them as interchangeable peers.
const groupCount = 2 * (NoRoute + 1)

// getLabel returns what a contact with the node says about a vehicle's position: the group of a
// vehicle, or the identity of a fixed node.
func (m *Model) getLabel(node int32) int32 {
	switch n := &m.Nodes[node]; {
	case n.IsFixed:
		return groupCount + node
	case n.meetsStation:
		return int32(2*n.HopCount + 1)
	default:
		return int32(2 * n.HopCount)
	}
}

// listRecentEvents omits the older half of a full history, so that a change of route shows sooner.
func (n *Node) listRecentEvents() []event {
	return n.events[max(len(n.events)-custody.MaxVisitCount/2, 0):]
}

// countHops is a breadth-first search from the base. No path leads through a station.
func (m *Model) countHops() {
	for i := range m.Nodes {
		m.Nodes[i].HopCount = NoRoute
	}
	m.Nodes[m.Base].HopCount = 0
	for hopCount, hasGrown := 1, true; hasGrown && hopCount < NoRoute; hopCount++ {
		hasGrown = false
		for i := range m.Nodes {
			n := &m.Nodes[i]
			if n.HopCount < NoRoute || n.Role != fleet.RoleRelay {
				continue
			}
			if n.Uplink != nil { // The visits of vehicles can have displaced that of the base.
				n.HopCount, hasGrown = 1, true
				continue
			}
			events := n.events
			if hopCount == 1 {
				events = m.listLastRoundTrip(n)
			}
			for j := range events {
				if m.Nodes[events[j].peer].HopCount == hopCount-1 {
					n.HopCount, hasGrown = hopCount, true
					break
				}
			}
		}
	}
}

// findDepots marks the relays that do not move.
func (m *Model) findDepots() {
	for i := range m.Nodes {
		n, encounterCount := &m.Nodes[i], 0
		events := n.listRecentEvents()
		for j := range events {
			role := m.Nodes[events[j].peer].Role
			n.meetsStation = n.meetsStation || role == fleet.RoleStation
			if role == fleet.RoleRelay {
				encounterCount++
			}
		}
		n.meetsEndpoint = encounterCount < len(events)
		if encounterCount > 0 {
			n.encounterRate = float32(encounterCount) / max(n.reportHours-events[0].startHours, hoursPerDay/2)
		}
	}
	for i := range m.Nodes {
		m.Nodes[i].IsFixed = m.Nodes[i].IsFixed || m.isDepot(&m.Nodes[i])
	}
}

// isDepot reports whether n has a fixed link, or meets only relays and more often than its peers do.
// Unlike the vehicles of a middle leg, it meets no relay that resembles it.
func (m *Model) isDepot(n *Node) bool {
	const fixedLinkHours = 3 * hoursPerDay
	if slices.ContainsFunc(n.openEvents, func(e *event) bool { return e.getDurationHours() > fixedLinkHours }) {
		return true
	}
	if n.meetsEndpoint {
		return false
	}
	var peerRate Mean
	for i := range n.events {
		peer := &m.Nodes[n.events[i].peer]
		if !peer.meetsEndpoint && 1.5*peer.encounterRate > n.encounterRate {
			return false
		}
		peerRate.Add(peer.encounterRate, 1)
	}
	return n.encounterRate > peerRate.Get(0)
}

// listLastRoundTrip returns the recent events from the last but one stay at the vehicle's last station.
func (m *Model) listLastRoundTrip(n *Node) []event {
	events, station, stayCount := n.listRecentEvents(), int32(-1), 0
	for i := len(events) - 1; i > 0; i-- {
		if station < 0 && m.Nodes[events[i].peer].Role == fleet.RoleStation {
			station = events[i].peer
		}
		if events[i].peer == station && events[i-1].peer != station {
			if stayCount++; stayCount == 2 {
				return events[i:]
			}
		}
	}
	return events
}
