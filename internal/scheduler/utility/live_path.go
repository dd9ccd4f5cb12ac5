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

// proposeSlice is Next for a station on a live path. It divides files among all such paths, because a
// copy on each would leave the station with the throughput of one. Only an idle link repeats pieces.
func (p *planner) proposeSlice() (scheduler.Proposal, bool) {
	for f, rank := p.takeSharedFile(); f != nil; f, rank = p.takeSharedFile() {
		indexes, missingCount := p.policy.scheduler.GetUnrouted(f)
		if count := min(missingCount, countSlicePieces(f)); count > 0 {
			if count < missingCount {
				p.split = append(p.split, f)
			}
			return scheduler.Proposal{File: f, Count: count, Rank: rank, Indexes: indexes}, true
		}
		if p.mayHedge(f) {
			p.hedged = append(p.hedged, f)
		}
	}
	if f := p.takeDemanded(&p.hedged); f != nil {
		return scheduler.Proposal{File: f, Count: countSlicePieces(f), Rank: unrankedRank}, true
	}
	return scheduler.Proposal{}, false
}

func countSlicePieces(f *scheduler.File) int { return int(max(sliceBytes/f.PieceBytes(), 1)) }

// mayHedge reports whether the peer may be sent pieces of f although live paths carry enough.
func (p *planner) mayHedge(f *scheduler.File) bool {
	return isOlderThan(f.AcceptedAt, p.contact.Now(), hedgeSeconds) || p.contact.Peer().Role == fleet.RoleBase ||
		p.policy.scheduler.GetPriority(f) == manifest.PriorityUrgent
}

// isArriving reports whether f is new, and this node's pieces of it are on their way over live paths.
func (p *planner) isArriving(f *scheduler.File) bool {
	if p.mayHedge(f) {
		return false
	}
	node := p.policy.scheduler
	_, missingCount := node.GetUnrouted(f)
	return missingCount <= 0 || node.IsConnected(node.BaseID())
}
