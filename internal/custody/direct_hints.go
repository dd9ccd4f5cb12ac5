package custody

import (
	"maps"
	"slices"

	"courier/internal/fleet"
)

// minDirectRelayCount is the number of open contacts with other relays from which a peer is not sent their hints. With fewer,
// forwarding costs little, and an outdated profile of the peer would often delay hints past its first plan.
const minDirectRelayCount = 4

// directRelays has the relays whose hints a peer is not sent, because its profile shows an open contact with them. Each of
// n connected relays would otherwise forward every hint to all the others. See journal/gossip-in-a-mesh.md.
type directRelays struct {
	// source is the peer's profile from which nodes was derived.
	source *Profile
	nodes  map[fleet.NodeID]bool
}

// findOpenRelayVisits returns the relays whose newest visit has not ended. p may be nil.
func (p *Profile) findOpenRelayVisits() map[fleet.NodeID]bool {
	if p == nil {
		return nil
	}
	isOpen := map[fleet.NodeID]bool{}
	for _, visit := range p.Visits {
		if delete(isOpen, visit.Peer); visit.PeerRole == fleet.RoleRelay && visit.LinkBytes == 0 {
			isOpen[visit.Peer] = true
		}
	}
	return isOpen
}

// updateDirectRelays calls visit for the feeds of each relay that has left peer.direct since the previous call.
func (l *Ledger) updateDirectRelays(peer *Summary, visit func(topic)) {
	previous, profile := peer.direct, l.GetProfile(peer.node)
	if profile == previous.source {
		return
	}
	nodes := profile.findOpenRelayVisits()
	if maps.DeleteFunc(nodes, func(node fleet.NodeID, _ bool) bool { return node == l.self.id || node == peer.node }); len(nodes) < minDirectRelayCount {
		nodes = nil
	}
	peer.direct = directRelays{profile, nodes}
	for _, node := range slices.Sorted(maps.Keys(previous.nodes)) {
		if a := l.authorByID[node]; a != nil && !nodes[node] {
			for _, f := range a.feeds {
				visit(topic{node: node, station: f.station})
			}
		}
	}
}
