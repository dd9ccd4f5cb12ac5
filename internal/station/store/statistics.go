package store

import (
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Statistics summarizes a store.
type Statistics struct {
	// Pending includes the files whose source is lost. Its size is that of the payloads.
	Pending            history.Total
	Delivered, Expired history.Total
	LostFileCount      int
	// RepairedPageCount counts the spool pages that were rebuilt from parity in this run.
	RepairedPageCount int64
	// UnreadableSpools are the paths of spool files of which not even the file list could be read.
	UnreadableSpools []string
	// RetainedBytes is the size of the layers that no longer travel.
	RetainedBytes int64
	// DroppedCopyCount counts the unarchived files whose kept copies this run has dropped.
	DroppedCopyCount int
	// AvailableBytes is the free quota without the urgent share.
	AvailableBytes int64
	// BytesUntilRefusal is AvailableBytes, or the lower share of bulk files if the last 7 days had any.
	BytesUntilRefusal int64
	// FreeDiskBytes is the disk space that new files may take, whatever the quota.
	FreeDiskBytes int64
	// IntakeBytesPerDay is the mean rate of acceptance over the last 7 days.
	IntakeBytesPerDay float64
}

// GetStatistics returns a summary at a cost that is independent of the number of files.
func (s *Station) GetStatistics() Statistics {
	usage := s.GetUsage()
	statistics := Statistics{
		Delivered:         s.history.GetTotal(history.Delivered),
		Expired:           s.history.GetTotal(history.Expired),
		RepairedPageCount: s.spoolDirectory.RepairedPageCount.Load(),
	}
	now := s.options.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics.UnreadableSpools = s.unreadableSpools
	statistics.Pending = history.Total{FileCount: s.totals.fileCount, SizeBytes: s.totals.pendingBytes, SavedBytes: s.totals.savedBytes}
	usage.QuotaBytes = min(usage.QuotaBytes, s.countAvailableBytes(manifest.PriorityNormal, 0))
	statistics.AvailableBytes = usage.FreeBytes()
	if s.intake.HasBulk(now) {
		usage.QuotaBytes = min(usage.QuotaBytes, s.options.QuotaBytes-s.options.QuotaBytes/nonBulkShareDivisor-s.countRetainedBytes())
	}
	statistics.BytesUntilRefusal = usage.FreeBytes()
	statistics.FreeDiskBytes = max(s.disk.GetSpareBytes()+s.countReclaimableBytes()-s.deltas.replacementBytes, 0)
	statistics.RetainedBytes = s.countRetainedBytes()
	if s.archival.IsRequired() {
		statistics.DroppedCopyCount = len(s.copies.dropped) + int(s.members.dropped.Len())
	}
	for _, src := range s.lostSources {
		if src.isListed() {
			statistics.LostFileCount++
		}
	}
	statistics.IntakeBytesPerDay = s.intake.ComputeDailyRate(now)
	return statistics
}
