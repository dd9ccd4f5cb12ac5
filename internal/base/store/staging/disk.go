package staging

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// RunBytes take a hard disk about 16 times as long as a seek.
	RunBytes = 16 << 20
	// maxTurnTime keeps a stalled operation from delaying the other files.
	maxTurnTime = time.Second
	// maxConcurrentUnits keeps one file from taking all the memory of its pool.
	maxConcurrentUnits = 8
	cachedChunkBytes   = 256 << 10
)

// Disk orders the writes and the read-backs of contents, so that a hard disk serves them in long runs. It is safe for
// concurrent use. journal/base-single-pass.md has the measurements.
type Disk struct {
	turn concurrency.Semaphore
	syncQueues
}

// NewDisk returns an idle disk.
func NewDisk() *Disk {
	return &Disk{turn: concurrency.NewSemaphore(1), syncQueues: syncQueues{startBarrier: vfs.StartBarrier}}
}

// TakeTurn calls transfer while no other run is being submitted to the device.
func (d *Disk) TakeTurn(transfer func() error) error {
	d.turn.Acquire()
	timer := time.AfterFunc(maxTurnTime, d.turn.Release)
	defer func() {
		if timer.Stop() {
			d.turn.Release()
		}
	}()
	return transfer()
}

// WriteBack submits the cached writes of a range as one run.
func (d *Disk) WriteBack(file vfs.File, offset, length int64) error {
	return d.TakeTurn(func() error { return file.StartWriteback(offset, length) })
}

// SyncLarge makes file durable, and evicts it from the page cache.
func (d *Disk) SyncLarge(file vfs.File, sizeBytes int64) error {
	_ = d.WriteBack(file, 0, sizeBytes) // The fsync reports any error.
	if err := file.Sync(); err != nil {
		return err
	}
	return file.DropCache()
}

// A ReadBack passes the bytes of a file to a hash.
type ReadBack struct {
	File      vfs.File
	SizeBytes int64
	// SegmentBytes, if not 0, is the length of the parts of the file that can be hashed concurrently.
	SegmentBytes int64
	AddContent   func(data []byte, offset int64)
	Memory       Memory
}

// ReadCached follows [Disk.SyncSmall].
func (r ReadBack) ReadCached(ctx context.Context) error {
	return r.readRange(ctx, 0, r.SizeBytes, cachedChunkBytes, r.File.ReadAt)
}

// ReadInRuns bypasses the page cache.
func (r ReadBack) ReadInRuns(ctx context.Context, disk *Disk) error {
	runBytes, unitBytes := min(RunBytes, r.Memory.SizeBytes/2), r.SizeBytes
	if r.SegmentBytes > 0 {
		unitBytes = max(runBytes/r.SegmentBytes, 1) * r.SegmentBytes
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentUnits)
	for start := int64(0); start < r.SizeBytes; start += unitBytes {
		group.Go(func() error {
			return r.readRange(ctx, start, min(start+unitBytes, r.SizeBytes), runBytes, func(data []byte, offset int64) (byteCount int, err error) {
				err = disk.TakeTurn(func() (err error) {
					byteCount, err = r.File.ReadBulkAt(data, offset)
					return err
				})
				return byteCount, err
			})
		})
	}
	return group.Wait()
}

// readRange reserves memory for one chunk at a time, so that the files of a pool take turns.
func (r ReadBack) readRange(ctx context.Context, start, end, maxChunkBytes int64, readAt func([]byte, int64) (int, error)) error {
	for offset := start; offset < end; offset += maxChunkBytes {
		chunkBytes := min(maxChunkBytes, end-offset)
		if err := r.Memory.Acquire(ctx, chunkBytes); err != nil {
			return err
		}
		chunk := buffer.Acquire(int(chunkBytes))
		// A direct read of the last page would otherwise need a second request.
		readBytes, err := readAt(chunk[:buffer.AlignUp(len(chunk))], offset)
		if readBytes >= len(chunk) {
			readBytes, err = len(chunk), nil
		}
		r.AddContent(chunk[:readBytes], offset)
		buffer.Release(chunk)
		r.Memory.Release(chunkBytes)
		if err != nil {
			return err
		}
	}
	return nil
}
