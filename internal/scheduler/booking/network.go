// Package booking routes loads through one sampled future of a fleet, and derives from the result what
// a byte costs at each node.
//
// [Network.BookLoad] reserves capacity along whole paths, earliest arrival first. [Network.ComputePrices]
// then gives every contact and disk that has filled up a price: the cost that one more byte on it adds to
// all other loads. [Network.FindRoutes] returns the cheapest route of each node at those prices. Times
// are hours from now.
package booking

import (
	"math"
	"slices"
)

// Never is the arrival time of bytes that have no path.
const Never = math.MaxFloat32 / 4

// Resource is the capacity of a contact or of a disk.
type Resource int32

// Unlimited is a resource that never fills up.
const Unlimited Resource = 0

type resource struct{ freeBytes, price float32 }

// arc is one direction of a contact. It is also a vertex of the time-expanded graph: bytes that are at
// the sender before the contact either cross it or wait for the sender's next arc.
type arc struct {
	hours, risk float32
	sender      int32
	link, disk  Resource
	// afterWait and afterCross are the next arcs of the sender and of the receiver.
	afterWait, afterCross int32
	// arrivalHours is a lower bound of the earliest arrival from here. It is exact while revision equals
	// the network's, and isCrossed then tells which way leads to it.
	arrivalHours float32
	revision     int32
	isCrossed    bool
	// isFull lets the arcs that wait for this one skip it.
	isFull bool
}

const (
	// noArc follows a node's last arc. It is a real element of Network.arcs, from which nothing arrives.
	noArc = 0
	// atBase is the afterCross of an arc to the base.
	atBase = -1
)

// Network is a time-expanded graph with its bookings. The zero value is ready for [Network.Reset], which
// reuses its memory.
type Network struct {
	base int32
	// hopHours is added to the arrival time for each contact, so that a path with fewer hops wins a near tie.
	hopHours  float32
	arcs      []arc
	firstArcs []int32
	resources []resource
	// revision increases whenever a resource fills up.
	revision int32

	loads         []bookedLoad
	paths         []bookedPath
	pathResources []Resource
}

// Reset empties the network. Nodes are numbered from 0 to nodeCount-1.
func (n *Network) Reset(nodeCount int, base int32, hopHours float32) {
	n.base, n.hopHours, n.revision = base, hopHours, 0
	n.arcs = append(n.arcs[:0], arc{hours: Never, arrivalHours: Never})
	n.firstArcs = slices.Grow(n.firstArcs[:0], nodeCount)[:nodeCount]
	n.resources = append(n.resources[:0], resource{freeBytes: math.MaxFloat32})
	n.loads, n.paths, n.pathResources = n.loads[:0], n.paths[:0], n.pathResources[:0]
}

// AddResource returns a new resource.
func (n *Network) AddResource(freeBytes float32) Resource {
	n.resources = append(n.resources, resource{freeBytes: freeBytes})
	return Resource(len(n.resources) - 1)
}

// AddArc lets sender pass bytes to receiver, which use up link and disk. risk is the probability that
// the sender does not pass them although it could. Calls ascend by time.
func (n *Network) AddArc(hours, risk float32, sender, receiver int32, link, disk Resource) {
	if n.resources[disk].freeBytes > 0 && n.resources[link].freeBytes > 0 {
		n.arcs = append(n.arcs, arc{hours: hours, risk: risk, sender: sender, afterCross: receiver, link: link, disk: disk})
	}
}

// ConnectArcs completes the graph after the last [Network.AddArc].
func (n *Network) ConnectArcs() {
	clear(n.firstArcs)
	n.firstArcs[n.base] = atBase
	for i := len(n.arcs) - 1; i > noArc; i-- {
		a := &n.arcs[i]
		a.afterWait, a.afterCross = n.firstArcs[a.sender], n.firstArcs[a.afterCross]
		if a.afterCross != noArc { // nothing waits for an arc that leads nowhere
			n.firstArcs[a.sender] = int32(i)
		}
		n.chooseWay(a)
	}
	n.firstArcs[n.base] = noArc
}

// chooseWay updates a from the bounds of its two successors. A tie crosses, which leaves the later
// contact to bytes that do not exist yet.
func (n *Network) chooseWay(a *arc) {
	for n.arcs[a.afterWait].isFull {
		a.afterWait = n.arcs[a.afterWait].afterWait
	}
	a.arrivalHours, a.isCrossed = n.arcs[a.afterWait].arrivalHours, false
	if n.resources[a.link].freeBytes <= 0 || n.resources[a.disk].freeBytes <= 0 {
		a.isFull = true
		return
	}
	crossedHours := a.hours
	if a.afterCross != atBase {
		crossedHours = n.arcs[a.afterCross].arrivalHours + n.hopHours
	}
	if crossedHours <= a.arrivalHours {
		a.arrivalHours, a.isCrossed = crossedHours, true
	}
}

