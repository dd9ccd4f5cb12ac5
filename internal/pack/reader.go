package pack

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"courier/internal/vfs"
)

// ErrUnreadable reports bytes that are gone: their pack is missing or short, or the disk cannot
// read them. Other errors, such as that of an unmounted directory, say nothing about the data.
var ErrUnreadable = errors.New("unreadable extent")

// Reader reads objects and keeps the latest pack open until Close. It does not keep an object from
// being released and overwritten, which the caller's checksums must detect. A Reader is not safe
// for concurrent use.
type Reader struct {
	heap   *Heap
	packID uint32
	file   vfs.File
}

// NewReader returns a reader of the heap's objects.
func (h *Heap) NewReader() *Reader { return &Reader{heap: h} }

// ReadObject fills data from offset in the object that consists of extents.
func (r *Reader) ReadObject(extents []Extent, data []byte, offset int64) error {
	for _, extent := range extents {
		if length := min(int64(len(data)), extent.getPayloadBytes()-offset); length > 0 {
			if err := r.readPack(extent.PackID, data[:length], int64(extent.Offset)+headerBytes+offset); err != nil {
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

func (r *Reader) readFile(packID uint32, data []byte, offset int64) (err error) {
	if r.file == nil || r.packID != packID {
		r.Close()
		if r.file, err = r.heap.options.FS.OpenFile(r.heap.getPath(packID), os.O_RDONLY, 0); err != nil {
			return err
		}
		r.packID = packID
	}
	_, err = r.file.ReadAt(data, offset)
	return err
}

// Close closes the open pack. The reader stays usable.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // read-only, so no data depends on the result
		r.file = nil
	}
}
