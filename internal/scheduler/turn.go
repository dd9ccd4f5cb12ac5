package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler/turns"
)

const (
	// baseSlotCount relays always unload together, which keeps the base's cores and its disk queue full.
	baseSlotCount = 8
	// In a crowd, baseSlotShare of the relays do. A fast base would be finished before its trials had found that many.
	baseSlotShare = 0.125
	// The base serves the smallest load first, but counts a load only as a later arrival, so that none waits for ever.
	// A load of halfDelayBytes counts as half of maxLoadDelaySeconds.
	maxLoadDelaySeconds, halfDelayBytes = 120, 256 << 20
)

// Flow is the payload of one direction of a contact.
type Flow struct {
	// WaitingBytes need this node's offer or answer. StartedBytes have had it, and are not yet among MovedBytes.
	WaitingBytes, StartedBytes, MovedBytes int64
}

// turnState is the part of a [Contact] that competes with the node's other contacts.
type turnState struct {
	// member is nil unless the contact has joined.
	member   *turns.Member
	joinedAt fleet.Time
	// secondaryBytes have been planned since the last primary transfer.
	secondaryBytes int64
}

func newArbiter(role fleet.Role) *turns.Arbiter {
	if role == fleet.RoleBase { // It counts received bytes, which no buffer inflates, so it can rely on a smaller gain.
		return turns.New(turns.Options{MinSlotCount: baseSlotCount, MinSlotShare: baseSlotShare, MinGainShare: 0.25, AsksPeersToYield: true})
	}
	return turns.New(turns.Options{MinSlotCount: 1, MinGainShare: 0.5, AsksPeersToYield: role == fleet.RoleStation})
}

// Turns returns the arbiter of the contacts that have called [Contact.JoinTurns].
func (s *Scheduler) Turns() *turns.Arbiter { return s.arbiter }

// JoinTurns makes the contact compete with the node's others until [Contact.LeaveTurns]. The base's turns apply to the offers
// that it answers, and those of the other roles to their own offers.
func (c *Contact) JoinTurns(getFlows func() (out, in Flow), onChange func()) *turns.Member {
	c.turn.joinedAt = c.now
	c.turn.member = c.scheduler.arbiter.Join(func() turns.Demand { return c.describeDemand(getFlows()) }, onChange)
	return c.turn.member
}

// LeaveTurns follows the end of the link. [Contact.End] can be much later, because it waits for the store.
func (c *Contact) LeaveTurns() {
	if c.turn.member != nil {
		c.scheduler.arbiter.Leave(c.turn.member)
	}
}

// describeDemand makes primary what no other link could do later: a station's first copies, and the unloading of a relay.
func (c *Contact) describeDemand(out, in Flow) turns.Demand {
	switch {
	case c.scheduler.config.Role == fleet.RoleBase:
		loadBytes := float64(max(c.peerUsage.UsedBytes, 0))
		order := float64(c.turn.joinedAt) + maxLoadDelaySeconds*loadBytes/(loadBytes+halfDelayBytes)
		return turns.Demand{PrimaryBytes: in.StartedBytes + in.WaitingBytes, StartedBytes: in.StartedBytes, Order: order, MovedBytes: in.MovedBytes}
	case c.peer.Role == fleet.RoleStation:
		return describeExempt(in)
	case c.peer.Role == fleet.RoleBase:
		return describeExempt(out)
	}
	secondaryBytes := min(c.turn.secondaryBytes, out.StartedBytes+out.WaitingBytes)
	primaryBytes := out.StartedBytes + out.WaitingBytes - secondaryBytes
	return turns.Demand{
		PrimaryBytes: primaryBytes, SecondaryBytes: secondaryBytes, StartedBytes: min(primaryBytes, out.StartedBytes),
		StartedSecondaryBytes: max(out.StartedBytes-primaryBytes, 0), Order: -float64(c.ownRank), MovedBytes: out.MovedBytes,
	}
}

// describeExempt is the demand of a flow whose turns the peer assigns.
func describeExempt(flow Flow) turns.Demand {
	return turns.Demand{PrimaryBytes: flow.StartedBytes + flow.WaitingBytes, StartedBytes: flow.StartedBytes, IsExempt: true, MovedBytes: flow.MovedBytes}
}

// classifyTransfer sets [Transfer.IsPrimary], and may lower Count. It precedes the reservation of the transfer.
func (c *Contact) classifyTransfer(transfer *Transfer, f *File) {
	if c.turn.member == nil {
		return
	}
	s := c.scheduler
	switch {
	case transfer.Class == ClassUrgent, transfer.Class == ClassAged, c.peer.Role == fleet.RoleBase:
		transfer.IsPrimary = true
	case s.config.Role == fleet.RoleStation:
		missingCount := s.countMissingFromFirstCopy(f)
		if transfer.IsPrimary = missingCount > 0; transfer.IsPrimary && s.arbiter.IsSuspended() {
			transfer.Count = min(transfer.Count, missingCount) // The rest would be parity of a later copy.
		}
	default:
		transfer.IsPrimary = c.peer.IsFixed()
	}
	if c.turn.secondaryBytes += int64(transfer.Count) * f.PieceBytes(); transfer.IsPrimary {
		c.turn.secondaryBytes = 0
	}
}

// countMissingFromFirstCopy returns how many fewer than k pieces of f the base, the relays that are not missing, and the
// unconfirmed transfers have.
func (s *Scheduler) countMissingFromFirstCopy(f *File) int {
	var indexes piece.IndexSet
	for holder := range s.Holders(f.ID) {
		if !s.IsMissing(holder.ID) {
			indexes = indexes.Union(holder.Indexes)
		}
	}
	base := s.GetBaseHolding(f.ID)
	return base.CountMissing(f.K, indexes.Union(base.Indexes))
}

// ListOfferedIndexes returns the indexes of each unconfirmed transfer of f to a relay.
func (s *Scheduler) ListOfferedIndexes(f *File) (offers []piece.IndexSet) {
	for _, c := range s.contacts {
		if transfer, isOffered := c.offered[f.ID]; isOffered && c.peer.Role == fleet.RoleRelay && !c.isLimited() {
			offers = append(offers, transfer.Indexes)
		}
	}
	return offers
}

// promoteTransfer makes the largest other transfer of f primary, because c will not finish its first copy.
func (c *Contact) promoteTransfer(f *File) {
	var heir *Contact
	for _, other := range c.scheduler.contacts {
		if count := other.offered[f.ID].Count; other != c && other.turn.member != nil && count > 0 && (heir == nil || count > heir.offered[f.ID].Count) {
			heir = other
		}
	}
	if heir != nil {
		transfer := heir.offered[f.ID]
		transfer.IsPrimary, heir.turn.secondaryBytes = true, 0
		heir.offered[f.ID] = transfer
	}
}

// MayStart reports whether the contact's turn permits the offer of a planned transfer. An urgent one needs no turn.
func (c *Contact) MayStart(planned Transfer) bool {
	if c.turn.member == nil || planned.Class == ClassUrgent {
		return true
	}
	turn := c.turn.member.GetTurn()
	return turn.MayStartSecondary || turn.MayStartPrimary && c.offered[planned.Header.ID].IsPrimary
}
