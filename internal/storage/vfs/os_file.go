package vfs

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"courier/internal/storage/buffer"
)

// The sizes from which bulk I/O bypasses the page cache; see journal/payload-writes.md.
const (
	minDirectBytes = 128 << 10
	// An unaligned write also costs a cached write of each edge.
	minUnalignedDirectBytes = 512 << 10
)

type osFile struct {
	*os.File
	accessMode int

	directOnce sync.Once
	direct     *os.File // nil if the file system has no direct I/O
	// cacheMutex keeps cached writes from running during a direct one. The kernel evicts the range
	// of a direct write, and fails the file with EIO if it shares a folio that was dirtied meanwhile.
	cacheMutex sync.RWMutex
}

func (f *osFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cacheMutex.Lock()
	defer f.cacheMutex.Unlock()
	return f.File.WriteAt(data, offset)
}

// transferDirect reads or writes the whole pages at the start of data, and returns how many bytes
// that was. It returns 0 if data is short or unaligned, or if the file system refuses direct I/O.
func (f *osFile) transferDirect(transfer func(*os.File, []byte, int64) (int, error), data []byte, offset int64) (int, error) {
	if len(data) < minDirectBytes || !buffer.IsAligned(data) || offset%BulkAlignmentBytes != 0 {
		return 0, nil
	}
	f.directOnce.Do(func() { f.direct = f.reopenDirect() })
	if f.direct == nil {
		return 0, nil
	}
	f.cacheMutex.RLock()
	defer f.cacheMutex.RUnlock()
	count, err := transfer(f.direct, data[:len(data)&^(BulkAlignmentBytes-1)], offset)
	if errors.Is(err, syscall.EINVAL) {
		return count, nil // a larger block size, or the unaligned end of the file
	}
	return count, err
}

func (f *osFile) ReadBulkAt(data []byte, offset int64) (int, error) {
	count, err := f.transferDirect((*os.File).ReadAt, data, offset)
	if err != nil {
		return count, err
	}
	cachedBytes, err := f.ReadAt(data[count:], offset+int64(count))
	return count + cachedBytes, err
}

func (f *osFile) WriteBulkAt(data []byte, offset int64) (count int, err error) {
	if headBytes := int(-offset & (BulkAlignmentBytes - 1)); headBytes > 0 && len(data) >= minUnalignedDirectBytes {
		if count, err = f.WriteAt(data[:headBytes], offset); err != nil {
			return count, err
		}
	}
	directBytes, err := f.transferDirect((*os.File).WriteAt, data[count:], offset+int64(count))
	if count += directBytes; err != nil || count == len(data) {
		return count, err
	}
	cachedBytes, err := f.WriteAt(data[count:], offset+int64(count))
	if err == nil && cachedBytes >= minDirectBytes {
		err = f.StartWriteback(offset+int64(count), int64(cachedBytes))
	}
	return count + cachedBytes, err
}

func (f *osFile) Close() error {
	f.directOnce.Do(func() {}) // waits for a concurrent reopenDirect, and prevents a later one
	if f.direct != nil {
		return errors.Join(f.direct.Close(), f.File.Close())
	}
	return f.File.Close()
}

func (f *osFile) Stat() (os.FileInfo, error) { return statFile(f.File) }

func (f *osFile) Size() (int64, error) { return getSize(f) }

func getSize(file File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
