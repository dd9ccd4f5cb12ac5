package vfs

import "courier/internal/storage/buffer"

const (
	// BulkAlignmentBytes is the unit of the offsets and lengths that can bypass the page cache.
	BulkAlignmentBytes = buffer.AlignmentBytes
	// A buffer grows from minBulkBufferBytes to bulkBufferBytes, by bulkGrowthFactor, as its writer fills it. Beyond
	// unaccountedBulkBytes that needs memory from [BulkWriter.Memory].
	minBulkBufferBytes   = 64 << 10
	unaccountedBulkBytes = 256 << 10
	bulkBufferBytes      = 4 << 20
	bulkGrowthFactor     = 4
)

// BulkWriter writes payload sequentially in large aligned chunks, and fills the next chunk while the
// previous one is being written. It holds buffers and a goroutine only between a Write and the next
// Flush, so call Flush before closing the file or reusing the range. The first error is permanent:
// every later call returns it. A BulkWriter is not safe for concurrent use.
type BulkWriter struct {
	// Memory, unless nil, bounds the large buffers of the writers that share it. Without memory, chunks are smaller.
	Memory *buffer.Account

	file       File
	offset     int64 // file offset of buffer[end]
	buffer     []byte
	start, end int        // buffer[start:end] is not yet written
	inFlight   chan error // result of the chunk that is being written, or nil
	chunkBytes int        // the size of the buffer of the previous chunk
	err        error
}

// NewBulkWriter returns a writer whose first byte goes to offset in file.
func NewBulkWriter(file File, offset int64) *BulkWriter {
	return &BulkWriter{file: file, offset: offset}
}

// Offset returns the file offset that the next Write starts at.
func (w *BulkWriter) Offset() int64 { return w.offset }

// Write appends data. The bytes are readable from the file after Flush, and durable after Sync.
func (w *BulkWriter) Write(data []byte) (int, error) {
	writtenBytes := 0
	for w.err == nil && writtenBytes < len(data) {
		if w.buffer == nil {
			// Addresses are congruent to file offsets, so both become aligned at the same byte.
			w.start = int(w.offset % BulkAlignmentBytes)
			w.end = w.start
			for sizeBytes := max(w.chunkBytes, minBulkBufferBytes); !w.resizeBuffer(sizeBytes); {
				sizeBytes /= bulkGrowthFactor
			}
		}
		copiedBytes := copy(w.buffer[w.end:], data[writtenBytes:])
		writtenBytes += copiedBytes
		w.end += copiedBytes
		w.offset += int64(copiedBytes)
		if w.end == len(w.buffer) && (w.end == bulkBufferBytes || !w.resizeBuffer(bulkGrowthFactor*w.end)) {
			w.startChunk()
		}
	}
	return writtenBytes, w.err
}

// resizeBuffer moves the buffered bytes to a buffer of sizeBytes, unless [BulkWriter.Memory] lacks that much.
func (w *BulkWriter) resizeBuffer(sizeBytes int) (isResized bool) {
	if sizeBytes > unaccountedBulkBytes && !w.Memory.TryAcquire(int64(sizeBytes)) {
		return false
	}
	previous := w.buffer
	if w.buffer = buffer.Acquire(sizeBytes); previous != nil {
		copy(w.buffer[w.start:], previous[w.start:w.end])
		w.releaseBuffer(previous)
	}
	return true
}

func (w *BulkWriter) releaseBuffer(memory []byte) {
	if len(memory) > unaccountedBulkBytes {
		w.Memory.Release(int64(len(memory)))
	}
	buffer.Release(memory)
}

// startChunk writes the buffer in the background, unless the previous chunk failed.
func (w *BulkWriter) startChunk() {
	w.waitForChunk()
	if w.buffer == nil || w.err != nil {
		w.releaseBuffer(w.buffer)
		w.buffer = nil
		return
	}
	memory, chunk, result := w.buffer, w.buffer[w.start:w.end], make(chan error, 1)
	offset := w.offset - int64(len(chunk))
	w.buffer, w.inFlight, w.chunkBytes = nil, result, len(memory)
	go func() {
		_, err := w.file.WriteBulkAt(chunk, offset)
		w.releaseBuffer(memory)
		result <- err
	}()
}

func (w *BulkWriter) waitForChunk() {
	if w.inFlight != nil {
		w.err, w.inFlight = <-w.inFlight, nil
	}
}

// Flush passes all buffered bytes to the file.
func (w *BulkWriter) Flush() error {
	w.startChunk()
	w.waitForChunk()
	return w.err
}

// Sync flushes the writer and syncs the file.
func (w *BulkWriter) Sync() error {
	if w.Flush() == nil {
		w.err = w.file.Sync()
	}
	return w.err
}
