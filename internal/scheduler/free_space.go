package scheduler

import (
	"math"

	"courier/internal/fleet"
)

// EstimateFreeBytes returns the free space of another node: what is left of the space that it
// announced if it is connected, and otherwise the space in its profile. It returns the largest int64
// if nothing is known.
func (s *Scheduler) EstimateFreeBytes(node fleet.NodeID) int64 {
	for _, c := range s.contacts {
		if c.peer.ID == node && c.peerStateCount > 0 {
			return c.space.freeBytes
		}
	}
	if profile := s.ledger.GetProfile(node); profile != nil {
		return profile.Usage.FreeBytes()
	}
	return math.MaxInt64
}
