package scheduler

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// Peer is the other end of a contact.
type Peer struct {
	ID   fleet.NodeID
	Role fleet.Role
	Kind string
	// Limit is nil unless the link is metered or reserved for some priorities.
	Limit *LinkLimit
}

// PeerState is what a receiver tells the sender about its store.
type PeerState struct {
	Usage    piece.Usage
	Prefixes []piece.Prefix
}

// Contact is this node's side of one link, as sender and as receiver.
type Contact struct {
	scheduler *Scheduler
	peer      Peer
	now       fleet.Time
	// earlierLinkBytes are those of the visit that this contact continues.
	earlierLinkBytes int64

	planner   Planner
	hasPlan   bool
	plannedAt fleet.Time
	peerUsage piece.Usage
	space     peerSpace
	// peerStateCount counts the calls of UpdatePeer.
	peerStateCount int
	prefixes       map[manifest.FileID]piece.IndexSet
	// offered has the unconfirmed transfer of each file; a file has at most one per contact.
	offered map[manifest.FileID]Transfer
	// offeredBytes is the payload of offered.
	offeredBytes int64
	declined     map[*File]bool
	holdings     holdingsCache
	// ownRank and peerRank are the quantized ranks of each end's latest offer. hasPeerOffer is set if the peer has not made that one yet.
	ownRank, peerRank int32
	hasPeerOffer      bool
	turn              turnState

	admitted     map[manifest.FileID]reservation
	conflictAges map[manifest.FileID]int
	// hasDeclined is set when Admit refuses pieces for a reason that can end.
	hasDeclined bool
	isRetryDue  bool
	baseRound   *baseRound // nil until the base refuses an offer for lack of space
	eviction    *piece.Eviction
}

// BeginContact records a visit and publishes it. The caller calls it before summarizing the ledger,
// and later calls [Contact.End].
func (s *Scheduler) BeginContact(now fleet.Time, peer Peer) *Contact {
	c := &Contact{
		scheduler: s,
		peer:      peer,
		now:       now,
		prefixes:  map[manifest.FileID]piece.IndexSet{},
		offered:   map[manifest.FileID]Transfer{},
		declined:  map[*File]bool{},
		admitted:  map[manifest.FileID]reservation{},

		conflictAges: map[manifest.FileID]int{},
	}
	s.noteRole(peer.ID, peer.Role)
	s.beginStayContact(now, peer)
	s.publishBacklogOrder(now)
	if c.isLimited() {
		c.planner, s.isProfileDirty = RankFunc(rankLimited).NewPlanner(c), true
	} else {
		c.earlierLinkBytes = s.beginVisit(now, peer)
		c.planner = s.policy.NewPlanner(c)
	}
	s.contacts = append(s.contacts, c)
	s.Publish(now)
	return c
}

// Scheduler returns the scheduler that began the contact.
func (c *Contact) Scheduler() *Scheduler { return c.scheduler }

// Peer returns the other end.
func (c *Contact) Peer() Peer { return c.peer }

// PeerUsage returns the disk use in the latest [PeerState].
func (c *Contact) PeerUsage() piece.Usage { return c.peerUsage }

// Now returns the time of the latest call that had one.
func (c *Contact) Now() fleet.Time { return c.now }

// UpdatePeer reports the peer's state, before the first plan and whenever the peer's
// [Contact.TakeRetry] returns true. Declined transfers become eligible again.
func (c *Contact) UpdatePeer(state PeerState) {
	c.peerUsage = state.Usage
	c.peerStateCount++
	c.setPeerFreeBytes(state.Usage.FreeBytes())
	clear(c.prefixes)
	for _, prefix := range state.Prefixes {
		c.prefixes[prefix.File] = c.prefixes[prefix.File].Union(piece.NewIndexSet(prefix.Index))
	}
	c.retryDeclined()
}

// End releases the contact's reservations and completes its visit. linkBytes is the total of both
// directions. Pieces that commit later need no [Contact.Release].
func (c *Contact) End(now fleet.Time, linkBytes int64) {
	s := c.scheduler
	c.now, c.hasPlan = now, false
	s.endStayContact(now, c.peer)
	s.contacts = slices.DeleteFunc(s.contacts, func(other *Contact) bool { return other == c })
	if !c.isLimited() {
		s.endVisit(now, c.peer, c.earlierLinkBytes+linkBytes, len(c.offered)+len(c.admitted) > 0)
	}
	for _, id := range sortFileIDs(c.offered) {
		s.reconsiderFile(s.inventory.find(id))
	}
	clear(c.offered)
	for _, admitted := range c.admitted {
		c.Release(admitted.header, admitted.indexes)
	}
	if observer, ok := s.policy.(Observer); ok && !c.isLimited() {
		observer.ObserveEnd(c, linkBytes)
	}
	s.Publish(now)
	s.ledger.PruneHints(now)
}
