package utility

import (
	"courier/internal/piece"
	"courier/internal/scheduler"
)

// isSplittable reports whether f goes from relay to relay at a price, and is large enough that cuts
// often leave a part of it.
func (p *planner) isSplittable(f *scheduler.File) bool {
	const minContactShare = 1.0 / 64
	return !p.isStation && p.prices.fullDisk > 0 && f.Outline().SizeBytes() > minContactShare*p.contactBytes
}

// avoidDuplicates restricts proposal to the unforwarded indexes. The others follow only if they complete
// the file or it is sent whatever its gain. Otherwise every cut would leave the same lowest indexes,
// and the base would be offered k pieces with fewer than k distinct ones.
func (p *planner) avoidDuplicates(proposal *scheduler.Proposal) {
	demand := p.contact.GetDemand(proposal.File)
	isSentInFull := demand.IsCompleting || proposal.Rank == unrankedRank
	proposal.Indexes = p.selectUnforwarded(proposal.File).Intersect(demand.Indexes)
	switch count := proposal.Indexes.Len(); {
	case count == 0 && !isSentInFull:
		proposal.Count = 0
	case count > 0 && count < demand.Count && isSentInFull:
		p.split = append(p.split, proposal.File)
	}
}

// selectUnforwarded returns this relay's indexes of f that are on no other relay which is as close to
// the base as the peer.
func (p *planner) selectUnforwarded(f *scheduler.File) piece.IndexSet {
	node, indexes := p.policy.scheduler, f.Indexes
	for holder := range node.Holders(f.ID) {
		hopCount := node.GetHopCount(holder.ID)
		if holder.ID != node.Config().Self && hopCount > 0 && hopCount <= node.GetHopCount(p.contact.Peer().ID) {
			indexes = indexes.Subtract(holder.Indexes)
		}
	}
	return indexes
}
