package snapshot

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"courier/internal/storage/vfs"
)

// A Snapshot is a self-contained database. Its pages keep their offsets, so two snapshots differ as little as their sources.
type Snapshot struct {
	pages *pageOverlay
	info  fs.FileInfo
}

func newSnapshot(main io.ReaderAt, info fs.FileInfo, scratchFS vfs.FS, scratchPath string) *Snapshot {
	return &Snapshot{info: info, pages: &pageOverlay{
		main: main, mainBytes: info.Size(), sizeBytes: info.Size(), scratchFS: scratchFS, scratchPath: scratchPath, slots: map[int64]int64{},
	}}
}

// ReadAt implements [io.ReaderAt]. It is safe for concurrent use.
func (s *Snapshot) ReadAt(data []byte, offset int64) (int, error) {
	return s.pages.ReadAt(data, offset)
}

// GetInfo returns the attributes of the main file, with the size of the snapshot and the time of the last write to either file.
func (s *Snapshot) GetInfo() fs.FileInfo {
	return adjustedInfo{s.info, s.pages.sizeBytes, s.info.ModTime()}
}

// Close frees the scratch file.
func (s *Snapshot) Close() {
	if s.pages.scratch != nil {
		_ = s.pages.scratch.Close() // Its content is no longer needed.
	}
}

// A pageOverlay is a main file together with the whole pages that SQLite has written to it.
type pageOverlay struct {
	main io.ReaderAt
	// mainBytes is the part of main that no truncation has removed.
	mainBytes, sizeBytes int64

	scratchFS   vfs.FS
	scratchPath string
	scratch     vfs.File // nil until the first write
	pageBytes   int64
	// slots maps the offset of a page to its offset in scratch, whose size is scratchBytes.
	slots        map[int64]int64
	scratchBytes int64
}

// scratchMutex lets all snapshots share one path, so that a crash leaves at most one file, which the next snapshot removes.
var scratchMutex sync.Mutex

func createScratch(fileSystem vfs.FS, path string) (vfs.File, error) {
	scratchMutex.Lock()
	defer scratchMutex.Unlock()
	file, err := fileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := fileSystem.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (o *pageOverlay) Size() int64 { return o.sizeBytes }

func (o *pageOverlay) WriteAt(page []byte, offset int64) (_ int, err error) {
	if o.scratch == nil {
		if o.scratch, err = createScratch(o.scratchFS, o.scratchPath); err != nil {
			return 0, err
		}
		o.pageBytes = int64(len(page))
	}
	if int64(len(page)) != o.pageBytes || offset%o.pageBytes != 0 {
		return 0, fmt.Errorf("%w: it writes %d bytes at offset %d, expected a page of %d bytes", ErrDamaged, len(page), offset, o.pageBytes)
	}
	slot, exists := o.slots[offset]
	if !exists {
		slot = o.scratchBytes
		o.slots[offset], o.scratchBytes = slot, slot+o.pageBytes
	}
	o.sizeBytes = max(o.sizeBytes, offset+o.pageBytes)
	return o.scratch.WriteAt(page, slot)
}

func (o *pageOverlay) Truncate(sizeBytes int64) error {
	o.sizeBytes, o.mainBytes = sizeBytes, min(o.mainBytes, sizeBytes)
	for offset := range o.slots {
		if offset >= sizeBytes {
			delete(o.slots, offset)
		}
	}
	return nil
}

func (o *pageOverlay) ReadAt(data []byte, offset int64) (int, error) {
	present := data[:min(int64(len(data)), max(o.sizeBytes-offset, 0))]
	fromMain := present[:min(int64(len(present)), max(o.mainBytes-offset, 0))]
	if readBytes, err := o.main.ReadAt(fromMain, offset); readBytes < len(fromMain) {
		return 0, err
	}
	clear(present[len(fromMain):])
	if err := o.readWrittenPages(present, offset); err != nil {
		return 0, err
	}
	if len(present) < len(data) {
		return len(present), io.EOF
	}
	return len(present), nil
}

// readWrittenPages overwrites the parts of data, which starts at offset, that scratch has.
func (o *pageOverlay) readWrittenPages(data []byte, offset int64) error {
	for len(data) > 0 && len(o.slots) > 0 {
		skippedBytes := offset % o.pageBytes
		part := data[:min(int64(len(data)), o.pageBytes-skippedBytes)]
		if slot, exists := o.slots[offset-skippedBytes]; exists {
			if readBytes, err := o.scratch.ReadAt(part, slot+skippedBytes); readBytes < len(part) {
				return err
			}
		}
		data, offset = data[len(part):], offset+int64(len(part))
	}
	return nil
}
