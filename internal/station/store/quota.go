package store

import (
	"errors"
	"fmt"
	"sync"

	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/station/store/ingest"
)

const (
	// nonBulkShareDivisor keeps the last quarter of the quota from bulk files.
	nonBulkShareDivisor = 4
	// replacementSlackBytes covers the directories and index records that no reservation counts.
	replacementSlackBytes = 256 << 10
	// resendLogBytes covers the records of one resend's ack.
	resendLogBytes = 1 << 10
)

// GetUsage implements [piece.Store]. The used bytes are the payloads of the pending files. Retained layers
// are not waiting for a relay, so they lower the quota instead.
func (s *Station) GetUsage() piece.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	quotaBytes := min(s.options.QuotaBytes-s.countRetainedBytes(), s.totals.pendingBytes+max(s.disk.GetSpareBytes()+s.countReclaimableBytes()-s.deltas.replacementBytes, 0))
	return piece.Usage{UsedBytes: s.totals.pendingBytes, QuotaBytes: quotaBytes}
}

// countAvailableBytes returns the size of the largest file of a priority that the quota admits beside
// usedBytes. An empty station admits a bulk file above the bulk limit, which could otherwise never travel.
func (s *Station) countAvailableBytes(priority manifest.Priority, usedBytes int64) int64 {
	limitBytes := s.options.QuotaBytes
	if priority == manifest.PriorityBulk && usedBytes > 0 {
		limitBytes -= limitBytes / nonBulkShareDivisor
	} else if priority != manifest.PriorityUrgent {
		limitBytes -= manifest.ComputeUrgentReserve(limitBytes)
	}
	return limitBytes - usedBytes - s.countRetainedBytes()
}

// measureSpareDisk is [quota.Disk.Update].
func (s *Station) measureSpareDisk() (int64, error) {
	space, err := s.options.FS.GetSpace(s.options.Directory)
	if err != nil {
		return 0, err
	}
	return s.disk.Update(space, s.options.ReserveBytes), nil
}

// estimateSpareDisk is [Station.measureSpareDisk], except that concurrent short inputs share a result.
func (s *Station) estimateSpareDisk(a *acceptance) (int64, error) {
	s.mutex.Lock()
	isInBurst := s.committingCount > 0
	s.mutex.Unlock()
	if isInBurst && a.Info.Size() <= ingest.MaxShortInputBytes && s.disk.ReuseMeasurement() {
		return s.disk.GetSpareBytes(), nil
	}
	return s.measureSpareDisk()
}

// reserveSpace admits sizeBytes for a until release is called. A copy that replaces a lost
// one is already counted in the quota, and only needs disk space.
func (s *Station) reserveSpace(a *acceptance, sizeBytes int64) (release func(), err error) {
	sparedBytes := s.countSparedBytes(a)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claimedBytes := s.waiters.CountClaimedBytes(s.describeOffer(a.Input))
	otherBytes := s.reservedBytes + claimedBytes
	var ownBytes int64
	if a.releaseSpace != nil { // The call extends a reservation.
		ownBytes = a.reservedBytes
	}
	otherDiskBytes, isCounted := otherBytes, a.lost != nil
	if a.replaced != nil && !a.replaced.isInquiry() {
		// Other programs may have taken the space that was kept for it, so it may borrow from their reserve.
		otherDiskBytes, isCounted = s.reservedBytes-s.disk.GetReserveBytes(), s.mayExceedQuotaBeside(s.reservedBytes-ownBytes)
	} else if a.isKeptCopy {
		otherDiskBytes = s.reservedBytes - s.getBorrowableBytes()
	} else if keptBytes := max(s.deltas.replacementBytes, a.replacementBytes); keptBytes > 0 {
		otherDiskBytes += keptBytes + replacementSlackBytes
	}
	// The replacement of a whole payload frees as much of the quota as it takes.
	needsQuota := a.replaced == nil || a.replaced.isInquiry() || a.replaced.secret.Delta.HasReference()
	addReservation := func(deltaBytes int64) {
		s.reservedBytes += deltaBytes
		if !needsQuota {
			s.quotaExemptBytes += deltaBytes
		}
	}
	addReservation(sizeBytes)
	// release is called with s.mutex held, so that a commit turns reserved into used bytes atomically.
	release = sync.OnceFunc(func() {
		addReservation(-sizeBytes)
		if s.reservationEnded != nil {
			close(s.reservationEnded)
			s.reservationEnded = nil
		}
	})
	// A pending resend may exceed the quota, which must not cost a new file its room.
	usedBytes := s.totals.pendingBytes + otherBytes + max(sparedBytes-s.totals.resendBytes, 0)
	if availableBytes := s.countAvailableBytes(a.Priority, usedBytes); sizeBytes > availableBytes && !isCounted {
		err = fmt.Errorf("backlog %w: %s required, %s available",
			piece.ErrQuotaExceeded, display.FormatBytes(sizeBytes), display.FormatBytes(max(availableBytes, 0)))
	} else {
		s.mutex.Unlock()
		err = s.checkDiskSpace(sizeBytes, otherDiskBytes, !a.sparesCopies, needsQuota)
		s.mutex.Lock()
	}
	s.updateWaiter(a.Input, sizeBytes, sparedBytes, errors.Is(err, piece.ErrQuotaExceeded))
	if err == nil {
		s.deltas.replacementBytes = max(s.deltas.replacementBytes, a.replacementBytes)
		return release, nil
	}
	addReservation(-sizeBytes) // A refusal wakes no acceptance, or it would repeat at once.
	if claimedBytes > 0 {
		err = fmt.Errorf("%w; %s are kept for watched files that were refused earlier", err, display.FormatBytes(claimedBytes))
	}
	if sparedBytes > 0 {
		err = fmt.Errorf("%w; %s are second copies that are requested again or give way only to finished files", err, display.FormatBytes(sparedBytes))
	}
	return nil, err
}

