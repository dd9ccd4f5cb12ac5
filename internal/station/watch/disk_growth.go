package watch

import (
	"io/fs"
	"time"

	"courier/internal/storage/vfs"
)

const (
	// growthWindow is the age up to which a file counts as growth of the directory.
	growthWindow = 7 * 24 * time.Hour
	// minGrowthPeriod keeps the first burst of files from being extrapolated.
	minGrowthPeriod = 24 * time.Hour
	// growthInterval is the time between two measurements, which cost a system call for each recent file.
	growthInterval = time.Hour
	// Beyond maxExactCount recent files of up to maxSampledBytes, one stands for sampleStride of them.
	maxExactCount, maxSampledBytes, sampleStride = 10_000, 1 << 20, 61
)

// growthMeter sums the recently created files of one scan that share the store's file system.
type growthMeter struct {
	storeInfo  fs.FileInfo // nil if the scan does not measure
	sizeBytes  int64
	maxAge     time.Duration
	smallCount int
}

// startGrowthMeter leaves the meter off if no measurement is due, or if the store is unreachable.
func (s *scan) startGrowthMeter() {
	if s.scanWallTime.Sub(s.growthMeasuredAt).Abs() < growthInterval {
		return
	}
	if info, err := s.options.FS.Stat(s.options.StateDirectory); err == nil {
		s.growth.storeInfo = info
	}
}

// countGrowth uses the birth time, because an old file that is rewritten takes no further space.
func (s *scan) countGrowth(relativePath string, info fs.FileInfo) {
	if s.growth.storeInfo == nil || !vfs.IsSameDevice(info, s.growth.storeInfo) || s.scanWallTime.Sub(info.ModTime()) > growthWindow {
		return
	}
	weight := int64(1)
	if info.Size() <= maxSampledBytes {
		if s.growth.smallCount++; s.growth.smallCount > maxExactCount {
			if weight = sampleStride; s.growth.smallCount%sampleStride != 0 {
				return
			}
		}
	}
	createdAt := s.getBirthTime(relativePath, info)
	if age := s.scanWallTime.Sub(createdAt.UTC()); createdAt != 0 && age.Abs() <= growthWindow {
		s.growth.sizeBytes += weight * info.Size()
		s.growth.maxAge = max(s.growth.maxAge, age)
	}
}

// finishGrowthMeter requires w.mutex.
func (s *scan) finishGrowthMeter() {
	if s.growth.storeInfo != nil {
		s.growthMeasuredAt = s.scanWallTime
		s.growthBytesPerDay = float64(s.growth.sizeBytes) / max(s.growth.maxAge, minGrowthPeriod).Hours() * 24
	}
}

// GetStoreDiskGrowth returns the bytes per day that new watched files take on the store's file system.
func (w *Watcher) GetStoreDiskGrowth() float64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.growthBytesPerDay
}
