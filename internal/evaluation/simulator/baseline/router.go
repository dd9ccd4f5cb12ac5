package baseline

import (
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// rules are what distinguishes one baseline from the others, on one node.
type rules interface {
	// beginContact is called before gossip. It returns the ranking of files for a peer that is a relay.
	beginContact(c *scheduler.Contact) scheduler.RankFunc
	// isNextHop is called once after gossip. It reports whether the relay at the other end of c gets any file.
	isNextHop(c *scheduler.Contact) bool
	// recordCopy reports that the relay at the other end of c has stored more pieces of f.
	recordCopy(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet)
}

// router adapts rules to [scheduler.Policy]. It offers the base everything, oldest first.
type router struct {
	rules rules
	// proposed has, for each contact, what the peer held of each file when it was last proposed.
	proposed map[*scheduler.Contact]map[*scheduler.File]piece.IndexSet
}

// newFactory returns a factory of routers. The rules of each node are created once and outlive its
// restarts, as if their state were on disk.
func newFactory[T any](newRules func(*nodeState[T]) rules) scheduler.PolicyFactory {
	nodes, nodeRules := map[fleet.NodeID]*nodeState[T]{}, map[fleet.NodeID]rules{}
	return func(s *scheduler.Scheduler) scheduler.Policy {
		id := s.Config().Self
		if nodes[id] == nil {
			nodes[id] = &nodeState[T]{
				nodes:     nodes,
				id:        id,
				isStation: s.Config().Role == fleet.RoleStation,
				chunks:    map[custody.Chunk]*[custody.ChunkSize]T{},
			}
			nodeRules[id] = newRules(nodes[id])
		}
		s.Ledger().Watch(func(_, added *custody.Record) {
			if added != nil && added.Body.Kind() == custody.KindAck {
				nodes[id].removeSettled(s.Ledger().Settled())
			}
		})
		return &router{nodeRules[id], map[*scheduler.Contact]map[*scheduler.File]piece.IndexSet{}}
	}
}

// NewPlanner implements [scheduler.Policy].
func (r *router) NewPlanner(c *scheduler.Contact) scheduler.Planner {
	rank := r.rules.beginContact(c)
	if c.Peer().Role == fleet.RoleBase {
		return scheduler.RankFunc(rankDelivery).NewPlanner(c)
	}
	r.proposed[c] = map[*scheduler.File]piece.IndexSet{}
	isNextHop := sync.OnceValue(func() bool { return r.rules.isNextHop(c) })
	return &planner{Planner: rank.NewPlanner(c), router: r, contact: c, isNextHop: isNextHop}
}

func rankDelivery(_ *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
	return scheduler.Proposal{File: f, Count: demand.Count, Rank: computeRank(f, 0, float64(f.AcceptedAt))}, true
}

// ObserveTransfer implements [scheduler.Observer].
func (r *router) ObserveTransfer(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet) {
	delete(r.proposed[c], f)
	if c.Peer().Role == fleet.RoleRelay && !stored.IsEmpty() {
		r.rules.recordCopy(c, f, stored)
	}
}

// ObserveEnd implements [scheduler.Observer]. It counts the confirmed part of each cut transfer.
func (r *router) ObserveEnd(c *scheduler.Contact, _ int64) {
	for f, heldBefore := range r.proposed[c] {
		r.ObserveTransfer(c, f, c.GetPeerIndexes(f).Subtract(heldBefore).Intersect(f.Indexes))
	}
	delete(r.proposed, c)
}

// planner sends a file to one relay at a time, so that concurrent contacts do not spend the same copy.
type planner struct {
	scheduler.Planner
	router    *router
	contact   *scheduler.Contact
	isNextHop func() bool
	// lastFile is that of the latest proposal, which the contact may have withheld.
	lastFile *scheduler.File
}

func (p *planner) Reset() {
	if p.contact.Scheduler().FileCount() > 0 && p.isNextHop() {
		p.Planner.Reset()
	}
}

func (p *planner) Update(f *scheduler.File) {
	if p.isNextHop() {
		p.Planner.Update(f)
	}
}

func (p *planner) Next() (scheduler.Proposal, bool) {
	if p.lastFile != nil && !p.contact.IsOffered(p.lastFile) {
		delete(p.router.proposed[p.contact], p.lastFile)
	}
	for {
		proposal, ok := p.Planner.Next()
		if !ok {
			return proposal, false
		}
		if !p.isProposedElsewhere(proposal.File) {
			p.lastFile = proposal.File
			p.router.proposed[p.contact][proposal.File] = p.contact.GetPeerIndexes(proposal.File)
			return proposal, true
		}
	}
}

func (p *planner) isProposedElsewhere(f *scheduler.File) bool {
	for c := range p.router.proposed {
		if c != p.contact && c.IsOffered(f) {
			return true
		}
	}
	return false
}

// computeRank orders by priority, then by ascending level, then by ascending key. level is below
// 2^18 and key below 2^32.
func computeRank(f *scheduler.File, level int, key float64) float64 {
	class := [...]int{manifest.PriorityUrgent: 0, manifest.PriorityNormal: 1, manifest.PriorityBulk: 2}[f.Priority]
	return -(float64(class<<18+level)*(1<<32) + key)
}

// resendTimer makes a holder start again on a file that has no ack some time after it was last sent.
type resendTimer struct{ sentAt fleet.Time }

// hasExpired is always false for a timeoutSeconds of 0.
func (t resendTimer) hasExpired(now fleet.Time, timeoutSeconds float64) bool {
	return timeoutSeconds > 0 && float64(now-t.sentAt) > timeoutSeconds
}
