package cgr

import (
	"math"
	"slices"
	"sort"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
)

const (
	// bookableLinkShare leaves room on each contact for gossip and framing.
	bookableLinkShare = 0.98
	// bookableDiskShare leaves room on each relay for what its admission rule reserves.
	bookableDiskShare = 0.95
)

// plan is the true contacts of a scenario, and what has been booked on them.
type plan struct {
	base    int
	windows []window // ascending by start
	// sidesByNode has the sides of each node's windows, in the same order.
	sidesByNode [][]*side
}

// window is one contact.
type window struct {
	scenario.Contact
	// maxEndSeconds is the latest end of this and all earlier windows.
	maxEndSeconds float64
	bookedBytes   float64
	sides         [2]side
}

// side is one node's end of a window, at which the node receives.
type side struct {
	*window
	node, peer int
	// position is the index of the side in plan.sidesByNode.
	position int
	// ackSeconds is the time up to which the node has the base's acks during the window.
	ackSeconds float64
	// freeBytes is the node's disk space after the window.
	freeBytes float64
	// bundles are those that the node is to receive.
	bundles []*bundle
}

func newPlan(s *scenario.Scenario) *plan {
	contacts := s.ListUsableContacts()
	p := &plan{base: s.BaseIndex(), windows: make([]window, len(contacts)), sidesByNode: make([][]*side, len(s.Nodes))}
	ackSeconds, maxEndSeconds := make([]float64, len(s.Nodes)), 0.0
	for index, contact := range contacts {
		maxEndSeconds = max(maxEndSeconds, contact.EndSeconds)
		w := &p.windows[index]
		*w = window{Contact: contact, maxEndSeconds: maxEndSeconds}
		ackSeconds[p.base] = contact.EndSeconds
		for i, node := range contact.Pair() {
			peer := contact.Pair()[1-i]
			ackSeconds[node] = max(ackSeconds[node], ackSeconds[peer])
			w.sides[i] = side{window: w, node: node, peer: peer, position: len(p.sidesByNode[node]), ackSeconds: ackSeconds[node]}
			if s.Nodes[node].Role != scenario.RoleStation {
				w.sides[i].freeBytes = bookableDiskShare * float64(s.Nodes[node].DiskBytes)
			}
			p.sidesByNode[node] = append(p.sidesByNode[node], &w.sides[i])
		}
	}
	return p
}

// listWindowsAfter returns a suffix of the windows that includes all which end after seconds.
func (p *plan) listWindowsAfter(seconds float64) []window {
	return p.windows[sort.Search(len(p.windows), func(i int) bool { return p.windows[i].maxEndSeconds > seconds }):]
}

// findOpenSide returns the side of node in its window with peer that starts at nowSeconds.
func (p *plan) findOpenSide(node, peer int, nowSeconds float64) *side {
	sides := p.sidesByNode[node]
	sides = sides[sort.Search(len(sides), func(i int) bool { return sides[i].StartSeconds >= nowSeconds }):]
	return sides[slices.IndexFunc(sides, func(s *side) bool { return s.peer == peer })]
}

// getSendSeconds returns when data that the sender has from readySeconds can start to cross w.
func (w *window) getSendSeconds(readySeconds float64) float64 {
	return max(readySeconds, w.StartSeconds+simulator.HandshakeRoundTrips*w.RTTMilliseconds/1000+w.bookedBytes/w.getBookableRate())
}

func (w *window) getBookableRate() float64 { return bookableLinkShare * w.BytesPerSecond() }

// route is a path to the base.
type route struct {
	hops           []*side
	arrivalSeconds float64
	capacityBytes  float64
}

// findRoute returns the route on which a piece of pieceBytes reaches the base first from any of
// sources. The route has no hops if there is none.
//
// It scans the windows in order of their start, and again while that improves an arrival, because a long
// window can carry what a later one has brought.
func (p *plan) findRoute(sources []int, nowSeconds, pieceBytes float64) route {
	arrivalSeconds, lastHops := scenario.NewDeliveryTimes(len(p.sidesByNode)), make([]*side, len(p.sidesByNode))
	for _, node := range sources {
		arrivalSeconds[node] = nowSeconds
	}
	windows := p.listWindowsAfter(nowSeconds)
	for hasImproved := true; hasImproved; {
		hasImproved = false
		for index := 0; index < len(windows) && windows[index].StartSeconds < arrivalSeconds[p.base]; index++ {
			for i := range windows[index].sides {
				hop := &windows[index].sides[i]
				if arrivalSeconds[hop.peer] >= arrivalSeconds[hop.node] || hop.freeBytes < pieceBytes {
					continue
				}
				seconds := hop.getSendSeconds(arrivalSeconds[hop.peer]) + pieceBytes/hop.getBookableRate()
				if seconds < min(hop.EndSeconds, arrivalSeconds[hop.node]) {
					arrivalSeconds[hop.node], lastHops[hop.node] = seconds, hop
					hasImproved = true
				}
			}
		}
	}
	r := route{arrivalSeconds: arrivalSeconds[p.base], capacityBytes: math.Inf(1)}
	for hop := lastHops[p.base]; hop != nil; hop = lastHops[hop.peer] {
		linkBytes := (hop.EndSeconds - hop.getSendSeconds(arrivalSeconds[hop.peer])) * hop.getBookableRate()
		r.capacityBytes = min(r.capacityBytes, linkBytes, hop.freeBytes)
		r.hops = append(r.hops, hop)
	}
	slices.Reverse(r.hops)
	return r
}

// bookBytes reserves each of hops, and its receiver's disk until the ack of a delivery at
// arrivalSeconds gets there. A negative byteCount cancels a booking.
func (p *plan) bookBytes(hops []*side, arrivalSeconds, byteCount float64) {
	for _, hop := range hops {
		hop.bookedBytes += byteCount
		for _, later := range p.sidesByNode[hop.node][hop.position:] {
			if later.ackSeconds >= arrivalSeconds {
				break
			}
			later.freeBytes -= byteCount
		}
	}
}
