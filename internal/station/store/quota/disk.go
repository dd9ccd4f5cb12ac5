// Package quota has the measurements and the claims from which a station decides whether a file has room.
package quota

import (
	"sync"
	"time"

	"courier/internal/storage/vfs"
)

const (
	// The default reserve is 5% of the file system, up to 1 GB.
	defaultReserveDivisor  = 20
	maxDefaultReserveBytes = 1e9
	// freedSpaceTimeout is twice the commit interval of Btrfs.
	freedSpaceTimeout = time.Minute
	// While minReusedBytes are spare, maxReuseCount short files may share a measurement.
	maxReuseCount, minReusedBytes = 64, 1 << 30
)

// Disk is the free space of a station's file system above the reserve that it leaves to other users. The zero value has no
// measurement. It is safe for concurrent use.
type Disk struct {
	mutex                    sync.Mutex
	spareBytes, reserveBytes int64
	reuseCount               int
	// unreportedBytes is the space of dropped copies that the file system does not report yet. Btrfs, XFS and ZFS free a
	// deleted file later, and every file system keeps an open one. The station would drop further copies for that space.
	unreportedBytes, lastFreeBytes int64
	freedAt                        time.Time
}

// Update records a measurement, and returns [Disk.GetSpareBytes]. A reserveBytes of 0 selects the default. Each increase of the
// free space counts as a report of freed space.
func (d *Disk) Update(space vfs.Space, reserveBytes int64) (spareBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reserveBytes = reserveBytes; reserveBytes == 0 {
		d.reserveBytes = min(space.TotalBytes/defaultReserveDivisor, maxDefaultReserveBytes)
	}
	d.unreportedBytes = max(d.unreportedBytes-max(space.FreeBytes-d.lastFreeBytes, 0), 0)
	if time.Since(d.freedAt) >= freedSpaceTimeout {
		d.unreportedBytes = 0
	}
	d.lastFreeBytes, d.spareBytes = space.FreeBytes, space.FreeBytes+d.unreportedBytes-d.reserveBytes
	return d.spareBytes
}

// GetSpareBytes includes the unreported space. It is negative if other programs have used the reserve.
func (d *Disk) GetSpareBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.spareBytes
}

// GetReserveBytes returns the reserve of the last measurement.
func (d *Disk) GetReserveBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.reserveBytes
}

// ReuseMeasurement reports whether one more short file may rely on the last measurement, because the disk is far from full.
func (d *Disk) ReuseMeasurement() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reuseCount = (d.reuseCount + 1) % (maxReuseCount + 1)
	return d.reuseCount > 0 && d.spareBytes >= minReusedBytes
}

// AddUnreportedBytes records the removal of sizeBytes that the free space does not show.
func (d *Disk) AddUnreportedBytes(sizeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if sizeBytes > 0 {
		d.unreportedBytes, d.freedAt = d.unreportedBytes+sizeBytes, time.Now()
	}
}

// GetUnreportedBytes returns the freed space that no measurement has shown yet.
func (d *Disk) GetUnreportedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unreportedBytes
}
