package pack

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"courier/internal/vfs"
)

// ErrUnreadable reports bytes that are gone: their pack is missing or short, or the disk cannot
// read them. Other errors, such as that of an unmounted directory, say nothing about the data.
var ErrUnreadable = errors.New("unreadable extent")

const (
	// Long reads of long extents bypass the page cache. Short extents do better with the kernel's
	// read-ahead, which spans several of them (journal/payload-writes.md).
	minBulkReadBytes   = 128 << 10
	minBulkExtentBytes = 1 << 20
	windowBytes        = 2 << 20
)

var windowBuffers = sync.Pool{New: func() any { return (*[windowBytes]byte)(vfs.NewAlignedBuffer(windowBytes)) }}

// Reader reads objects and keeps the latest pack open until Close. It does not keep an object from
// being released and overwritten, which the caller's checksums must detect. A Reader is not safe
// for concurrent use.
type Reader struct {
	heap   *Heap
	packID uint32
	file   vfs.File

	buffer       *[windowBytes]byte
	window       []byte // read ahead, in buffer
	windowOffset int64
}

// NewReader returns a reader of the heap's objects.
func (h *Heap) NewReader() *Reader { return &Reader{heap: h} }

// ReadObject fills data from offset in the object that consists of extents. The first read of each
// object must be at offset 0, which discards what was read ahead.
func (r *Reader) ReadObject(extents []Extent, data []byte, offset int64) error {
	if offset == 0 {
		r.window = nil
	}
	for _, extent := range extents {
		if length := min(int64(len(data)), extent.getPayloadBytes()-offset); length > 0 {
			if err := r.readExtent(extent, data[:length], int64(extent.Offset)+headerBytes+offset); err != nil {
				return err
			}
			data = data[length:]
		}
		if len(data) == 0 {
			return nil
		}
		offset = max(0, offset-extent.getPayloadBytes())
	}
	return fmt.Errorf("%w: the object ends %d bytes early", ErrUnreadable, len(data))
}

// readExtent fills data from a pack offset inside extent, through the window if both are long.
func (r *Reader) readExtent(extent Extent, data []byte, offset int64) error {
	isBulk := len(data) >= minBulkReadBytes && extent.Length >= minBulkExtentBytes
	for len(data) > 0 {
		if !r.containsOffset(extent.PackID, offset) && (!isBulk || !r.fillWindow(extent, offset)) {
			return r.readPack(extent.PackID, data, offset)
		}
		copiedBytes := copy(data, r.window[offset-r.windowOffset:])
		data, offset = data[copiedBytes:], offset+int64(copiedBytes)
	}
	return nil
}

func (r *Reader) containsOffset(packID uint32, offset int64) bool {
	return r.packID == packID && offset >= r.windowOffset && offset < r.windowOffset+int64(len(r.window))
}

// fillWindow reads ahead, up to the end of extent, and reports whether it got the byte at offset.
// It ignores errors: readPack meets them again if they concern bytes that are needed.
func (r *Reader) fillWindow(extent Extent, offset int64) bool {
	if r.openPack(extent.PackID) != nil {
		return false
	}
	if r.buffer == nil {
		r.buffer = windowBuffers.Get().(*[windowBytes]byte)
	}
	r.windowOffset = alignDown(offset)
	length := min(windowBytes, alignUp(int64(extent.getRange().end))-r.windowOffset)
	count, _ := r.file.ReadBulkAt(r.buffer[:length], r.windowOffset)
	r.window = r.buffer[:count]
	return r.containsOffset(extent.PackID, offset)
}

func (r *Reader) readPack(packID uint32, data []byte, offset int64) error {
	err := r.readFile(packID, data, offset)
	if errors.Is(err, syscall.EIO) {
		err = r.readFile(packID, data, offset) // a bus reset fails one read; a bad sector fails both
	}
	isGone := errors.Is(err, syscall.EIO) || errors.Is(err, io.EOF)
	if errors.Is(err, os.ErrNotExist) {
		_, statErr := r.heap.options.FS.Stat(r.heap.options.Directory)
		isGone = statErr == nil
	}
	if isGone {
		return fmt.Errorf("%w at offset %d of %s: %w", ErrUnreadable, offset, r.heap.getPath(packID), err)
	}
	return err
}

func (r *Reader) readFile(packID uint32, data []byte, offset int64) error {
	if err := r.openPack(packID); err != nil {
		return err
	}
	_, err := r.file.ReadAt(data, offset)
	return err
}

func (r *Reader) openPack(packID uint32) (err error) {
	if r.file == nil || r.packID != packID {
		r.Close()
		r.packID = packID
		r.file, err = r.heap.options.FS.OpenFile(r.heap.getPath(packID), os.O_RDONLY, 0)
	}
	return err
}

// Close closes the open pack and frees the window. The reader stays usable.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // read-only, so no data depends on the result
	}
	if r.buffer != nil {
		windowBuffers.Put(r.buffer)
	}
	*r = Reader{heap: r.heap}
}
