package pack

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"courier/internal/buffer"
	"courier/internal/vfs"
)

// ErrUnreadable reports bytes that are gone: their pack is missing or short, or the disk cannot
// read them. Other errors, such as that of an unmounted directory, say nothing about the data.
var ErrUnreadable = errors.New("unreadable extent")

const (
	// Adjacent extents of at least minRunBytes bypass the page cache. Shorter runs do better with the
	// kernel's read-ahead, which spans several of them (journal/payload-writes.md).
	minRunBytes    = 512 << 10
	maxWindowBytes = 4 << 20
)

// Reader reads objects and keeps the latest pack open until Close. It does not keep an object from
// being released and overwritten, which the caller's checksums must detect. A Reader is not safe
// for concurrent use.
type Reader struct {
	heap   *Heap
	packID uint32
	file   vfs.File

	runs         []Extent // the expected bytes that are read through the window
	window       []byte   // read ahead; from package buffer
	windowOffset int64
}

// NewReader returns a reader of the heap's objects.
func (h *Heap) NewReader() *Reader { return &Reader{heap: h} }

// ExpectExtents announces that the extents, which are already written, will be read completely. The
// reader then reads ahead within them. It discards what an earlier call had read ahead.
func (r *Reader) ExpectExtents(extents []Extent) {
	r.releaseWindow()
	r.runs = nil
	for _, extent := range extents {
		if last := len(r.runs) - 1; last >= 0 && r.runs[last].PackID == extent.PackID && r.runs[last].getRange().end == extent.Offset {
			r.runs[last].Length += extent.Length
		} else {
			r.runs = append(r.runs, extent)
		}
	}
	r.runs = slices.DeleteFunc(r.runs, func(run Extent) bool { return run.Length < minRunBytes })
}

// ReadObject fills data from offset in the object that consists of extents.
func (r *Reader) ReadObject(extents []Extent, data []byte, offset int64) error {
	for _, extent := range extents {
		if length := min(int64(len(data)), extent.getPayloadBytes()-offset); length > 0 {
			if err := r.readRange(extent.PackID, data[:length], int64(extent.Offset)+headerBytes+offset); err != nil {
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

// readRange fills data from offset in a pack, through the window if the bytes belong to a run.
func (r *Reader) readRange(packID uint32, data []byte, offset int64) error {
	for len(data) > 0 {
		if !r.containsOffset(packID, offset) && !r.fillWindow(packID, offset) {
			return r.readPack(packID, data, offset)
		}
		copiedBytes := copy(data, r.window[offset-r.windowOffset:])
		data, offset = data[copiedBytes:], offset+int64(copiedBytes)
	}
	return nil
}

func (r *Reader) containsOffset(packID uint32, offset int64) bool {
	return r.packID == packID && offset >= r.windowOffset && offset < r.windowOffset+int64(len(r.window))
}

// fillWindow reads ahead, up to the end of a run, and reports whether it got the byte at offset.
// It ignores errors: readPack meets them again if they concern bytes that are needed.
func (r *Reader) fillWindow(packID uint32, offset int64) bool {
	index := slices.IndexFunc(r.runs, func(run Extent) bool {
		return run.PackID == packID && int64(run.Offset) <= offset && offset < int64(run.getRange().end)
	})
	if index < 0 || r.openPack(packID) != nil {
		return false
	}
	r.releaseWindow()
	r.windowOffset = alignDown(offset)
	r.window = buffer.Acquire(int(min(maxWindowBytes, alignUp(int64(r.runs[index].getRange().end))-r.windowOffset)))
	count, _ := r.file.ReadBulkAt(r.window, r.windowOffset)
	r.window = r.window[:count]
	return r.containsOffset(packID, offset)
}

func (r *Reader) releaseWindow() {
	if r.window != nil {
		buffer.Release(r.window)
		r.window = nil
	}
}

func (r *Reader) readPack(packID uint32, data []byte, offset int64) error {
	err := r.readFile(packID, data, offset)
	if vfs.IsUnreadable(err) {
		err = r.readFile(packID, data, offset) // a bus reset fails one read; a bad sector fails both
	}
	isGone := vfs.IsUnreadable(err) || errors.Is(err, io.EOF)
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
	r.file = nil
	r.releaseWindow()
}
