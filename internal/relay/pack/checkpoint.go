package pack

import (
	"errors"
	"slices"
)

var errWriterClosed = errors.New("the writer of the checkpoint has closed its packs")

// Checkpoint is a position in an object that is still being written. Unlike its [Writer], it may be
// used on any goroutine.
type Checkpoint struct {
	heap             *Heap
	syncFailureCount int
	fullExtents      []Extent
	lastExtent       Extent
	packs            []*packFile
	stream           *stream
}

// GetCheckpoint returns the position after a successful Append, in constant time.
func (w *Writer) GetCheckpoint() Checkpoint {
	last := w.extents[w.begunCount-1]
	last.Length -= uint32(w.unwrittenBytes)
	return Checkpoint{w.heap, w.syncFailureCount, w.extents[:w.begunCount-1], last, w.packs, w.stream}
}

// ListExtents returns the extents of the bytes before the checkpoint. They still belong to the writer.
func (c Checkpoint) ListExtents() []Extent {
	return append(slices.Clone(c.fullExtents), c.lastExtent)
}

// PrepareSync returns an ended writer with which [Heap.Sync] makes the bytes before the checkpoint
// durable. The caller must pass it to Sync. It owns no space.
func (c Checkpoint) PrepareSync() *Writer {
	c.heap.mutex.Lock()
	defer c.heap.mutex.Unlock()
	if slices.ContainsFunc(c.packs, func(pack *packFile) bool { return pack.writerCount == 0 }) {
		return &Writer{heap: c.heap, err: errWriterClosed}
	}
	for _, pack := range c.packs {
		pack.writerCount++
	}
	return &Writer{heap: c.heap, syncFailureCount: c.syncFailureCount, packs: c.packs, stream: c.stream}
}
