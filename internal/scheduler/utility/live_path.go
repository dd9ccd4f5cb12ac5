package utility

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// journal/live-paths.md has the effect of these values.
const (
	// sliceBytes, or one piece if that is more, is the size of a station's offer on a live path.
	sliceBytes = 256 << 20
	// hedgeSeconds is the age from which a file is also copied if live paths carry all of it. It bounds the
	// delay that a slow path or a false claim causes.
	hedgeSeconds = 60
)

// limitToSlice reduces a station's proposal from b on a live path. It divides files among all such paths,
// because a copy on each would leave the station with the throughput of one. Only an idle link repeats pieces.
func (p *planner) limitToSlice(proposal *scheduler.Proposal, b *batch) {
	f := proposal.File
	proposal.Count = min(proposal.Count, int(max(sliceBytes/f.PieceBytes(), 1)))
	if b.reason == reasonHedge {
		return
	}
	indexes, missingCount := p.scheduler.GetUnrouted(f)
	proposal.Indexes, proposal.Count = indexes, min(proposal.Count, missingCount)
	if proposal.Count < missingCount {
		p.deferRest(f, b)
	} else if missingCount <= 0 && p.mayHedge(f) {
		p.queueBatch(batch{class: scheduler.ClassSpare, reason: reasonHedge, gain: -1, file: f})
	}
}

// mayHedge reports whether the peer may be sent pieces of f although live paths carry enough.
func (p *planner) mayHedge(f *scheduler.File) bool {
	return isOlderThan(f.AcceptedAt, p.contact.Now(), hedgeSeconds) || p.contact.Peer().Role == fleet.RoleBase ||
		p.scheduler.GetPriority(f) == manifest.PriorityUrgent
}

// isArriving reports whether f is new, and this node's pieces of it are on their way over live paths.
func (p *planner) isArriving(f *scheduler.File) bool {
	if p.mayHedge(f) {
		return false
	}
	node := p.scheduler
	_, missingCount := node.GetUnrouted(f)
	return missingCount <= 0 || node.IsConnected(node.BaseID())
}
