package monitor

import (
	"cmp"
	"reflect"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

// maxReportedDays caps the forecast of a nearly idle station, which would change with every report.
const maxReportedDays = 365

// PublishHealth publishes the node's health report unless it is unchanged. The daemon calls it
// before each contact, so an idle node writes nothing.
func (m *Monitor) PublishHealth() {
	status := m.getLocalStatus()
	isStation := m.Node.Identity.Role == fleet.RoleStation
	if isStation {
		m.addBacklog(&status, m.getBacklogReport())
		// The base knows its own space, and would receive this warning a round trip late.
		status.Warnings = slices.DeleteFunc(status.Warnings, func(warning api.Warning) bool { return warning.Code == "base_full" })
	}
	health := &custody.Health{
		SoftwareVersion: status.Version, ClockSkewSeconds: status.ClockSkewSeconds,
		DamagedPieces: status.DamagedPieces, WarningCodes: api.ListWarningCodes(status.Warnings),
	}
	if isStation {
		health.Backlog = encodeBacklog(status.Backlog)
	}
	var decodingRate float64
	if decoder, isDecoder := m.Files.(interface{ GetDecodingRate() float64 }); isDecoder {
		decodingRate = decoder.GetDecodingRate()
	}
	isOnTrial := m.IsOnTrial != nil && m.IsOnTrial()
	m.Node.WithState(func(s *node.State) {
		// The binary before a trial receives bundles if it has said so. A station that hears otherwise unbundles its whole backlog.
		if m.Node.Identity.Role == fleet.RoleBase && (!isOnTrial || s.Ledger.GetHealth(m.Node.Identity.ID).SupportsBundles()) {
			health.MarkDecodingRate(cmp.Or(decodingRate, s.Ledger.GetHealth(m.Node.Identity.ID).GetDecodingRate()))
			health.MarkBundleSupport()
		}
		if !reflect.DeepEqual(health, s.Ledger.GetHealth(m.Node.Identity.ID)) {
			s.Ledger.Publish(health)
		}
	})
}

func encodeBacklog(backlog api.Backlog) *custody.Backlog {
	encoded := &custody.Backlog{
		PendingFiles: backlog.PendingFiles, PendingBytes: backlog.PendingBytes,
		UnprotectedFiles: backlog.UnprotectedFiles, UnprotectedBytes: backlog.UnprotectedBytes,
		ExposedFiles: backlog.ExposedFiles, ExposedBytes: backlog.ExposedBytes,
		RefusedFiles: backlog.RefusedFiles, OldestRefusedAt: convertFromTime(backlog.OldestRefusedAt),
		OldestPendingAt: convertFromTime(backlog.OldestPendingAt), BaseNewsAt: convertFromTime(backlog.BaseNewsAt), HoursUntilFull: -1,
	}
	if backlog.DaysUntilFull != nil {
		encoded.HoursUntilFull = int64(min(*backlog.DaysUntilFull, maxReportedDays) * 24)
	}
	return encoded
}

func decodeBacklog(encoded *custody.Backlog) *api.Backlog {
	if encoded == nil {
		return nil
	}
	backlog := &api.Backlog{
		PendingFiles: encoded.PendingFiles, PendingBytes: encoded.PendingBytes, OldestPendingAt: convertToTime(encoded.OldestPendingAt),
		UnprotectedFiles: encoded.UnprotectedFiles, UnprotectedBytes: encoded.UnprotectedBytes,
		ExposedFiles: encoded.ExposedFiles, ExposedBytes: encoded.ExposedBytes,
		RefusedFiles: encoded.RefusedFiles, OldestRefusedAt: convertToTime(encoded.OldestRefusedAt),
		BaseNewsAt: convertToTime(encoded.BaseNewsAt),
	}
	if encoded.HoursUntilFull >= 0 {
		backlog.DaysUntilFull = new(float64(encoded.HoursUntilFull) / 24)
	}
	return backlog
}
