package vfs

import (
	"sync"
	"unsafe"
)

const (
	// bulkAlignmentBytes is a multiple of every common logical block size, to which direct I/O
	// must align addresses, offsets and lengths.
	bulkAlignmentBytes = 4096
	bulkBufferBytes    = 1 << 20
)

var bulkBuffers = sync.Pool{New: func() any {
	return (*[bulkBufferBytes]byte)(NewAlignedBuffer(bulkBufferBytes))
}}

// NewAlignedBuffer returns length zero bytes at an address that suits [File.WriteBulkAt].
func NewAlignedBuffer(length int) []byte {
	buffer := make([]byte, length+bulkAlignmentBytes)
	return buffer[bulkAlignmentBytes-getMisalignment(buffer):][:length]
}

// getMisalignment returns the address of data modulo bulkAlignmentBytes.
func getMisalignment(data []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(data))) % bulkAlignmentBytes)
}

// BulkWriter writes payload sequentially in large aligned chunks. It holds a pooled buffer only
// between a Write and the next Flush, and needs no Close. The first error is permanent: every
// later call returns it. A BulkWriter is not safe for concurrent use.
type BulkWriter struct {
	file       File
	offset     int64 // file offset of buffer[end]
	buffer     *[bulkBufferBytes]byte
	start, end int // buffer[start:end] is not yet written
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
			w.buffer = bulkBuffers.Get().(*[bulkBufferBytes]byte)
			w.start = int(w.offset % bulkAlignmentBytes)
			w.end = w.start
		}
		copiedBytes := copy(w.buffer[w.end:], data[writtenBytes:])
		writtenBytes += copiedBytes
		w.end += copiedBytes
		w.offset += int64(copiedBytes)
		if w.end == bulkBufferBytes {
			w.err = w.Flush()
		}
	}
	return writtenBytes, w.err
}

// Flush passes all buffered bytes to the file.
func (w *BulkWriter) Flush() error {
	if w.buffer != nil {
		_, w.err = w.file.WriteBulkAt(w.buffer[w.start:w.end], w.offset-int64(w.end-w.start))
		bulkBuffers.Put(w.buffer)
		w.buffer = nil
	}
	return w.err
}

// Sync flushes the writer and syncs the file.
func (w *BulkWriter) Sync() error {
	if w.Flush() == nil {
		w.err = w.file.Sync()
	}
	return w.err
}
