package base

import (
	"courier/internal/api"
	"courier/internal/format/display"
)

// AddStatus implements [role.Service].
func (s *Service) AddStatus(status *api.Status) {
	summary := s.store.GetSummary()
	// Only the history has an abandoned growing file, or a delivery whose ack waits for the history's fsync.
	status.DeliveredFiles = int(s.history.CollectIDs().Union(s.Node.ListDelivered().SelectFiles()).Len())
	status.DeliveredBytes = summary.DeliveredBytes
	status.SavedBytes = summary.SavedBytes
	status.ExpiredFiles = s.countExpiredFiles()
	s.addDiskWarning(status)
	s.addInstruments(status)
	s.addRestoreStatus(status, summary)
	if summary.DeliveryErr != nil {
		status.AddFault("delivery_blocked", "%v", summary.DeliveryErr)
	}
	if summary.MismatchedFiles > 0 {
		status.AddWarning("hash_mismatch",
			"extra pieces are needed for %s whose SHA-256 did not match", display.FormatCount(summary.MismatchedFiles, "file"))
	}
	if paths := summary.DamagedGrowingFiles; len(paths) > 0 {
		status.AddWarning("growing_file_damaged", "the disk has damaged the only copy of %s; salvage and remove %s",
			display.FormatCount(len(paths), "growing file"), paths[0])
	}
	if summary.ConflictFiles > 0 {
		status.AddWarning("path_conflict",
			"since the start, %s went to the versions directory because of an unavailable path", display.FormatCount(summary.ConflictFiles, "file"))
	}
	s.addUploadStatus(status, summary)
}
