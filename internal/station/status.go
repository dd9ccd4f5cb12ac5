package station

import (
	"courier/internal/api"
	"courier/internal/format/display"
	"courier/internal/station/watch"
)

// AddStatus sets the fields and warnings that only a station has.
func (s *Service) AddStatus(status *api.Status) {
	statistics := s.store.GetStatistics()
	status.PendingFiles, status.PendingBytes = statistics.Pending.FileCount, statistics.Pending.SizeBytes
	status.DeliveredFiles, status.DeliveredBytes = statistics.Delivered.FileCount, statistics.Delivered.SizeBytes
	status.ExpiredFiles = statistics.Expired.FileCount
	s.addOvertakenExpiries(status)
	s.addRefusalStatus(status)
	s.addRestoreStatus(status)
	if statistics.IntakeBytesPerDay > 0 {
		status.DaysUntilFull = new(float64(statistics.AvailableBytes) / statistics.IntakeBytesPerDay)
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

	var unreadable []error
	failedCount := 0
	for _, watcher := range s.watchers {
		summary := watcher.GetSummary()
		counts := summary.FileCounts
		status.Watches = append(status.Watches, api.Watch{
			Directory: api.Path(summary.Directory), ChangingFiles: counts[watch.StateChanging], RefusedFiles: counts[watch.StateRefused],
			FailedFiles: counts[watch.StateFailed], IgnoredFiles: counts[watch.StateIgnored],
		})
		if counts[watch.StateRefused] > 0 && (status.RefusedFiles == 0 || summary.OldestRefused.Before(status.OldestRefusedAt)) {
			status.OldestRefusedAt = summary.OldestRefused.UTC()
		}
		status.RefusedFiles += counts[watch.StateRefused]
		failedCount += counts[watch.StateFailed]
		if summary.Err != nil {
			unreadable = append(unreadable, summary.Err)
		}
	}
	if status.RefusedFiles > 0 {
		status.AddWarning("files_refused", "no space for %s; see 'courier files --state refused'", display.FormatCount(status.RefusedFiles, "file"))
	}
	if failedCount > 0 {
		status.AddWarning("watch_failed", "cannot process %s; see 'courier files --state failed'", display.FormatCount(failedCount, "watched file"))
	}
	if len(unreadable) > 0 {
		status.AddWarning("watch_unreadable", "cannot read %d of the watched directories: %v; check that the disk is mounted", len(unreadable), unreadable[0])
	}
}