func (a *arc) getSuccessor() int32 {
	if a.isCrossed {
		return a.afterCross
	}
	return a.afterWait
}

// findArrival returns the earliest arrival from an arc over the capacity that is left. Bookings only
// delay arrivals, so an outdated value is a lower bound, and only the better successor needs an update.
func (n *Network) findArrival(index int32) float32 {
	a := &n.arcs[index]
	for a.revision != n.revision && a.arrivalHours < Never {
		n.chooseWay(a)
		successor := a.getSuccessor()
		if successor == atBase {
			a.revision = n.revision
		} else if boundHours := n.arcs[successor].arrivalHours; n.findArrival(successor) == boundHours {
			a.revision = n.revision
		}
	}
	return a.arrivalHours
}

// Position is a node at some time.
type Position int32

// GetPosition returns the position of a node before all its contacts.
func (n *Network) GetPosition(node int32) Position { return Position(n.firstArcs[node]) }

// WaitUntil returns the position of the same node at hours, or p if that is later.
func (n *Network) WaitUntil(p Position, hours float32) Position {
	for n.arcs[p].hours < hours {
		p = Position(n.arcs[p].afterWait)
	}
	return p
}

// FindArrival returns the earliest arrival from p over the capacity that is left, or [Never].
func (n *Network) FindArrival(p Position) float32 { return n.findArrival(int32(p)) }

// Source is a position from which up to Bytes of a load can start.
type Source struct {
	Position Position
	Bytes    float32
}

type bookedLoad struct {
	urgency Urgency
	// The load's paths end at pathEnd in Network.paths.
	pathEnd int32
}

type bookedPath struct {
	arrivalHours float32
	// filled is the resource that this booking used up, or Unlimited.
	filled Resource
	// The path uses Network.pathResources[start:end].
	start, end int32
}

// BookLoad reserves the earliest paths for bytes, and returns the arrival of the last byte or [Never].
// The most urgent load is booked first. It modifies sources.
func (n *Network) BookLoad(urgency Urgency, bytes float32, sources []Source) (arrivalHours float32) {
	for negligibleBytes := bytes / 1024; ; {
		source := n.findBestSource(sources)
		if source == nil {
			n.paths = append(n.paths, bookedPath{arrivalHours: Never})
			break
		}
		bookedBytes := n.bookPath(source.Position, min(bytes, source.Bytes))
		source.Bytes -= bookedBytes
		bytes -= bookedBytes
		if bytes <= negligibleBytes {
			break
		}
	}
	n.loads = append(n.loads, bookedLoad{urgency: urgency, pathEnd: int32(len(n.paths))})
	return n.paths[len(n.paths)-1].arrivalHours
}

// findBestSource returns the source with the earliest arrival, or nil if none has a path.
func (n *Network) findBestSource(sources []Source) *Source {
	for {
		var best *Source
		bestHours := float32(Never)
		for i := range sources {
			if hours := n.arcs[sources[i].Position].arrivalHours; hours < bestHours && sources[i].Bytes > 0 {
				best, bestHours = &sources[i], hours
			}
		}
		if best == nil || n.findArrival(int32(best.Position)) == bestHours {
			return best
		}
	}
}

// bookPath reserves up to bytes along the path that findArrival has found, and returns how many.
func (n *Network) bookPath(start Position, bytes float32) float32 {
	path := bookedPath{start: int32(len(n.pathResources))}
	for index := int32(start); index != atBase; index = n.arcs[index].getSuccessor() {
		if a := &n.arcs[index]; a.isCrossed {
			n.pathResources = append(n.pathResources, a.link, a.disk)
			path.arrivalHours = a.hours
		}
	}
	path.end = int32(len(n.pathResources))
	for _, r := range n.pathResources[path.start:] {
		if n.resources[r].freeBytes <= bytes {
			bytes, path.filled = n.resources[r].freeBytes, r
		}
	}
	for _, r := range n.pathResources[path.start:] {
		n.resources[r].freeBytes -= bytes
	}
	if path.filled != Unlimited {
		n.revision++
	}
	n.paths = append(n.paths, path)
	return bytes
}
