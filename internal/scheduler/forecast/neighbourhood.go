package forecast

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// The work of a fit grows with the square of its vehicles. A model of a larger fleet than maxNodeCount therefore has only
// the neighbourhood of one contact, with up to maxVehicleCount vehicles.
const maxNodeCount, maxVehicleCount = 192, 96

// listModelledNodes returns the nodes with a profile that a model for a contact of self with peer has, in ascending order,
// and whether it omits any.
func listModelledNodes(ledger *custody.Ledger, self, peer, base fleet.NodeID) (ids []fleet.NodeID, isPartial bool) {
	for id := range ledger.Profiles() {
		if len(ids) == maxNodeCount {
			return listNeighbourhood(ledger, self, peer, base), true
		}
		ids = append(ids, id)
	}
	return ids, false
}

// listNeighbourhood searches the contact histories breadth first, and each from its newest visit. Each vehicle brings the
// fixed nodes at which it calls, so that its route is complete. The visits of the base and of other gateways lead to the
// whole fleet, and are not followed.
func listNeighbourhood(ledger *custody.Ledger, self, peer, base fleet.NodeID) []fleet.NodeID {
	// A node adds only this many vehicles in one turn, so that a busy one does not displace the peers of the others.
	const turnVehicleCount = 8
	isListed, vehicleCount := map[fleet.NodeID]bool{}, 0
	var queue [][]custody.Visit // those that each node has yet to follow
	var addNode func(id fleet.NodeID) (isVehicle bool)
	isFixed := func(id fleet.NodeID, profile *custody.Profile) bool {
		return profile.Role != fleet.RoleRelay || fleet.IsFixedKind(profile.VehicleKind) || id == base
	}
	addNode = func(id fleet.NodeID) (isVehicle bool) {
		profile := ledger.GetProfile(id)
		if isListed[id] || profile == nil || len(isListed) >= maxNodeCount {
			return false
		}
		isListed[id] = true
		if id == self || id == peer || id != base && ledger.GetUplink(id) == nil {
			queue = append(queue, profile.Visits)
		}
		if isFixed(id, profile) {
			return false
		}
		vehicleCount++
		for _, visit := range slices.Backward(profile.Visits) {
			if other := ledger.GetProfile(visit.Peer); !isListed[visit.Peer] && other != nil && isFixed(visit.Peer, other) {
				addNode(visit.Peer)
			}
		}
		return true
	}
	for _, id := range []fleet.NodeID{base, self, peer} {
		if addNode(id); ledger.GetProfile(id) != nil {
			isListed[id] = true // also if the previous one has filled the list
		}
	}
	for ; len(queue) > 0 && vehicleCount < maxVehicleCount && len(isListed) < maxNodeCount; queue = queue[1:] {
		visits := queue[0]
		for addedCount := 0; len(visits) > 0 && addedCount < turnVehicleCount; visits = visits[:len(visits)-1] {
			if addNode(visits[len(visits)-1].Peer) {
				addedCount++
			}
		}
		if len(visits) > 0 {
			queue = append(queue, visits)
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

// IsValidFor reports whether the model has all that a contact with peer concerns.
func (m *Model) IsValidFor(peer fleet.NodeID) bool {
	_, isKnown := m.indexes[peer]
	return isKnown && (!m.isPartial || m.peer == peer)
}

// IsPartial reports whether the model has only the neighbourhood of one contact.
func (m *Model) IsPartial() bool { return m.isPartial }
