package overlay

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"courier/internal/storage/vfs"
)

// pageBytes is the unit in which a file is copied to FS.scratch when it is written.
const pageBytes = 16 << 10

// file implements [vfs.File]. The bytes of a written page beyond sizeBytes are zero.
type file struct {
	vfs.NoRangeLocks
	entry
	overlay *FS
	lower   vfs.File // nil if lowerBytes is 0
}

// readInPage fills data, which lies within one page, regardless of the file's size.
func (f *file) readInPage(data []byte, offset int64) (err error) {
	if pageOffset, isWritten := f.pageOffsets[offset/pageBytes]; isWritten {
		_, err = f.overlay.scratch.ReadAt(data, pageOffset+offset%pageBytes)
		return err
	}
	clear(data)
	if offset < f.lowerBytes {
		_, err = f.lower.ReadAt(data[:min(int64(len(data)), f.lowerBytes-offset)], offset)
	}
	return err
}

// writeInPage stores data, which lies within one page.
func (f *file) writeInPage(data []byte, offset int64) error {
	index, page := offset/pageBytes, make([]byte, pageBytes)
	if err := f.readInPage(page, index*pageBytes); err != nil {
		return err
	}
	copy(page[offset%pageBytes:], data)
	pageOffset, isWritten := f.pageOffsets[index]
	if !isWritten {
		pageOffset = f.overlay.scratchBytes
		f.overlay.scratchBytes += pageBytes
	}
	if _, err := f.overlay.scratch.WriteAt(page, pageOffset); err != nil {
		return err
	}
	f.pageOffsets[index] = pageOffset
	f.sizeBytes, f.isChanged = max(f.sizeBytes, offset+int64(len(data))), true
	return nil
}

// transferPages calls transfer for the part of data in each page, and returns the number of transferred bytes.
func transferPages(data []byte, offset int64, transfer func([]byte, int64) error) (count int, err error) {
	for count < len(data) {
		position := offset + int64(count)
		length := min(len(data)-count, int(pageBytes-position%pageBytes))
		if err := transfer(data[count:count+length], position); err != nil {
			return count, err
		}
		count += length
	}
	return count, nil
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.overlay.mutex.Lock()
	defer f.overlay.mutex.Unlock()
	count, err := transferPages(data[:min(int64(len(data)), max(f.sizeBytes-offset, 0))], offset, f.readInPage)
	if err == nil && count < len(data) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.overlay.mutex.Lock()
	defer f.overlay.mutex.Unlock()
	return transferPages(data, offset, f.writeInPage)
}

func (f *file) Truncate(sizeBytes int64) error {
	f.overlay.mutex.Lock()
	defer f.overlay.mutex.Unlock()
	return f.resize(sizeBytes)
}

func (f *file) resize(sizeBytes int64) error {
	maps.DeleteFunc(f.pageOffsets, func(index, _ int64) bool { return index*pageBytes >= sizeBytes })
	if _, isWritten := f.pageOffsets[sizeBytes/pageBytes]; isWritten {
		if err := f.writeInPage(make([]byte, pageBytes-sizeBytes%pageBytes), sizeBytes); err != nil {
			return err
		}
	}
	f.lowerBytes = min(f.lowerBytes, sizeBytes)
	f.sizeBytes, f.isChanged = sizeBytes, true
	return nil
}

func (f *file) Stat() (fs.FileInfo, error) {
	f.overlay.mutex.Lock()
	defer f.overlay.mutex.Unlock()
	if f.equalsLower() {
		return f.overlay.lower.Stat(f.path)
	}
	return f.getInfo(), nil
}

func (f *file) Size() (int64, error) {
	f.overlay.mutex.Lock()
	defer f.overlay.mutex.Unlock()
	return f.sizeBytes, nil
}

func (f *file) Close() error {
	if f.lower == nil {
		return nil
	}
	return f.lower.Close()
}

func (f *file) ReadBulkAt(data []byte, offset int64) (int, error)  { return f.ReadAt(data, offset) }
func (f *file) WriteBulkAt(data []byte, offset int64) (int, error) { return f.WriteAt(data, offset) }
func (*file) PunchHole(_, _ int64) error                           { return errors.ErrUnsupported }
func (*file) StartWriteback(_, _ int64) error                      { return nil }
func (*file) Preallocate(_, _ int64)                               {}
func (*file) DropCache() error                                     { return nil }
func (*file) Sync() error                                          { return nil }

type fileInfo struct {
	name      string
	sizeBytes int64
	mode      fs.FileMode
	modTime   time.Time
}

func (e entry) getInfo() fs.FileInfo {
	return fileInfo{filepath.Base(e.path), e.sizeBytes, e.mode, e.modTime}
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.sizeBytes }
func (i fileInfo) Mode() fs.FileMode  { return i.mode }
func (i fileInfo) ModTime() time.Time { return i.modTime }
func (i fileInfo) IsDir() bool        { return i.mode.IsDir() }
func (fileInfo) Sys() any             { return nil }
