package store

import (
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/quota"
)

// stalledAge is the age from which a waiter does not count on a pending file to free its space.
const stalledAge = 7 * 24 * time.Hour

// stalledFiles sums the pending files on whose acks no waiter counts. It is guarded by Station.mutex.
type stalledFiles struct {
	stalledBytes int64
	hasNonBulk   bool // a pending file that is not stalled has another priority
	measuredAt   time.Time
}

func (s *Station) describeOffer(in *ingest.Input) quota.Offer {
	return quota.Offer{Path: in.Path, Priority: in.Priority, ModTime: in.Info.ModTime(), OfferedAt: s.options.Now()}
}

// updateWaiter records the result of reserving sizeBytes for in beside sparedBytes of kept copies. Only a watched file waits.
// The caller holds s.mutex.
func (s *Station) updateWaiter(in *ingest.Input, sizeBytes, sparedBytes int64, isRefused bool) {
	s.waiters.UpdateClaim(s.describeOffer(in), sizeBytes, func() bool {
		return isRefused && in.Expected != nil && s.canEventuallyFit(sizeBytes+sparedBytes, in.Priority)
	})
}

// canEventuallyFit reports whether the acks that can be expected make room for a file. A claim by any
// other file would stop the station. The caller holds s.mutex.
func (s *Station) canEventuallyFit(sizeBytes int64, priority manifest.Priority) bool {
	table := &s.stalled
	if now := s.options.Now(); now.Sub(table.measuredAt).Abs() >= time.Minute {
		table.stalledBytes, table.hasNonBulk, table.measuredAt = 0, false, now
		for _, batch := range s.backlog.ListPendingBatches() {
			if now.Sub(batch.AcceptedAt.UTC()).Abs() > stalledAge {
				table.stalledBytes += batch.PendingBytes
			} else if batch.Priority != manifest.PriorityBulk {
				table.hasNonBulk = true
			}
		}
		for _, src := range s.sources.All {
			if src.isUnsettled() && (src.getLoss() != nil || now.Sub(src.AcceptedAt.UTC()).Abs() > stalledAge) {
				table.stalledBytes += src.SizeBytes
			} else if src.isUnsettled() && src.Priority != manifest.PriorityBulk {
				table.hasNonBulk = true
			}
		}
	}
	diskBytes := s.disk.GetSpareBytes() + s.countReclaimableBytes() + s.totals.pendingBytes - table.stalledBytes
	usedBytes := table.stalledBytes
	if priority == manifest.PriorityBulk && table.hasNonBulk { // Those files ignore the claim, so the station may never be empty.
		usedBytes++
	}
	return sizeBytes <= s.countAvailableBytes(priority, usedBytes) && spool.EstimateFileBytes(sizeBytes) <= diskBytes
}
