package station

import (
	"courier/internal/api"
	"courier/internal/format/display"
)

// AddStatus sets the fields and warnings that only a station has.
func (s *Service) AddStatus(status *api.Status) {
	statistics := s.store.GetStatistics()
	status.PendingFiles, status.PendingBytes = statistics.Pending.FileCount, statistics.Pending.SizeBytes
	status.DeliveredFiles, status.DeliveredBytes = statistics.Delivered.FileCount, statistics.Delivered.SizeBytes
	status.SavedBytes = statistics.Pending.SavedBytes + statistics.Delivered.SavedBytes + statistics.Expired.SavedBytes
	status.ExpiredFiles = statistics.Expired.FileCount
	s.addOvertakenExpiries(status)
	s.addRefusalStatus(status)
	s.addRestoreStatus(status)
	s.addRevocationStatus(status)
	s.addArchivalStatus(status, statistics)
	if statistics.IntakeBytesPerDay > 0 {
		diskBytesPerDay := statistics.IntakeBytesPerDay
		for _, watcher := range s.watchers {
			diskBytesPerDay += watcher.GetStoreDiskGrowth()
		}
		status.DaysUntilFull = new(min(float64(statistics.BytesUntilRefusal)/statistics.IntakeBytesPerDay, float64(statistics.FreeDiskBytes)/diskBytesPerDay))
	}
	if count := statistics.LostFileCount + int(s.unknownFileCount.Load()); count > 0 {
		status.AddWarning("source_lost", "the station has lost its copy of %s; see 'courier files --state source-lost'",
			display.FormatCount(count, "undelivered file"))
	}
	if count := len(statistics.UnreadableSpools); count > 0 {
		status.AddWarning("spool_unreadable", "cannot identify the files in %s, such as %s",
			display.FormatCount(count, "spool file"), statistics.UnreadableSpools[0])
	}
	if statistics.RepairedPageCount > 0 {
		status.AddWarning("spool_repaired", "repaired %s from parity; check the disk", display.FormatCount(int(statistics.RepairedPageCount), "damaged page"))
	}

	status.RetainedBytes = statistics.RetainedBytes
	status.IsLimitedByDisk = status.QuotaBytes+status.RetainedBytes < int64(s.Config.Quota)
	s.addWatchStatus(status)
	if status.RefusedFiles > 0 {
		status.AddWarning("files_refused", "no space for %s; see 'courier files --state refused'", display.FormatCount(status.RefusedFiles, "file"))
	}
}
