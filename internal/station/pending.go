package station

import (
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/station/store"
)

// ScanPendingFiles implements [role.Service]. It adds the files whose source is lost, which the
// scheduler's inventory lacks.
func (s *Service) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	s.Core.ScanPendingFiles(visit)
	baseFreeBytes := s.GetBaseFreeBytes()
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
		IsSourceLost: file.State == store.StateSourceLost,
	}
}
