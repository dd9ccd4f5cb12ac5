package store

import (
	"fmt"

	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
)

const (
	// urgentShareDivisor keeps 2% of the quota for urgent files.
	urgentShareDivisor = 50
	// The default of Options.ReserveBytes is 5% of the file system, up to 1 GB.
	defaultReserveDivisor  = 20
	maxDefaultReserveBytes = 1e9
)

// GetUsage implements [piece.Store]. The quota counts the sizes of the pending files.
func (s *Station) GetUsage() piece.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	quotaBytes := min(s.options.QuotaBytes, s.usedBytes+max(s.spareDiskBytes.Load()+s.cache.sizeBytes.Load(), 0))
	return piece.Usage{UsedBytes: s.usedBytes, QuotaBytes: quotaBytes}
}

func (s *Station) getQuotaBytes(priority manifest.Priority) int64 {
	if priority == manifest.PriorityUrgent {
		return s.options.QuotaBytes
	}
	return s.options.QuotaBytes - s.options.QuotaBytes/urgentShareDivisor
}

// measureSpareDisk returns the free space of the file system above the reserve, which is negative
// if other programs have used the reserve.
func (s *Station) measureSpareDisk() (int64, error) {
	space, err := s.options.FS.GetSpace(s.options.Directory)
	if err != nil {
		return 0, err
	}
	reserveBytes := s.options.ReserveBytes
	if reserveBytes == 0 {
		reserveBytes = min(space.TotalBytes/defaultReserveDivisor, maxDefaultReserveBytes)
	}
	s.spareDiskBytes.Store(space.FreeBytes - reserveBytes)
	return space.FreeBytes - reserveBytes, nil
}

// reserveSpace admits a file of sizeBytes until release is called. A copy that replaces a lost
// one is already counted in the quota, and only needs disk space.
func (s *Station) reserveSpace(sizeBytes int64, priority manifest.Priority, isReplacement bool) (release func(), err error) {
	s.mutex.Lock()
	availableBytes, otherBytes := s.getQuotaBytes(priority)-s.usedBytes-s.reservedBytes, s.reservedBytes
	if sizeBytes > availableBytes && !isReplacement {
		s.mutex.Unlock()
		return nil, fmt.Errorf("backlog %w: %s required, %s available",
			piece.ErrQuotaExceeded, display.FormatBytes(sizeBytes), display.FormatBytes(availableBytes))
	}
	s.reservedBytes += sizeBytes
	s.mutex.Unlock()

	// release is called with s.mutex held, so that a commit turns reserved into used bytes atomically.
	remainingBytes := sizeBytes
	release = func() { s.reservedBytes, remainingBytes = s.reservedBytes-remainingBytes, 0 }
	spareBytes, err := s.measureSpareDisk()
	if err == nil {
		missingBytes := spool.EstimateFileBytes(otherBytes+sizeBytes) - spareBytes
		if missingBytes > s.cache.sizeBytes.Load() {
			err = fmt.Errorf("disk %w: %s required, %s free above min_free_space in %s", piece.ErrQuotaExceeded,
				display.FormatBytes(spool.EstimateFileBytes(sizeBytes)), display.FormatBytes(spareBytes-otherBytes), s.options.Directory)
		} else {
			s.cache.evictBytes(missingBytes)
		}
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		release()
		return nil, err
	}
	return release, nil
}

// measureCacheRoom returns by how much the parity cache may grow, or must shrink if negative. The
// cache takes at most half of the quota and of the disk that the backlog leaves. It may always borrow
// the urgent share, so that a full station, which needs its contacts most, still computes rows in groups.
func (s *Station) measureCacheRoom() int64 {
	quotaBytes, cacheBytes := s.options.QuotaBytes, s.cache.sizeBytes.Load()
	limitBytes := max((quotaBytes-s.GetUsage().UsedBytes)/2, quotaBytes/urgentShareDivisor)
	return min(limitBytes, (s.spareDiskBytes.Load()+cacheBytes)/2) - cacheBytes
}
