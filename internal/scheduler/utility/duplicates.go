package utility

import (
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// isSplittable reports whether f goes from relay to relay at a price, and is incomplete here or large
// enough that cuts often leave a part of it.
func (p *planner) isSplittable(f *scheduler.File) bool {
	const minContactShare = 1.0 / 64
	return !p.policy.isStation() && p.prices.fullDisk > 0 &&
		(f.Indexes.Len() < int(f.K) || f.Outline().SizeBytes() > minContactShare*p.contactBytes)
}

// avoidDuplicates keeps the incomplete holdings of a file disjoint, so that any of them with k pieces
// in total complete it. It restricts proposal to the indexes that are in none. The others follow only
// if they complete the file on the peer, or if it is overdue, because a holder's claim may be false.
func (p *planner) avoidDuplicates(proposal *scheduler.Proposal) {
	f, now := proposal.File, p.contact.Now()
	demand := p.contact.GetDemand(f)
	isSentInFull := demand.IsCompleting || float32(now-f.AcceptedAt)/secondsPerHour > p.policy.getOverdueHours(now)
	proposal.Indexes = demand.Indexes.Subtract(p.collectIncomplete(f))
	switch count := proposal.Indexes.Len(); {
	case count == 0 && !isSentInFull:
		proposal.Count = 0
	case count > 0 && count < demand.Count && isSentInFull:
		p.split = append(p.split, f)
	}
}

// collectIncomplete returns the indexes of f on relays, this one included, that are as close to the base
// as the peer and cannot complete f alone.
func (p *planner) collectIncomplete(f *scheduler.File) (indexes piece.IndexSet) {
	node := p.policy.scheduler
	delivered, peerHopCount := node.GetBaseHolding(f.ID).Indexes, node.GetHopCount(p.contact.Peer().ID)
	for holder := range node.Holders(f.ID) {
		hopCount := node.GetHopCount(holder.ID)
		if hopCount > 0 && hopCount <= peerHopCount && holder.Indexes.Union(delivered).Len() < int(f.K) {
			indexes = indexes.Union(holder.Indexes)
		}
	}
	return indexes
}
