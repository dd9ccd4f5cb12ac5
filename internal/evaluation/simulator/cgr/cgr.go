// Package cgr is contact graph routing on the true plan of a scenario: a latency that can be attained,
// but only by knowing the future.
//
// One router, which sees every node, books a single copy of each file along the earliest path that has
// link time and disk space left. When a hop fails, it books a new path from the nodes that have the
// pieces. The transfers are simulated like those of any policy, with gossip, admission and acks.
package cgr

import (
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// bundle is some data pieces of a file that travel on one route.
type bundle struct {
	route
	header  manifest.Header
	indexes piece.IndexSet
}

// router is the policy of every node.
type router struct {
	*plan
	getSeconds  func() float64
	nodeIndexes map[fleet.NodeID]int
	schedulers  []*scheduler.Scheduler // by node
	// peerSides has the receiving side of each open contact.
	peerSides map[*scheduler.Contact]*side
	bundles   map[manifest.FileID][]*bundle
}

// NewFactory returns the policy of every node in one run of s. getSeconds returns the scenario time.
func NewFactory(s *scenario.Scenario, getSeconds func() float64) scheduler.PolicyFactory {
	r := &router{
		plan:        newPlan(s),
		getSeconds:  getSeconds,
		nodeIndexes: map[fleet.NodeID]int{},
		schedulers:  make([]*scheduler.Scheduler, len(s.Nodes)),
		peerSides:   map[*scheduler.Contact]*side{},
		bundles:     map[manifest.FileID][]*bundle{},
	}
	for index, node := range s.Nodes {
		r.nodeIndexes[fleet.ComputeNodeID(node.Name)] = index
	}
	return func(node *scheduler.Scheduler) scheduler.Policy {
		r.schedulers[r.nodeIndexes[node.Config().Self]] = node
		return r
	}
}

// NewPlanner implements [scheduler.Policy]. A file is booked when its station first ranks it.
func (r *router) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	hop := r.findOpenSide(r.nodeIndexes[c.Peer().ID], r.nodeIndexes[c.Scheduler().Config().Self], r.getSeconds())
	r.peerSides[c] = hop
	return scheduler.RankFunc(func(_ *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		if _, isBooked := r.bundles[f.ID]; !isBooked {
			r.bundles[f.ID] = nil
			r.bookPieces(f.Header, piece.NewIndexRange(0, int(f.K)))
		}
		var indexes piece.IndexSet
		for _, b := range r.bundles[f.ID] {
			if slices.Contains(b.hops, hop) {
				indexes = indexes.Union(b.indexes.Intersect(demand.Indexes))
			}
		}
		return scheduler.Proposal{File: f, Indexes: indexes, Count: indexes.Len(), Rank: -float64(f.AcceptedAt)}, !indexes.IsEmpty()
	}).NewPlanner(c)
}

// bookPieces routes indexes from the nodes that have all of them, on as many routes as they need.
func (r *router) bookPieces(header manifest.Header, indexes piece.IndexSet) {
	var sources []int
	for node := range r.schedulers {
		if indexes.Subtract(r.getStoredIndexes(node, header.ID)).IsEmpty() {
			sources = append(sources, node)
		}
	}
	pieceBytes := getPieceBytes(header)
	for !indexes.IsEmpty() {
		best := r.findRoute(sources, r.getSeconds(), pieceBytes)
		if len(best.hops) == 0 {
			return
		}
		pieceCount := max(int(min(best.capacityBytes/pieceBytes, float64(indexes.Len()))), 1)
		b := &bundle{best, header, indexes.TakeLowest(pieceCount)}
		r.bookBytes(b.hops, b.arrivalSeconds, float64(pieceCount)*pieceBytes)
		r.bundles[header.ID] = append(r.bundles[header.ID], b)
		for _, hop := range b.hops {
			hop.bundles = append(hop.bundles, b)
		}
		indexes = indexes.Subtract(b.indexes)
	}
}

func (r *router) getStoredIndexes(node int, id manifest.FileID) piece.IndexSet {
	if f := r.schedulers[node].FindFile(id); f != nil {
		return f.Indexes
	}
	return piece.IndexSet{}
}

// ObserveTransfer implements [scheduler.Observer].
func (*router) ObserveTransfer(*scheduler.Contact, *scheduler.File, piece.IndexSet) {}

// ObserveEnd implements [scheduler.Observer]. It routes again the pieces that the peer did not get.
func (r *router) ObserveEnd(c *scheduler.Contact, _ int64) {
	hop := r.peerSides[c]
	delete(r.peerSides, c)
	delivered := r.schedulers[r.base].Ledger().Delivered()
	for _, b := range hop.bundles {
		id := b.header.ID
		missing := b.indexes.Subtract(r.getStoredIndexes(hop.node, id)).Subtract(r.getStoredIndexes(r.base, id))
		if missing.IsEmpty() || delivered.Contains(id) {
			continue
		}
		b.indexes = b.indexes.Subtract(missing)
		r.bookBytes(b.hops[slices.Index(b.hops, hop):], b.arrivalSeconds, -float64(missing.Len())*getPieceBytes(b.header))
		r.bookPieces(b.header, missing)
	}
}

// getPieceBytes returns what is booked for one piece, on a link and on a disk.
func getPieceBytes(header manifest.Header) float64 {
	return float64(header.PieceBytes() + scheduler.TypicalManifestBytes)
}
