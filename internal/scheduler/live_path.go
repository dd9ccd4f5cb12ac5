package scheduler

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// IsLivePath reports whether the peer is the base, or a relay whose latest visit of the base has not ended.
// A contact with a [LinkLimit] is none.
func (c *Contact) IsLivePath() bool {
	if c.isLimited() {
		return false
	}
	if profile := c.scheduler.ledger.GetProfile(c.peer.ID); profile != nil && c.peer.Role == fleet.RoleRelay {
		for _, visit := range slices.Backward(profile.Visits) {
			if isBaseVisit(visit) {
				return visit.LinkBytes == 0
			}
		}
	}
	return c.peer.Role == fleet.RoleBase
}

// GetUnrouted returns this node's indexes of f that are neither at the base nor on a live path, and how
// many more pieces the base needs than are there.
func (s *Scheduler) GetUnrouted(f *File) (indexes piece.IndexSet, missingCount int) {
	base := s.GetBaseHolding(f.ID)
	routed := base.Indexes
	for _, c := range s.contacts {
		if transfer := c.offered[f.ID]; c.IsLivePath() {
			routed = routed.Union(c.GetPeerIndexes(f)).Union(transfer.Indexes.TakeLowest(transfer.Count))
		}
	}
	return f.Indexes.Subtract(routed), base.CountMissing(f.K, routed)
}
