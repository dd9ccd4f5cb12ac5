package staging

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// Small files become durable in batches, with an fsync each. On a quick disk, many tiny ones share one barrier instead, which also writes
// all other unsynced data of the file system. journal/base-small-files.md and journal/base-uneven-sizes.md have the measurements.

const (
	// Up to maxBatchBytes and maxBatchCount of small files share their fsyncs.
	maxBatchBytes = 64 << 20
	maxBatchCount = 4096
	// maxConcurrentSyncs threads wait for the file system's journal, half of them for each commit.
	maxConcurrentSyncs = 1024

	// maxTinyBytes cost less to write twice than to fsync. A barrier also writes the staged payload of a bundle.
	maxTinyBytes = 32 << 10
	// MinBarrierCount tiny files are worth a barrier.
	MinBarrierCount = 64
	// After barrierTimeout the files of a barrier get fsyncs. So do all others, for barrierBackoffFactor times its duration after its end.
	barrierTimeout       = time.Second
	barrierBackoffFactor = 4
)

// A SyncRequest is one file of [Disk.SyncSmall].
type SyncRequest struct {
	File      vfs.File
	SizeBytes int64
	// SetTime changes the inode just before its fsync, which then shares a commit of the journal instead of flushing the
	// device's cache by itself. It may be called twice.
	SetTime func() error

	deviceOffset uint64
	result       *error
	done         *sync.WaitGroup
}

// syncQueues has the requests that wait for a batch.
type syncQueues struct {
	startBarrier func([]vfs.File) (vfs.Barrier, error) // Only tests replace it.

	mutex sync.Mutex
	// tinyQueue belongs to runBarriers while that runs, and otherwise to runBatches.
	tinyQueue, queue                    []*SyncRequest
	isRunningBatches, isRunningBarriers bool
	isBarrierSuspended, isQuick         bool
}

// SyncSmall is SyncLarge for files that are shorter than a run, and returns the error of each. Concurrent calls form a
// batch, whose files are written in one run and then prefetched in the same order.
func (d *Disk) SyncSmall(requests ...SyncRequest) []error {
	errs := make([]error, len(requests))
	var done sync.WaitGroup
	done.Add(len(requests))
	d.mutex.Lock()
	for index := range requests {
		r := &requests[index]
		if r.result, r.done = &errs[index], &done; d.isQuick && r.SizeBytes <= maxTinyBytes {
			d.tinyQueue = append(d.tinyQueue, r)
		} else {
			d.queue = append(d.queue, r)
		}
	}
	d.startRunners()
	d.mutex.Unlock()
	done.Wait()
	return errs
}

// MarkQuick reports that the fsyncs of the disk are too quick for a hard disk.
func (d *Disk) MarkQuick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isQuick = true
}

// startRunners requires mutex.
func (d *Disk) startRunners() {
	if !d.isRunningBarriers && d.isBarrierDue() {
		d.isRunningBarriers = true
		go d.runBarriers()
	}
	if !d.isRunningBatches && (len(d.queue) > 0 || len(d.tinyQueue) > 0 && !d.isRunningBarriers) {
		d.isRunningBatches = true
		go d.runBatches()
	}
}

// isBarrierDue requires mutex.
func (d *Disk) isBarrierDue() bool {
	return len(d.tinyQueue) >= MinBarrierCount && !d.isBarrierSuspended
}

func (d *Disk) runBarriers() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.isBarrierDue() {
		batch := d.tinyQueue
		d.tinyQueue = nil
		d.mutex.Unlock()
		errs := d.syncWithBarrier(batch)
		d.mutex.Lock()
		if errs == nil {
			d.queue = append(d.queue, batch...)
		} else {
			go finishRequests(batch, errs) // The next barrier does not wait for these reads.
		}
	}
	d.isRunningBarriers = false
	d.startRunners()
}

// syncWithBarrier returns the error of each request. It returns nil if it has suspended the barriers instead.
func (d *Disk) syncWithBarrier(batch []*SyncRequest) []error {
	files, timeErrs := make([]vfs.File, len(batch)), make([]error, len(batch))
	for index, r := range batch {
		files[index], timeErrs[index] = r.File, r.SetTime()
	}
	start := time.Now()
	barrier, err := d.startBarrier(files)
	if err != nil { // The file system will never support it.
		d.suspendBarriers(true)
		return nil
	}
	select {
	case <-barrier.Done():
		errs := barrier.Finish()
		for index, err := range timeErrs {
			errs[index] = cmp.Or(err, errs[index])
		}
		return errs
	case <-time.After(barrierTimeout):
		d.suspendBarriers(true)
		go func() {
			<-barrier.Done()
			time.AfterFunc(barrierBackoffFactor*time.Since(start), func() { d.suspendBarriers(false) })
		}()
		return nil
	}
}

func (d *Disk) suspendBarriers(isSuspended bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isBarrierSuspended = isSuspended
}

func (d *Disk) runBatches() {
	for {
		var batch []*SyncRequest
		_ = d.TakeTurn(func() error { // The batch grows while it waits for its turn.
			batch = d.takeBatch()
			for _, r := range batch { // Otherwise ext4 rounds each file's space up, and takes it from a pool of the present CPU.
				r.File.Preallocate(0, r.SizeBytes)
			}
			d.sortByDeviceOffset(batch)
			for _, r := range batch {
				_ = r.File.StartWriteback(0, r.SizeBytes) // The fsync reports any error.
			}
			return nil
		})
		if len(batch) == 0 {
			return
		}
		errs := concurrency.RunEach(maxConcurrentSyncs, batch, func(r *SyncRequest) error {
			return cmp.Or(r.SetTime(), r.File.Sync())
		})
		_ = d.TakeTurn(func() error {
			finishRequests(batch, errs)
			return nil
		})
	}
}

// sortByDeviceOffset saves the seeks of a hard disk. ext4 places files of mixed sizes in several regions, and fills the gaps later.
func (d *Disk) sortByDeviceOffset(batch []*SyncRequest) {
	d.mutex.Lock()
	isQuick := d.isQuick
	d.mutex.Unlock()
	if isQuick {
		return
	}
	for _, r := range batch {
		r.deviceOffset = vfs.FindDeviceOffset(r.File)
	}
	slices.SortStableFunc(batch, func(a, b *SyncRequest) int { return cmp.Compare(a.deviceOffset, b.deviceOffset) })
}

// takeBatch clears isRunningBatches if it returns nothing.
func (d *Disk) takeBatch() (batch []*SyncRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isRunningBarriers {
		d.queue, d.tinyQueue = slices.Concat(d.queue, d.tinyQueue), nil
	}
	count := 0
	for sizeBytes := int64(0); count < min(len(d.queue), maxBatchCount) && sizeBytes < maxBatchBytes; count++ {
		sizeBytes += d.queue[count].SizeBytes
	}
	if batch, d.queue = d.queue[:count:count], d.queue[count:]; count == 0 {
		d.queue = nil
		d.isRunningBatches = false
	}
	return batch
}

// finishRequests evicts each file that was synced without an error, and starts to read it from the device.
func finishRequests(batch []*SyncRequest, errs []error) {
	for index, r := range batch {
		if errs[index] == nil {
			errs[index] = r.File.DropCache()
			vfs.Prefetch(r.File, 0, r.SizeBytes)
		}
		*r.result = errs[index]
		r.done.Done()
	}
}
