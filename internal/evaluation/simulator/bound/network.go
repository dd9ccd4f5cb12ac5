package bound

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"courier/internal/evaluation/maxflow"
	"courier/internal/evaluation/scenario"
)

const (
	// A network cuts time into slots such that a contact has about slicesPerContact slices, and
	// all contacts together at least minSliceCount.
	slicesPerContact = 3
	minSliceCount    = 5000

	unlimitedBytes = 2 * scenario.MaxBytes
)

// network is the time-expanded contact graph of some stations. It has a vertex for each node and
// time slot in which the node has a contact. Data crosses any number of links within a slot, which
// understates a latency by less than two slots.
type network struct {
	slotSeconds  float64
	base         int
	stations     []int
	timelines    [][]slotVertex // by node, in ascending order of slots
	storageBytes []int64        // by node
	vertexCount  int32
	edges        []maxflow.Edge
}

type slotVertex struct {
	slot   int64
	vertex int32
}

// contactSlice is the part of a contact in one slot.
type contactSlice struct {
	slot          int64
	nodeA, nodeB  int
	capacityBytes int64
}

func newNetwork(s *scenario.Scenario, contacts []scenario.Contact, stations []int, hasQuotas bool) *network {
	n := &network{base: s.BaseIndex(), stations: stations, timelines: make([][]slotVertex, len(s.Nodes)), vertexCount: maxflow.Sink + 1}
	n.storageBytes = slices.Repeat([]int64{unlimitedBytes}, len(s.Nodes))
	for index, node := range s.Nodes {
		if hasQuotas && node.Role == scenario.RoleRelay {
			n.storageBytes[index] = node.DiskBytes
		}
	}
	contacts = n.selectReachable(contacts)
	totalSeconds := 0.0
	for _, contact := range contacts {
		totalSeconds += contact.EndSeconds - contact.StartSeconds
	}
	n.slotSeconds = max(totalSeconds/float64(max(slicesPerContact*len(contacts), minSliceCount)), 0.001)
	for _, slice := range n.sliceContacts(contacts) {
		link := maxflow.Edge{
			From: n.addVertex(slice.nodeA, slice.slot), To: n.addVertex(slice.nodeB, slice.slot),
			ForwardBytes: slice.capacityBytes, BackwardBytes: slice.capacityBytes,
		}
		switch n.base {
		case slice.nodeA:
			link.ForwardBytes = 0
		case slice.nodeB:
			link.BackwardBytes = 0
		}
		n.edges = append(n.edges, link)
	}
	return n
}

// selectReachable returns the contacts of the nodes that are linked to a station other than through the base.
func (n *network) selectReachable(contacts []scenario.Contact) []scenario.Contact {
	isReachable := make([]bool, len(n.timelines))
	for _, station := range n.stations {
		isReachable[station] = true
	}
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, c := range contacts {
			if isReachable[c.NodeA] != isReachable[c.NodeB] && c.NodeA != n.base && c.NodeB != n.base {
				isReachable[c.NodeA], isReachable[c.NodeB], hasGrown = true, true, true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(contacts), func(c scenario.Contact) bool { return !isReachable[c.NodeA] && !isReachable[c.NodeB] })
}

func (n *network) getSlot(seconds float64) int64 { return int64(seconds / n.slotSeconds) }

// sliceContacts returns the slices of contacts in ascending order of slots.
func (n *network) sliceContacts(contacts []scenario.Contact) []contactSlice {
	var sliced []contactSlice
	for _, contact := range contacts {
		for slot := n.getSlot(contact.StartSeconds); slot <= n.getSlot(contact.EndSeconds); slot++ {
			seconds := min(contact.EndSeconds, float64(slot+1)*n.slotSeconds) - max(contact.StartSeconds, float64(slot)*n.slotSeconds)
			if capacity := math.Ceil(seconds * contact.BytesPerSecond()); capacity > 0 {
				sliced = append(sliced, contactSlice{slot, contact.NodeA, contact.NodeB, int64(min(capacity, float64(unlimitedBytes)))})
			}
		}
	}
	slices.SortStableFunc(sliced, func(a, b contactSlice) int { return cmp.Compare(a.slot, b.slot) })
	return sliced
}

// addVertex returns the vertex of node in slot, which must not precede the node's last slot. A new
// vertex inherits what the node stored in its previous one.
func (n *network) addVertex(node int, slot int64) int32 {
	timeline := n.timelines[node]
	if len(timeline) > 0 {
		last := timeline[len(timeline)-1]
		if last.slot == slot {
			return last.vertex
		}
		n.edges = append(n.edges, maxflow.Edge{From: last.vertex, To: n.vertexCount, ForwardBytes: n.storageBytes[node]})
	}
	n.timelines[node] = append(timeline, slotVertex{slot, n.vertexCount})
	n.vertexCount++
	return n.vertexCount - 1
}

// countSlotsBefore returns the number of vertices of node that precede slot.
func (n *network) countSlotsBefore(node int, slot int64) int {
	return sort.Search(len(n.timelines[node]), func(i int) bool { return n.timelines[node][i].slot >= slot })
}

// computeFlow returns the maximum flow when each file of the network's stations supplies its size times load
// at its offer time, and the base demands that size deadlineSeconds later. It omits the files that cannot arrive by then.
func (n *network) computeFlow(offers [][]offer, deadlineSeconds, load float64) int64 {
	supplyBytes := make([]int64, n.vertexCount)
	demands := make([]maxflow.Edge, len(n.timelines[n.base]))
	for index, entry := range n.timelines[n.base] {
		demands[index] = maxflow.Edge{From: entry.vertex, To: maxflow.Sink}
	}
	for _, station := range n.stations {
		for _, o := range offers[station] {
			if o.earliestSeconds-o.seconds > deadlineSeconds {
				continue
			}
			supplyIndex := n.countSlotsBefore(station, n.getSlot(o.seconds))
			demandIndex := n.countSlotsBefore(n.base, n.getSlot(o.seconds+deadlineSeconds)+1) - 1
			if supplyIndex < len(n.timelines[station]) && demandIndex >= 0 {
				sizeBytes := scenario.ScaleBytes(o.sizeBytes, load)
				supplyBytes[n.timelines[station][supplyIndex].vertex] += sizeBytes
				demands[demandIndex].ForwardBytes += sizeBytes
			}
		}
	}
	return maxflow.Compute(supplyBytes, slices.Concat(demands, n.edges))
}
