package relay

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/display"
	"courier/internal/node"
)

// AddStatus implements [role.Service]. It reports the progress of a retirement.
func (s *Service) AddStatus(status *api.Status) {
	var isRetired bool
	var fileCount int
	s.Node.WithState(func(state *node.State) {
		isRetired = state.Ledger.GetMark(s.Identity.ID).State == custody.RelayRetired
		fileCount = state.Scheduler.FileCount()
	})
	// Only acks and expiries count here. Copies on other relays are hints, which may be stale.
	if isRetired && fileCount == 0 {
		status.AddWarning("retired_empty", "this relay is retired and holds no undelivered data: it is safe to wipe")
	} else if isRetired {
		status.AddWarning("retired_not_empty", "this relay is retired; do not wipe it yet: it has no ack for %s", display.FormatCount(fileCount, "file"))
	}
}