// getBorrowableBytes returns the part of the disk's reserve that resends may take. The logs need the rest to record the
// acks that free the pending ones. The caller holds s.mutex.
func (s *Station) getBorrowableBytes() int64 {
	reserveBytes := s.disk.GetReserveBytes()
	if s.totals.resendCount == 0 {
		return reserveBytes
	}
	return reserveBytes - min(reserveBytes/2, replacementSlackBytes+resendLogBytes*int64(s.totals.resendCount))
}

// mayExceedQuota reports whether a replacement may do so. It usually frees as much as it takes, but not if later
// versions share its layers. The caller holds s.mutex.
func (s *Station) mayExceedQuota() bool { return s.mayExceedQuotaBeside(s.reservedBytes) }

// mayExceedQuotaBeside is mayExceedQuota while other acceptances have reserved reservedBytes.
func (s *Station) mayExceedQuotaBeside(reservedBytes int64) bool {
	return s.totals.pendingBytes+s.countRetainedBytes()+reservedBytes <= s.options.QuotaBytes || s.totals.replacementCount == 0 && reservedBytes == 0
}

// mayFit estimates whether sizeBytes of the input find room, so that a full station does not read a file at every scan.
func (s *Station) mayFit(a *acceptance, sizeBytes int64) bool {
	s.mutex.Lock()
	availableBytes := s.countAvailableBytes(a.Priority, s.totals.pendingBytes+s.reservedBytes+s.waiters.CountClaimedBytes(s.describeOffer(a.Input)))
	availableBytes = min(availableBytes, s.disk.GetSpareBytes()+s.countReclaimableBytes()-s.deltas.replacementBytes)
	s.mutex.Unlock()
	if sizeBytes < availableBytes {
		return true
	}
	payloadBytes, err := s.codec.EstimatePayloadBytes(a.File, sizeBytes)
	return err == nil && payloadBytes < availableBytes
}

// checkDiskSpace makes room on the disk for sizeBytes beside otherBytes, at the expense of the parity cache
// and then, if mayDropCopies, of the kept copies. needsQuota is passed to enforceCopyLimits.
func (s *Station) checkDiskSpace(sizeBytes, otherBytes int64, mayDropCopies, needsQuota bool) error {
	spareBytes, err := s.measureSpareDisk()
	if err != nil {
		return err
	}
	// Writes can hide the report of freed space, which then counts twice. So only one file at a time relies on it.
	if unreportedBytes := s.disk.GetUnreportedBytes(); unreportedBytes > 0 && spareBytes < unreportedBytes {
		spareBytes, mayDropCopies = spareBytes-unreportedBytes, false
	}
	requiredBytes := spool.EstimateFileBytes(otherBytes + sizeBytes)
	if mayDropCopies && s.hasCopies() && requiredBytes <= spareBytes+s.producer.GetCacheBytes()+s.estimateDroppableBytes() {
		s.enforceCopyLimits(requiredBytes, needsQuota)
		spareBytes = s.disk.GetSpareBytes()
	}
	missingBytes := requiredBytes - spareBytes
	if missingBytes > s.producer.GetCacheBytes() {
		return fmt.Errorf("disk %w: %s required, %s free above min_free_space in %s", piece.ErrQuotaExceeded,
			display.FormatBytes(spool.EstimateFileBytes(sizeBytes)), display.FormatBytes(spareBytes-otherBytes), s.options.Directory)
	}
	s.producer.EvictCache(missingBytes)
	return nil
}

// measureCacheRoom returns by how much the parity cache may grow, or must shrink if negative. The
// cache takes at most half of the quota and of the disk that the backlog leaves. It may always borrow
// the urgent share, so that a full station, which needs its contacts most, still computes rows in groups.
func (s *Station) measureCacheRoom() int64 {
	quotaBytes, cacheBytes := s.options.QuotaBytes, s.producer.GetCacheBytes()
	limitBytes := max((quotaBytes-s.GetUsage().UsedBytes-s.getCopyBytes())/2, manifest.ComputeUrgentReserve(quotaBytes))
	return min(limitBytes, (s.disk.GetSpareBytes()+cacheBytes)/2) - cacheBytes
}
