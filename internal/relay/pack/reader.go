package pack

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// ErrUnreadable reports bytes that are gone: their pack is missing or short, or the disk cannot
// read them. Other errors, such as that of an unmounted directory, say nothing about the data.
var ErrUnreadable = errors.New("unreadable extent")

// Adjacent extents of at least minRunBytes bypass the page cache. A shorter run takes a hard disk no longer than two seeks, and
// does better with [Reader.PrefetchExtents] and the kernel's read-ahead (journal/long-runs.md).
const minRunBytes = 2 << 20

// Reader reads objects and keeps the latest pack open until Close. It does not keep an object from
// being released and overwritten, which the caller's checksums must detect. A Reader is not safe
// for concurrent use.
type Reader struct {
	heap   *Heap
	packID uint32
	file   vfs.File

	runs               []Extent // the expected bytes, which are read through windows
	window, nextWindow *window  // of the open pack
	scratch            []byte   // from package buffer; holds a result that is not inside one window
}

// NewReader returns a reader of the heap's objects.
func (h *Heap) NewReader() *Reader { return &Reader{heap: h} }

// ExpectExtents announces that the extents, which are already written, will be read completely. The
// reader then reads ahead within them. It discards what an earlier call had read ahead.
func (r *Reader) ExpectExtents(extents []Extent) {
	r.releaseWindows()
	r.runs = slices.DeleteFunc(joinExtents(extents), func(run Extent) bool { return run.Length < minRunBytes })
}

// PrefetchExtents starts to read extents into the page cache, if together they are shorter than minRunBytes.
func (r *Reader) PrefetchExtents(extents []Extent) {
	var totalBytes int64
	for _, extent := range extents {
		totalBytes += int64(extent.Length)
	}
	if totalBytes >= minRunBytes {
		return
	}
	for _, run := range joinExtents(extents) {
		if r.openPack(run.PackID) == nil { // The reads report any error.
			vfs.Prefetch(r.file, int64(run.Offset), int64(run.Length))
		}
	}
}

// joinExtents makes one of each sequence of adjacent extents.
func joinExtents(extents []Extent) (runs []Extent) {
	for _, extent := range extents {
		if last := len(runs) - 1; last >= 0 && runs[last].PackID == extent.PackID && runs[last].getRange().end == extent.Offset {
			runs[last].Length += extent.Length
		} else {
			runs = append(runs, extent)
		}
	}
	return runs
}

// ReadObject returns length bytes from offset in the object that consists of extents. They are valid
// until the next call of a method.
func (r *Reader) ReadObject(extents []Extent, offset int64, length int) ([]byte, error) {
	var joined []byte
	for _, extent := range extents {
		for len(joined) < length && offset < extent.getPayloadBytes() {
			packOffset, partBytes := int64(extent.Offset)+headerBytes+offset, int(min(int64(length-len(joined)), extent.getPayloadBytes()-offset))
			part := r.readWindow(extent.PackID, packOffset, partBytes)
			if len(part) == length {
				return part, nil
			}
			if joined == nil {
				joined = r.reserveScratch(length)
			}
			if free := joined[len(joined):length]; len(part) > 0 {
				partBytes = copy(free, part)
			} else if err := r.readPack(extent.PackID, free[:partBytes], packOffset); err != nil {
				return nil, err
			}
			joined, offset = joined[:len(joined)+partBytes], offset+int64(partBytes)
		}
		offset -= extent.getPayloadBytes()
	}
	if len(joined) < length {
		return nil, fmt.Errorf("%w: the object ends %d bytes early", ErrUnreadable, length-len(joined))
	}
	return joined, nil
}

// readWindow returns up to length bytes from offset in a pack, or none unless they belong to a run
// and can be read.
func (r *Reader) readWindow(packID uint32, offset int64, length int) []byte {
	index := slices.IndexFunc(r.runs, func(run Extent) bool {
		return run.PackID == packID && int64(run.Offset) <= offset && offset < int64(run.getRange().end)
	})
	if index < 0 || r.openPack(packID) != nil {
		return nil
	}
	if data := r.window.getBytes(offset, length); len(data) > 0 {
		return data
	}
	endOffset := alignUp(int64(r.runs[index].getRange().end))
	if r.nextWindow == nil || r.nextWindow.offset != alignDown(offset) {
		r.nextWindow.release()
		r.nextWindow = startWindow(r.file, alignDown(offset), endOffset)
	}
	r.window.release()
	r.window, r.nextWindow = r.nextWindow, startWindow(r.file, r.nextWindow.offset+maxWindowBytes, endOffset)
	return r.window.getBytes(offset, length)
}

func (r *Reader) releaseWindows() {
	r.window.release()
	r.nextWindow.release()
	r.window, r.nextWindow = nil, nil
}

// reserveScratch returns an empty slice with at least capacity bytes.
func (r *Reader) reserveScratch(capacity int) []byte {
	if cap(r.scratch) < capacity {
		buffer.Release(r.scratch)
		r.scratch = buffer.Acquire(capacity)
	}
	return r.scratch[:0]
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
		r.closePack()
		r.packID = packID
		r.file, err = r.heap.options.FS.OpenFile(r.heap.getPath(packID), os.O_RDONLY, 0)
	}
	return err
}

func (r *Reader) closePack() {
	r.releaseWindows()
	if r.file != nil {
		_ = r.file.Close() // read-only, so no data depends on the result
	}
	r.file = nil
}

// Close closes the open pack and frees the buffers. The reader stays usable.
func (r *Reader) Close() {
	r.closePack()
	buffer.Release(r.scratch)
	r.scratch = nil
}
