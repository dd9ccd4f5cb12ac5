package store

import (
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/ingest"
)

const (
	// waiterTimeout ends the claim of a file that is no longer offered.
	waiterTimeout = 2 * time.Minute
	// stalledAge is the age from which a waiter does not count on a pending file to free its space.
	stalledAge = 7 * 24 * time.Hour
)

// prioritiesByRank starts with the most urgent.
var prioritiesByRank = []manifest.Priority{manifest.PriorityUrgent, manifest.PriorityNormal, manifest.PriorityBulk}

// waiter is the oldest watched file of one priority that was refused. Freed space is kept for it, or
// smaller files would take that space for ever.
type waiter struct {
	path               string
	sizeBytes          int64
	modTime, offeredAt time.Time
}

// waiterTable is guarded by Station.mutex.
type waiterTable struct {
	byPriority   [manifest.PriorityBulk + 1]*waiter
	stalledBytes int64
	hasNonBulk   bool // a pending file that is not stalled has another priority
	measuredAt   time.Time
}

// countClaimedBytes returns the space that in must leave to waiters. The caller holds s.mutex.
func (s *Station) countClaimedBytes(in *ingest.Input) (claimedBytes int64) {
	for _, priority := range prioritiesByRank {
		w := s.waiters.byPriority[priority]
		if w != nil && s.options.Now().Sub(w.offeredAt).Abs() > waiterTimeout {
			s.waiters.byPriority[priority] = nil
		} else if w != nil && w.path != in.Path && (priority != in.Priority || !in.Info.ModTime().Before(w.modTime)) {
			claimedBytes += w.sizeBytes
		}
		if priority == in.Priority {
			break
		}
	}
	return claimedBytes
}

// updateWaiter records the result of reserving sizeBytes for in beside sparedBytes of kept copies. The caller holds s.mutex.
func (s *Station) updateWaiter(in *ingest.Input, sizeBytes, sparedBytes int64, isRefused bool) {
	slot := &s.waiters.byPriority[in.Priority]
	if *slot != nil && (*slot).path == in.Path {
		*slot = nil
	}
	isOldest := *slot == nil || in.Info.ModTime().Before((*slot).modTime)
	if isRefused && in.Expected != nil && isOldest && s.canEventuallyFit(sizeBytes+sparedBytes, in.Priority) {
		*slot = &waiter{in.Path, sizeBytes, in.Info.ModTime(), s.options.Now()}
	}
}

// canEventuallyFit reports whether the acks that can be expected make room for a file. A claim by any
// other file would stop the station. The caller holds s.mutex.
func (s *Station) canEventuallyFit(sizeBytes int64, priority manifest.Priority) bool {
	table := &s.waiters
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
	diskBytes := s.spareDiskBytes.Load() + s.countReclaimableBytes() + s.totals.pendingBytes - table.stalledBytes
	usedBytes := table.stalledBytes
	if priority == manifest.PriorityBulk && table.hasNonBulk { // Those files ignore the claim, so the station may never be empty.
		usedBytes++
	}
	return sizeBytes <= s.countAvailableBytes(priority, usedBytes) && spool.EstimateFileBytes(sizeBytes) <= diskBytes
}
