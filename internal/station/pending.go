package station

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
	"courier/internal/station/store"
)

// ScanPendingFiles implements [role.Service]. It adds the files whose source is lost, which the
// scheduler's inventory lacks.
func (s *Service) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	baseFreeBytes, referring := s.GetBaseFreeBytes(), custody.NewIDSet(s.store.ListReferringFiles()...)
	role.ScanInventory(s.Node, func(state *node.State, stored *scheduler.File) {
		if stored.ID.IsFile() {
			file := diagnosis.File{Header: stored.Header, HasReference: referring.Contains(stored.ID)}
			visit(file, diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes))
		}
	})
	role.ScanInBatches(s.Node, s.store.ListLost(), func(state *node.State, lost *store.File) {
		file := convertToPending(lost)
		visit(file, diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes))
	})
}

func convertToPending(file *store.File) diagnosis.File {
	return diagnosis.File{
		Header: manifest.Header{
			ID: file.ID, SizeBytes: file.GetPayloadBytes(), AcceptedAt: file.AcceptedAt, Priority: file.Priority, K: file.K, LossTolerance: file.LossTolerance,
		},
		HasReference: file.HasReference,
		IsSourceLost: file.State == fleet.FileSourceLost,
	}
}
