package monitor

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/node"
)

// listStrandedWarnings names the file that keeps other files off a relay. A relay reports only itself,
// and any other node the relay with the most stranded bytes.
func (m *Monitor) listStrandedWarnings() []api.Warning {
	var relay fleet.NodeID
	var stranded custody.Stranded
	m.Node.WithState(func(s *node.State) {
		for id, profile := range s.Ledger.Profiles() {
			candidate, usage := s.Ledger.GetStranded(id), profile.Usage
			if candidate.SizeBytes <= max(usage.QuotaBytes/8, stranded.SizeBytes) || s.Ledger.Settled().Contains(candidate.Largest) {
				continue
			}
			if id == m.Node.Identity.ID || m.Node.Identity.Role != fleet.RoleRelay && !s.Scheduler.IsMissing(id) {
				relay, stranded = id, candidate
			}
		}
	})
	if stranded.SizeBytes == 0 {
		return nil
	}
	cause := "its station no longer sends it; check it with 'courier files', and if its source is lost,"
	if stranded.ExceedsBase {
		cause = "it exceeds the space at the base; give the base more space, or"
	}
	return []api.Warning{api.NewWarning("pieces_stranded",
		"%s of pieces on %s cannot be delivered, and keep other files out. Most belong to file %s: %s give it up with 'courier expire'",
		display.FormatBytes(stranded.SizeBytes), m.getNodeName(relay), stranded.Largest, cause)}
}
