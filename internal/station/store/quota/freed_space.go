// Package quota has the measurements from which a station decides whether a file has room.
package quota

import (
	"sync"
	"time"
)

// freedSpaceTimeout is twice the commit interval of Btrfs.
const freedSpaceTimeout = time.Minute

// FreedSpace is the space of dropped copies that the file system does not report yet. Btrfs, XFS and ZFS free a deleted
// file later, and every file system keeps an open one. The station would drop further copies for that space.
type FreedSpace struct {
	mutex           sync.Mutex
	unreportedBytes int64
	lastFreeBytes   int64
	freedAt         time.Time
}

// AddBytes records the removal of sizeBytes that the free space does not show.
func (f *FreedSpace) AddBytes(sizeBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if sizeBytes > 0 {
		f.unreportedBytes, f.freedAt = f.unreportedBytes+sizeBytes, time.Now()
	}
}

// AdjustFreeBytes adds the unreported space to a measurement. Each increase of freeBytes counts as a report.
func (f *FreedSpace) AdjustFreeBytes(freeBytes int64) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unreportedBytes = max(f.unreportedBytes-max(freeBytes-f.lastFreeBytes, 0), 0)
	if time.Since(f.freedAt) >= freedSpaceTimeout {
		f.unreportedBytes = 0
	}
	f.lastFreeBytes = freeBytes
	return freeBytes + f.unreportedBytes
}

// GetUnreportedBytes returns the freed space that no measurement has shown yet.
func (f *FreedSpace) GetUnreportedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.unreportedBytes
}
