package utility

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// partialHoldings are the pieces of a file on the relays that cannot complete it alone and are as close
// to the base as the peer.
type partialHoldings struct {
	indexes piece.IndexSet
	// maxCount is the size of the largest holding.
	maxCount int
}

// addHolding includes indexes of a file of which the base lacks missingCount pieces, if they are fewer.
func (h *partialHoldings) addHolding(indexes piece.IndexSet, missingCount int) {
	if count := indexes.Len(); count < missingCount {
		h.indexes, h.maxCount = h.indexes.Union(indexes), max(h.maxCount, count)
	}
}

// countComplement returns how many other pieces complete the holdings. If they are complete, it returns
// how many replace any one of them.
func (h *partialHoldings) countComplement(missingCount int) int {
	if count := missingCount - h.indexes.Len(); count > 0 {
		return count
	}
	return h.maxCount
}

// listOptions returns the choices of pieces of c for the peer: all that it can use, and the complement of the
// partial holdings, which may be the same or empty.
func (p *planner) listOptions(c *cohort) (whole, complement piece.IndexSet) {
	var partial partialHoldings
	for i := range c.members {
		if holder := &c.members[i]; holder.count < c.missingCount && p.getHopCount(holder.node) <= p.peerHopCount {
			partial.addHolding(holder.indexes, c.missingCount)
		}
	}
	fresh := c.demand.Indexes.Subtract(partial.indexes).TakeLowest(c.demand.Count)
	whole = fresh.Union(c.demand.Indexes.Subtract(fresh).TakeLowest(c.demand.Count - fresh.Len()))
	return whole, fresh.TakeLowest(partial.countComplement(c.missingCount))
}

// limitToShare reduces a proposal from b to the pieces that its reason asks for.
func (p *planner) limitToShare(proposal *scheduler.Proposal, b *batch) {
	f := proposal.File
	switch {
	case b.reason == reasonProtection:
		proposal.Count = min(proposal.Count, p.countProtectingPieces(f))
		if proposal.Count > 0 && p.scheduler.IsProtected(f.Header) {
			proposal.Count = 0
		}
	case b.reason == reasonComplement:
		partial, missingCount := p.collectPartialHoldings(f)
		proposal.Count = min(proposal.Count, partial.countComplement(missingCount))
		proposal.Indexes = f.Indexes.Subtract(partial.indexes)
		if p.isStation() { // A waiting contact may never send the data pieces that it has planned.
			proposal.Indexes = proposal.Indexes.Union(p.scheduler.SelectUnheld(f, piece.NewIndexRange(0, int(f.K))))
		}
	case (b.reason == reasonCloser || b.reason == reasonBackup) && !p.isStation() && !p.isLivePath:
		p.avoidDuplicates(proposal, b)
	}
}

// avoidDuplicates keeps the partial holdings of a file disjoint, so that any of them with k pieces in total
// complete it. The indexes that are in none go first, and the others only if they complete the file on the peer.
func (p *planner) avoidDuplicates(proposal *scheduler.Proposal, b *batch) {
	demand := p.contact.GetDemand(proposal.File)
	partial, _ := p.collectPartialHoldings(proposal.File)
	fresh := demand.Indexes.Subtract(partial.indexes)
	if fresh.Len() >= proposal.Count || fresh.IsEmpty() && demand.IsCompleting {
		return
	}
	proposal.Count, proposal.Indexes = fresh.Len(), fresh
	if demand.IsCompleting {
		p.deferRest(proposal.File, b)
	}
}

// collectPartialHoldings also returns how many pieces of f the base lacks.
func (p *planner) collectPartialHoldings(f *scheduler.File) (partial partialHoldings, missingCount int) {
	base := p.scheduler.GetBaseHolding(f.ID)
	missingCount = base.CountMissing(f.K, piece.IndexSet{})
	for holder := range p.scheduler.Holders(f.ID) {
		if node, isKnown := p.model.FindNode(holder.ID); isKnown && p.getHopCount(node) <= p.peerHopCount {
			partial.addHolding(holder.Indexes.Subtract(base.Indexes), missingCount)
		}
	}
	return partial, missingCount
}

// countProtectingPieces returns what the peer lacks of its share of f. With n holders and a loss
// tolerance of t, any n - t shares must have k pieces. More holders need fewer bytes in total but take
// longer to call, so n is at most 3t.
func (p *planner) countProtectingPieces(f *scheduler.File) int {
	if p.carrierCount == 0 {
		return 0
	}
	tolerance := int(f.LossTolerance)
	survivorCount := max(min(p.carrierCount-tolerance, 2*tolerance), 1)
	return (int(f.K)+survivorCount-1)/survivorCount - p.contact.GetPeerIndexes(f).Len()
}

// countCarriers returns the number of relays that can protect a file and have called at this station
// within a day. It returns 0 at a relay, or if the peer cannot protect.
func (p *planner) countCarriers() int {
	if !p.isStation() || !p.scheduler.CanProtect(p.contact.Peer().ID) {
		return 0
	}
	carriers := map[fleet.NodeID]bool{p.contact.Peer().ID: true}
	for _, visit := range p.scheduler.Visits() {
		if !isOlderThan(visit.Start, p.contact.Now(), 24*secondsPerHour) && p.scheduler.CanProtect(visit.Peer) {
			carriers[visit.Peer] = true
		}
	}
	return len(carriers)
}

// isExposed reports whether the relays together have fewer than k pieces of f.
func (p *planner) isExposed(f *scheduler.File) bool {
	var indexes piece.IndexSet
	for holder := range p.scheduler.Holders(f.ID) {
		indexes = indexes.Union(holder.Indexes)
	}
	return indexes.Len() < int(f.K)
}
