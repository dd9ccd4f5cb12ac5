package watch

import (
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// See journal/slow-sources.md for the values.
const (
	// Two reads of minReadBytes return within operationTimeout even at 32 kbit/s.
	minReadBytes = 32 << 10
	// minSlotBytes is also what a short file counts as. It needs one answer, so its queue shows progress all the time.
	minSlotBytes = 16 << 10
	// minReadWindowBytes admits two reads, so that one file that hangs does not look like a hung device.
	minReadWindowBytes = 2 * minReadBytes
	// maxReadWindowBytes is 512 short files or 32 whole reads.
	maxReadWindowBytes = 8 << 20
	// slowTurnCount files of a slow device are accepted at once, and as many urgent ones.
	slowTurnCount = 2
	// maxCachedDirectories bounds [deviceTable.byDirectory].
	maxCachedDirectories = 1024
)

// device limits the reads that are in progress on one file system to what that answers well within the timeout.
// The timeout of a read therefore does not include the wait behind hundreds of others. It is safe for concurrent use.
type device struct {
	// info is that of some directory on the device, or nil if none could be examined.
	info fs.FileInfo
	// turns and urgentTurns are taken by the acceptances of a slow device.
	turns, urgentTurns concurrency.Semaphore

	mutex                  sync.Mutex
	windowBytes, busyBytes int64
	waiters                []*readSlot // oldest first
	// lastReturn is when a read has last returned, and lastLateReturn when one has that took long.
	lastReturn, lastLateReturn time.Time
	slowUntil                  time.Time
	// isHung is set from a timeout during which no read returned, until one does. That timeout closes hung.
	isHung bool
	hung   chan struct{}
}

// readSlot is the part of the window that one read has, or waits for.
type readSlot struct {
	device    *device
	sizeBytes int64
	granted   chan struct{} // nil if the slot was free
	// The device's mutex guards these.
	grantedAt  time.Time
	isReleased bool
}

func newDevice(info fs.FileInfo) *device {
	return &device{
		info: info, windowBytes: minReadWindowBytes, hung: make(chan struct{}),
		turns: concurrency.NewSemaphore(slowTurnCount), urgentTurns: concurrency.NewSemaphore(slowTurnCount),
	}
}

// getReadBytes returns the size of one read.
func (d *device) getReadBytes() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return int(min(max(d.windowBytes/4/minReadBytes, 1)*minReadBytes, maxReadBytes))
}

// requestSlot queues a read. The caller waits for granted unless that is nil, and must release the slot.
func (d *device) requestSlot(sizeBytes int) *readSlot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	slot := &readSlot{device: d, sizeBytes: int64(max(sizeBytes, minSlotBytes))}
	if len(d.waiters) == 0 && d.busyBytes < d.windowBytes {
		slot.grantedAt, d.busyBytes = time.Now(), d.busyBytes+slot.sizeBytes
	} else {
		slot.granted, d.waiters = make(chan struct{}), append(d.waiters, slot)
	}
	return slot
}

// releaseLocked may be called repeatedly, and for a slot that is still waiting.
func (s *readSlot) releaseLocked() {
	d := s.device
	if s.grantedAt.IsZero() {
		d.waiters = slices.DeleteFunc(d.waiters, func(other *readSlot) bool { return other == s })
	} else if !s.isReleased {
		d.busyBytes -= s.sizeBytes
	}
	for s.isReleased = true; len(d.waiters) > 0 && d.busyBytes < d.windowBytes; d.waiters = d.waiters[1:] {
		next := d.waiters[0]
		next.grantedAt, d.busyBytes = time.Now(), d.busyBytes+next.sizeBytes
		close(next.granted)
	}
}

// release returns a slot whose read has not started.
func (s *readSlot) release() {
	s.device.mutex.Lock()
	defer s.device.mutex.Unlock()
	s.releaseLocked()
}

// finish reports that the read has returned. The window doubles while reads take an eighth of timeout,
// and halves if one takes a quarter.
func (s *readSlot) finish(timeout time.Duration) {
	d, now := s.device, time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	duration := now.Sub(s.grantedAt)
	if d.lastReturn, d.isHung = now, false; duration < timeout/8 {
		d.windowBytes = min(d.windowBytes+s.sizeBytes, maxReadWindowBytes)
	} else if d.lastLateReturn = now; duration > timeout/4 {
		d.windowBytes = max(d.windowBytes/2, minReadWindowBytes)
	}
	if duration > slowReadDuration && now.Sub(d.slowUntil) < duration {
		d.slowUntil = now.Add(slowPeriod)
	}
	s.releaseLocked()
}

// giveUp reports that the read has timed out. If the device has answered nothing meanwhile, all who wait for it give up too.
func (s *readSlot) giveUp() {
	d := s.device
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lastReturn.Before(s.grantedAt) {
		close(d.hung)
		d.isHung, d.hung, d.windowBytes = true, make(chan struct{}), minReadWindowBytes
	}
	s.releaseLocked()
}

// getLastLateReturn shows that the device is working off a queue. Quick reads do not, because they may come from the cache.
func (d *device) getLastLateReturn() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lastLateReturn
}

func (d *device) watchHang() (isHung bool, hung <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isHung, d.hung
}

// markSlow reports a stall. The device stays slow until no read has taken slowReadDuration for slowPeriod.
func (d *device) markSlow() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowUntil = time.Now().Add(slowPeriod)
}

func (d *device) isSlow() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isHung || time.Now().Before(d.slowUntil)
}

// deviceTable finds the device of a file by its directory.
type deviceTable struct {
	mutex       sync.Mutex
	devices     []*device
	byDirectory map[string]func() (*device, error)
}

// findDevice fails only if the directory of path does not respond.
func (t *TimeoutFS) findDevice(path string) (*device, error) {
	table, directory := &t.devices, filepath.Dir(path)
	table.mutex.Lock()
	lookUp := table.byDirectory[directory]
	if lookUp == nil {
		if table.byDirectory == nil || len(table.byDirectory) >= maxCachedDirectories {
			table.byDirectory = map[string]func() (*device, error){}
		}
		lookUp = sync.OnceValues(func() (*device, error) { return t.examineDirectory(directory) })
		table.byDirectory[directory] = lookUp
	}
	table.mutex.Unlock()
	return lookUp()
}

func (t *TimeoutFS) examineDirectory(directory string) (*device, error) {
	info, err := t.Stat(directory)
	table := &t.devices
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err != nil {
		if delete(table.byDirectory, directory); isTimeout(err) {
			return nil, err
		}
		return newDevice(nil), nil // The operation on the file reports the error.
	}
	index := slices.IndexFunc(table.devices, func(d *device) bool { return vfs.IsSameDevice(d.info, info) })
	if index < 0 {
		index, table.devices = len(table.devices), append(table.devices, newDevice(info))
	}
	return table.devices[index], nil
}
