package pack

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"courier/internal/storage/vfs"
)

var errEarlierSyncFailed = errors.New("an fsync failed while the object was being written")

// A stream buffers consecutive extents, so that small objects share one write.
type stream struct {
	mutex  sync.Mutex // Sync flushes a stream that the next object's writer is using
	output *vfs.BulkWriter

	packID    uint32
	endOffset uint32 // valid while the stream is idle
}

func (s *stream) writeBytes(data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.output.Write(data)
	return err
}

func (s *stream) flushBuffer() error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.output.Flush()
}

// Writer fills the space of one object. Its owner calls either [Writer.End] and then [Heap.Sync],
// or [Writer.Abandon]. The first error is permanent. A Writer is not safe for concurrent use.
type Writer struct {
	heap             *Heap
	generation       uint64
	syncFailureCount int    // of the heap, before the first write
	previous         Extent // precedes the next extent to begin
	extents          []Extent
	begunCount       int   // extents whose header is written
	unwrittenBytes   int64 // of the latest extent that was begun
	packs            []*packFile
	stream           *stream
	err              error
}

// Create allocates sizeBytes that continue the object prefix, which is empty for a new object.
// Generation is stored in the headers for [Heap.FindNewerGeneration]. If the bytes exceed the quota by more than overdraftBytes,
// the error wraps [piece.ErrQuotaExceeded].
func (h *Heap) Create(prefix []Extent, sizeBytes, overdraftBytes int64, generation uint64) (*Writer, error) {
	extents, err := h.allocateExtents(sizeBytes, overdraftBytes)
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	w := &Writer{heap: h, generation: generation, syncFailureCount: h.syncFailureCount, extents: extents}
	if len(prefix) > 0 {
		w.previous = prefix[len(prefix)-1]
	}
	return w, nil
}

// Append adds data to the object.
func (w *Writer) Append(data []byte) error {
	for w.err == nil && len(data) > 0 {
		if w.unwrittenBytes == 0 {
			w.err = w.beginExtent()
			continue
		}
		length := min(int64(len(data)), w.unwrittenBytes)
		w.err = w.stream.writeBytes(data[:length])
		w.unwrittenBytes -= length
		data = data[length:]
	}
	return w.err
}

func (w *Writer) beginExtent() error {
	if w.begunCount == len(w.extents) {
		return io.ErrShortWrite
	}
	extent := w.extents[w.begunCount]
	if err := w.stream.flushBuffer(); err != nil {
		return err
	}
	if err := w.openStream(extent); err != nil {
		return err
	}
	w.begunCount++
	header := extentHeader{extent: extent, previous: w.previous, generation: w.generation, isLast: w.begunCount == len(w.extents)}
	w.previous, w.unwrittenBytes = extent, extent.getPayloadBytes()
	return w.stream.writeBytes(header.encode())
}

// openStream continues the idle stream if it ends where extent starts, and otherwise starts one.
func (w *Writer) openStream(extent Extent) error {
	h := w.heap
	h.mutex.Lock()
	defer h.mutex.Unlock()
	pack := h.packsByID[extent.PackID]
	if !slices.Contains(w.packs, pack) {
		if err := h.acquireFile(pack); err != nil {
			return err
		}
		w.packs = append(w.packs, pack)
	}
	if idle := h.idleStream; idle != nil && idle.packID == pack.id && idle.endOffset == extent.Offset {
		w.stream, h.idleStream = idle, nil
	} else {
		w.stream = &stream{output: vfs.NewBulkWriter(pack.file, int64(extent.Offset)), packID: pack.id}
		w.stream.output.Memory = h.streamMemory
	}
	return nil
}

// End returns the extents of the appended bytes without the last excessBytes, and releases the rest.
func (w *Writer) End(excessBytes int64) []Extent {
	if excessBytes > 0 {
		w.flushStream() // a later flush would overwrite the next owner of the space
		w.stream = nil
	}
	unused := slices.Clone(w.extents[w.begunCount:])
	w.extents = slices.Clone(w.extents[:w.begunCount]) // checkpoints share the original
	for excessBytes += w.unwrittenBytes; excessBytes > 0; {
		last := &w.extents[len(w.extents)-1]
		if excessBytes < last.getPayloadBytes() {
			last.Length -= uint32(excessBytes)
			unused = append(unused, Extent{PackID: last.PackID, Offset: last.Offset + last.Length, Length: uint32(excessBytes)})
			break
		}
		excessBytes -= last.getPayloadBytes()
		unused, w.extents = append(unused, *last), w.extents[:len(w.extents)-1]
	}

	h := w.heap
	var displaced *stream
	h.mutex.Lock()
	h.releaseExtents(unused)
	if w.stream != nil && w.err == nil {
		w.stream.endOffset = w.extents[len(w.extents)-1].getRange().end
		displaced, h.idleStream = h.idleStream, w.stream
	}
	h.mutex.Unlock()
	_ = displaced.flushBuffer() // frees its buffer; the stream keeps the error for its own writers
	return w.extents
}

// flushStream writes the object's buffered bytes.
func (w *Writer) flushStream() {
	w.heap.mutex.Lock()
	if w.heap.idleStream == w.stream {
		w.heap.idleStream = nil // its file may be closed next
	}
	w.heap.mutex.Unlock()
	w.err = cmp.Or(w.err, w.stream.flushBuffer())
}

// Abandon ends the writer and returns all the space that it still owns, for the caller to release.
// It may follow End and Sync.
func (w *Writer) Abandon() []Extent {
	w.flushStream()                  // a later flush would overwrite the next owner of the space
	_ = w.heap.releaseFiles(w.packs) // an error could concern only the abandoned bytes
	extents := w.extents
	w.packs, w.extents = nil, nil
	return extents
}

// Err returns the first error. After [Heap.Sync], nil means that the written bytes are durable.
func (w *Writer) Err() error { return w.err }

// Sync makes the bytes of ended writers durable with one fsync per pack. [Writer.Err] has the
// result for each.
func (h *Heap) Sync(writers []*Writer) {
	if len(writers) == 0 {
		return
	}
	h.syncMutex.Lock()
	defer h.syncMutex.Unlock()
	var packs []*packFile
	for _, w := range writers {
		w.flushStream()
		packs = append(packs, w.packs...)
	}
	slices.SortFunc(packs, func(a, b *packFile) int { return cmp.Compare(a.id, b.id) })
	syncFailureCount, err := h.syncPacks(slices.Compact(packs))
	for _, w := range writers {
		w.err = cmp.Or(w.err, err, h.releaseFiles(w.packs))
		if w.err == nil && w.syncFailureCount != syncFailureCount {
			// The kernel reports a write error once, and may have dropped this writer's pages too.
			w.err = errEarlierSyncFailed
		}
		w.packs, w.stream = nil, nil
	}
}

func (h *Heap) syncPacks(packs []*packFile) (syncFailureCount int, err error) {
	h.mutex.Lock()
	needsDirectorySync := h.needsDirectorySync
	h.needsDirectorySync = false
	h.mutex.Unlock()
	for _, pack := range packs {
		err = errors.Join(err, pack.file.Sync())
	}
	if needsDirectorySync {
		err = errors.Join(err, h.options.FS.SyncDirectory(h.options.Directory))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		h.syncFailureCount++
		h.needsDirectorySync = true
	}
	return h.syncFailureCount, err
}
