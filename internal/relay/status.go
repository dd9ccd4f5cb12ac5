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
	var mark custody.RelayState
	var fileCount int
	s.Node.WithState(func(state *node.State) {
		mark = state.Ledger.GetMark(s.Identity.ID).State
		fileCount = state.Scheduler.FileCount()
	})
	if relayStore, ok := s.Node.Store.(*store.Store); ok && relayStore.IsRebuilding() {
		status.AddWarning("index_rebuilding", "the index was damaged; the relay works while it searches its disk for the remaining pieces")
	}
	switch {
	case mark == custody.RelayLost:
		status.AddWarning("marked_lost", "this relay is marked lost and takes no data; at the base or a station, run 'courier relay mark' to mark it active")
	case mark == custody.RelayRetired && fileCount == 0:
		// Only acks and expiries count here. Copies on other relays are hints, which may be stale.
		status.AddWarning("retired_empty", "this relay is retired and holds no undelivered data: it is safe to wipe")
	case mark == custody.RelayRetired:
		status.AddWarning("retired_not_empty", "this relay is retired; do not wipe it yet: it has no ack for %s", display.FormatCount(fileCount, "file"))
	}
}
