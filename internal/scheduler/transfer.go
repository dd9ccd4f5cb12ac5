package scheduler

import (
	"iter"
	"maps"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// replanSeconds is how often an idle contact ranks every file again and repeats declined offers,
// because ranks change with time and a peer's failure can end without notice.
const replanSeconds = 60

// Transfer is an offer: the peer takes up to Count of Indexes.
type Transfer struct {
	Header  manifest.Header
	Indexes piece.IndexSet
	Count   int
	Class   Class
	Reason  Reason
	// Rank orders the transfers of both directions of a link; the higher one goes first.
	Rank float64
	// IsPrimary makes the transfer precede the others of all contacts. Only a contact that has joined the turns derives it.
	IsPrimary bool

	// peerStateCount identifies the PeerState under which the transfer was planned.
	peerStateCount int
	// candidates are the indexes among which Indexes were selected.
	candidates piece.IndexSet
	isStarted  bool
}

// PlanTransfer returns the best next offer and reserves it until [Contact.FinishTransfer] or
// [Contact.End]. It returns false when nothing is worth sending now; the caller calls again after
// any change of the ledger or the inventory, and periodically.
func (c *Contact) PlanTransfer(now fleet.Time) (Transfer, bool) {
	if c.IsUplink() {
		defer c.measureUplink(now)
	}
	if c.scheduler.config.Role == fleet.RoleBase || c.peer.Role == fleet.RoleStation || !c.scheduler.isInService(c.peer.ID) {
		return Transfer{}, false
	}
	c.now = now
	if c.hasPlan {
		transfer, ok := c.takeProposal()
		if ok || max(now-c.plannedAt, c.plannedAt-now) < replanSeconds {
			return transfer, ok
		}
	}
	if c.withholdAllForSpace() {
		c.hasPlan = false
		return Transfer{}, false
	}
	c.hasPlan, c.plannedAt = true, now
	c.retryDeclined()
	c.planner.Reset()
	return c.takeProposal()
}

// takeProposal converts the planner's first proposal that the peer has a use for into a transfer.
func (c *Contact) takeProposal() (Transfer, bool) {
	for {
		proposal, ok := c.planner.Next()
		if !ok {
			return Transfer{}, false
		}
		f := proposal.File
		demand := c.GetDemand(f)
		if demand.Count == 0 || c.withholdForSpace(f) {
			continue
		}
		if demand.Indexes = demand.Indexes.Intersect(c.selectPermitted(f)); demand.Indexes.IsEmpty() {
			c.declined[f] = true
		}
		if !proposal.Indexes.IsEmpty() {
			demand.Indexes = demand.Indexes.Intersect(proposal.Indexes)
		}
		count := min(proposal.Count, demand.Count, demand.Indexes.Len())
		if count <= 0 {
			continue
		}
		transfer := Transfer{
			Header: f.Header, Indexes: demand.Indexes, Count: count, Class: proposal.Class, Reason: proposal.Reason, Rank: proposal.Rank,
			peerStateCount: c.peerStateCount, candidates: demand.Indexes,
		}
		c.classifyTransfer(&transfer, f)
		count = transfer.Count
		if c.peer.Role == fleet.RoleRelay { // the base selects indexes itself
			transfer.Indexes = c.selectIndexes(f, demand.Indexes, count)
		}
		c.offered[f.ID], c.ownRank = transfer, QuantizeRank(transfer.Rank)
		c.offeredBytes += int64(count) * f.PieceBytes()
		c.space.freeBytes -= transfer.estimateBytes(count)
		c.plannedAt = c.now
		return transfer, true
	}
}

// FinishTransfer reports that the peer has confirmed a transfer, of which it admitted some indexes.
// The caller has merged the holdings that the peer published before confirming. If the peer declined
// a part or stored nothing, the file is not offered again until something changes.
func (c *Contact) FinishTransfer(transfer Transfer, admitted piece.IndexSet) {
	s := c.scheduler
	c.removeOffer(transfer.Header)
	isCurrent := transfer.peerStateCount == c.peerStateCount
	if isCurrent {
		c.setPeerFreeBytes(c.space.freeBytes + transfer.estimateBytes(transfer.Count-admitted.Len()))
	}
	if c.IsUplink() {
		s.uplink.noteSent(int64(admitted.Len()) * transfer.Header.PieceBytes())
	}
	f := s.inventory.find(transfer.Header.ID)
	if f == nil {
		return
	}
	if c.peer.Role == fleet.RoleRelay {
		s.inventory.returnIssued(f, transfer.Indexes.Subtract(admitted))
	}
	stored := c.GetPeerIndexes(f).Intersect(admitted)
	if observer, ok := s.policy.(Observer); ok && !c.isLimited() {
		observer.ObserveTransfer(c, f, stored)
	}
	// A newer PeerState may have overtaken the confirmation, and then permits one more offer. So does
	// the withdrawal of a damaged piece, which has aborted the intact pieces after it.
	hasWithdrawn := !admitted.Subtract(f.Indexes).IsEmpty()
	if (admitted.Len() < transfer.Count || stored.IsEmpty()) && isCurrent && !hasWithdrawn {
		c.declined[f] = true
	} else {
		c.reconsiderFile(f)
	}
}

func (c *Contact) removeOffer(header manifest.Header) {
	c.offeredBytes -= int64(c.offered[header.ID].Count) * header.PieceBytes()
	delete(c.offered, header.ID)
}

func (c *Contact) reconsiderFile(f *File) {
	if !c.hasPlan {
		return
	}
	delete(c.declined, f)
	if c.GetDemand(f).Count > 0 {
		c.planner.Update(f)
	}
}

func (c *Contact) retryDeclined() {
	compareIDs := func(a, b *File) int { return a.ID.Compare(b.ID) }
	for _, f := range slices.SortedFunc(maps.Keys(c.declined), compareIDs) {
		c.reconsiderFile(f)
	}
}

// IsOffered reports whether f has an unconfirmed transfer on this contact.
func (c *Contact) IsOffered(f *File) bool {
	_, isOffered := c.offered[f.ID]
	return isOffered
}

// Offers iterates, in no fixed order, over the unconfirmed transfers of every contact without a [LinkLimit].
func (s *Scheduler) Offers() iter.Seq2[Peer, Transfer] {
	return func(yield func(Peer, Transfer) bool) {
		for _, c := range s.contacts {
			for _, transfer := range c.offered {
				if !c.isLimited() && !yield(c.peer, transfer) {
					return
				}
			}
		}
	}
}

// sortFileIDs returns the keys of files in a reproducible order.
func sortFileIDs[V any](files map[manifest.FileID]V) []manifest.FileID {
	return slices.SortedFunc(maps.Keys(files), manifest.FileID.Compare)
}
