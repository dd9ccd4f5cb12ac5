package relay

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/display"
	"courier/internal/node"
	"courier/internal/relay/store"
)

// AddStatus implements [role.Service]. It reports a rebuild and the effect of an operator's mark.
func (s *Service) AddStatus(status *api.Status) {
	// The store is asked first, so that fileCount includes all that a finished rebuild has found.
	isRebuilding, suspectCount := s.getStoreChecks()
	var mark custody.RelayState
	var fileCount int
	s.Node.WithState(func(state *node.State) {
		mark = state.Ledger.GetMark(s.Identity.ID).State
		fileCount = state.Scheduler.FileCount()
		if mark == custody.RelayRetired {
			for _, memberCount := range state.Scheduler.GetMemberCounts() {
				fileCount += memberCount - 1
			}
		}
	})
	s.addRoutingStatus(status)
	if suspectCount > 0 {
		status.AddWarning("pieces_unreadable", "the disk failed to read %s; the relay keeps reading to distinguish a bad sector from an outage",
			display.FormatCount(suspectCount, "piece"))
	}
	if isRebuilding {
		status.AddWarning("index_rebuilding", "the index was damaged; the relay works while it searches its disk for the remaining pieces")
	}
	switch {
	case mark == custody.RelayLost:
		status.AddWarning("marked_lost", "this relay is marked lost and takes no data; at the base or a station, run 'courier relay mark' to mark it active")
	case mark == custody.RelayRetired && fileCount == 0 && (isRebuilding || suspectCount > 0):
		status.AddWarning("retired_not_empty", "this relay is retired; do not wipe it yet: it has not read all of its disk")
	case mark == custody.RelayRetired && fileCount == 0:
		// Only acks and expiries count here. Copies on other relays are hints, which may be stale.
		status.AddWarning("retired_empty", "this relay is retired and holds no undelivered data: it is safe to wipe")
	case mark == custody.RelayRetired:
		status.AddWarning("retired_not_empty", "this relay is retired; do not wipe it yet: it has no ack for %s", display.FormatCount(fileCount, "file"))
	}
}

// getStoreChecks reports the reasons for which the store may hold pieces that the scheduler does not list.
func (s *Service) getStoreChecks() (isRebuilding bool, suspectCount int) {
	if relayStore, ok := s.Node.Store.(*store.Store); ok {
		return relayStore.IsRebuilding(), relayStore.CountSuspects()
	}
	return false, 0
}

// CheckDelivered implements [role.Service]. The end of a check of the store does not close changed.
func (s *Service) CheckDelivered() (isMet bool, changed <-chan struct{}) {
	isRebuilding, suspectCount := s.getStoreChecks()
	isMet, changed = s.Core.CheckDelivered()
	return isMet && !isRebuilding && suspectCount == 0, changed
}
