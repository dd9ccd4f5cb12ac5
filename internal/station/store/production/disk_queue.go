package production

import (
	"context"
	"sync/atomic"
	"time"

	"courier/internal/storage/concurrency"
)

const (
	// minExclusiveReadBytes is the size from which reads take turns. Shorter ones gain more from the disk's own queue.
	minExclusiveReadBytes = 512 << 10
	// maxTurnBytes takes a hard disk a third of a second.
	maxTurnBytes = 32 << 20
	// Writes take turns for readingDuration after a read.
	readingDuration = time.Second
)

// A diskQueue lets the long reads of all contacts take turns. The kernel splits each into requests of at most 1 MiB,
// and a hard disk would seek between those of concurrent reads. It is safe for concurrent use.
type diskQueue struct {
	turn      concurrency.Semaphore
	busyNanos atomic.Int64
	// lastRead is when a read last asked for a turn. Only the holder of nextWriter waits for one to write.
	lastRead   atomic.Pointer[time.Time]
	nextWriter concurrency.Semaphore
}

// WaitForWriteTurn lets the reads that are waiting precede a long write, and keeps later ones from interrupting it. A queue
// of writes would otherwise leave contacts a third of the disk.
func (p *Producer) WaitForWriteTurn() (endTurn func()) {
	q := &p.disk
	if lastRead := q.lastRead.Load(); lastRead == nil || time.Since(*lastRead) > readingDuration {
		return func() {}
	}
	q.nextWriter.Acquire()
	q.turn.Acquire()
	return func() {
		q.turn.Release()
		q.nextWriter.Release()
	}
}

// runRead calls read, which reads about sizeBytes, in a turn of its own.
func (q *diskQueue) runRead(ctx context.Context, sizeBytes int, read func() error) error {
	turn := diskTurn{queue: q}
	defer turn.end()
	return turn.runRead(ctx, sizeBytes, read)
}

// A diskTurn keeps the disk between the sequential reads of one goroutine, which calls end before it waits for anything.
type diskTurn struct {
	queue     *diskQueue
	readBytes int // zero unless it has the disk
	startTime time.Time
}

// runRead calls read, which reads about sizeBytes.
func (t *diskTurn) runRead(ctx context.Context, sizeBytes int, read func() error) error {
	if t.readBytes >= maxTurnBytes {
		t.end()
	}
	if t.readBytes == 0 {
		if sizeBytes < minExclusiveReadBytes {
			return read()
		}
		t.queue.lastRead.Store(new(time.Now()))
		select {
		case t.queue.turn <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		t.startTime = time.Now()
	}
	t.readBytes += sizeBytes
	return read()
}

func (t *diskTurn) end() {
	if t.readBytes > 0 {
		t.readBytes = 0
		t.queue.busyNanos.Add(int64(time.Since(t.startTime)))
		t.queue.turn.Release()
	}
}
