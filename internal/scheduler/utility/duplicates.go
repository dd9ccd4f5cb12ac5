package utility

import "courier/internal/scheduler"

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
	proposal.Indexes = p.contact.SelectUnforwarded(proposal.File).Intersect(demand.Indexes)
	switch count := proposal.Indexes.Len(); {
	case count == 0 && !isSentInFull:
		proposal.Count = 0
	case count > 0 && count < demand.Count && isSentInFull:
		p.split = append(p.split, proposal.File)
	}
}
