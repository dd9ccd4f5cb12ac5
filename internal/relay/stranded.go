package relay

import (
	"courier/internal/api"
	"courier/internal/format/display"
	"courier/internal/node"
	"courier/internal/scheduler"
)

// strandedCache keeps the latest scan until the ledger changes. The node's mutex guards it.
type strandedCache struct {
	revision uint64
	stranded scheduler.Stranded
}

// addStrandedWarning reports pieces that only an operator can free, once they keep other files out.
func (s *Service) addStrandedWarning(status *api.Status) {
	if status.UsedBytes < status.QuotaBytes/2 {
		return
	}
	var stranded scheduler.Stranded
	s.Node.WithState(func(state *node.State) {
		if revision := state.Ledger.Revision(); revision != s.strandedCache.revision {
			s.strandedCache = strandedCache{revision, state.Scheduler.FindStranded(state.Now())}
		}
		stranded = s.strandedCache.stranded
	})
	if stranded.SizeBytes <= status.QuotaBytes/8 {
		return
	}
	cause := "its station no longer sends it; check it with 'courier files', and if its source is lost,"
	if stranded.ExceedsBase {
		cause = "it exceeds the space at the base; give the base more space, or"
	}
	status.AddWarning("pieces_stranded", "%s of pieces cannot be delivered, and keep other files out. Most belong to file %s: %s give it up with 'courier expire'",
		display.FormatBytes(stranded.SizeBytes), stranded.Largest, cause)
}
