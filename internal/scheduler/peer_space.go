package scheduler

import (
	"math"

	"courier/internal/fleet"
)

// peerSpace keeps a sender from offering its whole inventory to a full relay.
type peerSpace struct {
	// freeBytes is the free space of the latest [PeerState], less what was offered since and not declined.
	freeBytes int64
	// minWithheldBytes is the least space that a withheld file needs.
	minWithheldBytes int64
}

func (t Transfer) estimateBytes(pieceCount int) int64 {
	return int64(pieceCount) * estimatePieceBytes(t.Header, 0)
}

// withholdForSpace reports whether the peer is a relay that has no room to start f. If so, the
// contact plans again when the peer has announced enough.
func (c *Contact) withholdForSpace(f *File) bool {
	if c.peer.Role != fleet.RoleRelay || estimateFileBytes(f.Header) <= c.space.freeBytes {
		return false
	}
	// The smallest manifest is assumed, so that nothing is withheld that the peer would admit.
	missingBytes := int64(c.scheduler.countMissingAtBase(f)) * estimatePieceBytes(f.Header, 0)
	isStarted := !c.GetPeerIndexes(f).IsEmpty() || !c.prefixes[f.ID].IsEmpty()
	if missingBytes <= c.space.freeBytes || isStarted || c.isOversize(f) {
		return false
	}
	c.space.minWithheldBytes = min(c.space.minWithheldBytes, missingBytes)
	return true
}

// setPeerFreeBytes plans the withheld files again if one fits. Declined files stay declined: each
// refusal returns its space, so repeating them would never end.
func (c *Contact) setPeerFreeBytes(freeBytes int64) {
	if c.space.freeBytes = freeBytes; freeBytes >= c.space.minWithheldBytes {
		if c.space.minWithheldBytes = math.MaxInt64; c.hasPlan {
			c.planner.Reset()
		}
	}
}
