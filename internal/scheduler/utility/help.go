package utility

import (
	"slices"

	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// A contact that has no first copy left helps the others with theirs. It sends their last pieces, which are data
// pieces and cost the station no coding.
// Help never displaces a transfer with a gain, which cost 1.3% of byte_p99; see journal/turns.md.

// minHelpBytes of a first copy must be unsent for it to get help.
const minHelpBytes = 4 << 20

// helpState is the part of a planner that helps other contacts.
type helpState struct {
	// postponed is the proposal that help has overtaken, if its File is set.
	postponed scheduler.Proposal
	// peerCounts has the number of the peer's pieces of each file when it was last proposed. Help is repeated only after progress.
	peerCounts map[*scheduler.File]int
}

// Next implements [scheduler.Planner].
func (p *planner) Next() (scheduler.Proposal, bool) {
	proposal, ok := p.help.postponed, true
	if p.help.postponed = (scheduler.Proposal{}); proposal.File == nil {
		proposal, ok = p.takeBest()
	}
	if !p.isStation() || p.isLivePath || ok && proposal.Class == scheduler.ClassUrgent {
		return proposal, ok
	}
	if ok && (len(p.largeFirstCopies) > 0 || isLarge(proposal)) && p.isExposed(proposal.File) {
		if isLarge(proposal) {
			p.largeFirstCopies = slices.DeleteFunc(p.largeFirstCopies, func(f *scheduler.File) bool {
				return f == proposal.File || len(p.scheduler.ListOfferedIndexes(f)) == 0
			})
			p.largeFirstCopies = append(p.largeFirstCopies, proposal.File)
		}
		return proposal, true
	}
	if ok && proposal.Class != scheduler.ClassSpare && p.unpricedReason == "" {
		return proposal, true
	}
	if help, canHelp := p.proposeHelp(); canHelp {
		help.Rank, p.help.postponed = max(proposal.Rank, idleRank), proposal
		return help, true
	}
	return proposal, ok
}

func isLarge(proposal scheduler.Proposal) bool {
	return int64(proposal.Count)*proposal.File.PieceBytes() > minHelpBytes
}

// proposeHelp returns this contact's share of the first copy that has the most unsent bytes.
func (p *planner) proposeHelp() (scheduler.Proposal, bool) {
	help, contactCount := scheduler.Proposal{Class: scheduler.ClassSpare, Reason: reasonHelp}, p.scheduler.CountContacts()
	if contactCount < 2 {
		return help, false
	}
	minBytes := int64(minHelpBytes)
	for _, f := range p.largeFirstCopies {
		previousCount, hasHelped := p.help.peerCounts[f]
		if p.contact.GetDemand(f).Count == 0 || hasHelped && previousCount >= p.contact.GetPeerIndexes(f).Len() {
			continue
		}
		unsent := p.listUnsent(f)
		if unsentBytes := int64(unsent.Len()) * f.PieceBytes(); unsentBytes >= minBytes {
			help.File, help.Count, minBytes = f, min((int(f.K)+contactCount-1)/contactCount, unsent.Len()), unsentBytes+1
			help.Indexes = unsent.Subtract(unsent.TakeLowest(unsent.Len() - help.Count))
		}
	}
	if help.File == nil {
		return help, false
	}
	if p.help.peerCounts == nil {
		p.help.peerCounts = map[*scheduler.File]int{}
	}
	p.help.peerCounts[help.File] = p.contact.GetPeerIndexes(help.File).Len()
	return help, true
}

// listUnsent returns the pieces of the largest open transfer of f that a first copy still lacks, without the one that
// it is sending and those that other transfers have.
func (p *planner) listUnsent(f *scheduler.File) piece.IndexSet {
	var largest, covered piece.IndexSet
	for _, offered := range p.scheduler.ListOfferedIndexes(f) {
		if offered.Len() > largest.Len() {
			largest, offered = offered, largest
		}
		covered = covered.Union(offered)
	}
	for _, holder := range p.scheduler.ListPublishedHolders(f.ID) {
		covered = covered.Union(holder.Indexes)
	}
	unsent := largest.Subtract(covered).TakeLowest(max(int(f.K)-covered.Len(), 0))
	return unsent.Subtract(unsent.TakeLowest(1))
}
