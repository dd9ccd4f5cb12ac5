package database

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"courier/internal/storage/vfs"
)

const (
	// MaxUnsyncedBytes limits the changes of a file that stay in memory while the disk refuses them.
	MaxUnsyncedBytes = 32 << 20
	// flushBytes is the amount of changes after which a write tries to flush them.
	flushBytes = 4 << 20
	// maxRunBytes limits one write to the disk.
	maxRunBytes    = 1 << 20
	chunkBytes     = 4096
	logHeaderBytes = 32
)

// bufferedFile keeps each change in memory until an fsync has succeeded for it. A failed fsync can drop the bytes
// that were written before it, which SQLite would not write again.
type bufferedFile struct {
	set  *fileSet
	path string
	file vfs.File // nil until the file exists
	// initialContent is read while file is nil, and is then its content.
	initialContent []byte
	isNameDurable  bool

	sizeBytes int64
	// storedBytes is the length of the file's prefix that is valid where chunks has no entry. Zeros follow it.
	storedBytes int64
	// needsTruncation reports that the disk may have obsolete bytes beyond storedBytes.
	needsTruncation bool
	// inheritedBytes is the length of the prefix that is readable but may not be durable.
	inheritedBytes int64
	chunks         map[int64]*[chunkBytes]byte // by their offsets
}

func (f *bufferedFile) open() (err error) {
	file, err := f.set.fileSystem.OpenFile(f.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f.file = file
	f.sizeBytes, err = file.Size()
	f.storedBytes = f.sizeBytes
	return err
}

func (f *bufferedFile) closeFile() (err error) {
	if f.file != nil {
		err = f.file.Close()
	}
	f.file, f.isNameDurable = nil, false
	return err
}

// recordError keeps the cause of an error for [DB.describeError].
func (f *bufferedFile) recordError(err error) error {
	if err != nil {
		f.set.lastErr = err
	}
	return err
}

func (f *bufferedFile) readStored(data []byte, offset int64) error {
	storedBytes := min(max(f.storedBytes-offset, 0), int64(len(data)))
	clear(data[storedBytes:])
	var source io.ReaderAt = f.file
	if f.file == nil {
		source = bytes.NewReader(f.initialContent)
	}
	_, err := io.ReadFull(io.NewSectionReader(source, offset, storedBytes), data[:storedBytes])
	return f.recordError(err)
}

func (f *bufferedFile) ReadAt(data []byte, offset int64) (readBytes int, err error) {
	available := data[:min(max(f.sizeBytes-offset, 0), int64(len(data)))]
	if err := f.readStored(available, offset); err != nil {
		return 0, err
	}
	for start := offset - offset%chunkBytes; start < offset+int64(len(available)); start += chunkBytes {
		if chunk := f.chunks[start]; chunk != nil {
			copy(available[max(start-offset, 0):], chunk[max(offset-start, 0):])
		}
	}
	if len(available) < len(data) {
		return len(available), io.EOF
	}
	return len(data), nil
}

func (f *bufferedFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	if f == f.set.log && offset == 0 {
		_ = f.Truncate(0) // The log starts again. Truncate never fails.
	}
	for writtenBytes < len(data) {
		position := offset + int64(writtenBytes)
		chunk, err := f.loadChunk(position - position%chunkBytes)
		if err != nil {
			return writtenBytes, f.recordError(err)
		}
		writtenBytes += copy(chunk[position%chunkBytes:], data[writtenBytes:])
		f.sizeBytes = max(f.sizeBytes, offset+int64(writtenBytes))
	}
	return writtenBytes, nil
}

// loadChunk returns the chunk at offset for a change.
func (f *bufferedFile) loadChunk(offset int64) (*[chunkBytes]byte, error) {
	if chunk := f.chunks[offset]; chunk != nil {
		return chunk, nil
	}
	if unsyncedBytes := len(f.chunks) * chunkBytes; unsyncedBytes > 0 && unsyncedBytes%flushBytes == 0 {
		if err := f.flush(); err != nil && unsyncedBytes >= MaxUnsyncedBytes {
			return nil, err
		}
	}
	chunk := new([chunkBytes]byte)
	// SQLite writes only whole pages of the main file.
	if f == f.set.log {
		if err := f.readStored(chunk[:], offset); err != nil {
			return nil, err
		}
	}
	if f.chunks == nil {
		f.chunks = map[int64]*[chunkBytes]byte{}
	}
	f.chunks[offset] = chunk
	return chunk, nil
}

func (f *bufferedFile) Truncate(sizeBytes int64) error {
	maps.DeleteFunc(f.chunks, func(offset int64, _ *[chunkBytes]byte) bool { return offset >= sizeBytes })
	if chunk := f.chunks[sizeBytes-sizeBytes%chunkBytes]; chunk != nil {
		clear(chunk[sizeBytes%chunkBytes:])
	}
	f.needsTruncation = f.needsTruncation || sizeBytes < f.sizeBytes
	f.sizeBytes, f.storedBytes, f.inheritedBytes = sizeBytes, min(f.storedBytes, sizeBytes), min(f.inheritedBytes, sizeBytes)
	return nil
}

// flush makes the file's content and name durable.
func (f *bufferedFile) flush() error {
	if len(f.chunks) == 0 && f.inheritedBytes == 0 {
		return nil
	}
	if err := f.set.writeWithReserve(f.writeChanges); err != nil {
		return err
	}
	f.chunks, f.storedBytes, f.inheritedBytes = nil, f.sizeBytes, 0
	return nil
}

func (f *bufferedFile) writeChanges() error {
	if err := f.set.main.createFile(); err != nil {
		return err
	}
	if err := f.createFile(); err != nil {
		return err
	}
	if err := f.discardObsoleteBytes(); err != nil {
		return err
	}
	if _, err := io.Copy(io.NewOffsetWriter(f.file, 0), io.NewSectionReader(f.file, 0, f.inheritedBytes)); err != nil {
		return err
	}
	run := make([]byte, 0, min(len(f.chunks)*chunkBytes, maxRunBytes))
	for _, offset := range slices.Sorted(maps.Keys(f.chunks)) {
		length := min(f.sizeBytes-offset, chunkBytes)
		if run = append(run, f.chunks[offset][:length]...); len(run) == maxRunBytes || f.chunks[offset+chunkBytes] == nil {
			if _, err := f.file.WriteAt(run, offset+length-int64(len(run))); err != nil {
				return err
			}
			run = run[:0]
		}
	}
	return f.file.Sync()
}

func (f *bufferedFile) discardObsoleteBytes() error {
	if !f.needsTruncation {
		return nil
	}
	if f == f.set.log && f.storedBytes == 0 {
		// A crash during the truncation or the next writes can leave only the first old frames, which would undo
		// later ones in the main file. Without a header they are ignored.
		if _, err := f.file.WriteAt(make([]byte, logHeaderBytes), 0); err != nil {
			return err
		}
		if err := f.file.Sync(); err != nil {
			return err
		}
	}
	err := f.file.Truncate(f.storedBytes)
	f.needsTruncation = err != nil
	return err
}

func (f *bufferedFile) createFile() (err error) {
	if f.file == nil && f == f.set.main {
		// The removal of an earlier database's log may not be durable yet.
		if err := f.set.fileSystem.SyncDirectory(filepath.Dir(f.path)); err != nil {
			return err
		}
	}
	if f.file == nil {
		f.file, err = vfs.ReplaceFile(f.set.fileSystem, f.path, fileMode, func(file vfs.File) error {
			_, err := file.WriteAt(f.initialContent, 0)
			return err
		})
		f.needsTruncation = false
	}
	if err == nil && !f.isNameDurable {
		err = f.set.fileSystem.SyncDirectory(filepath.Dir(f.path))
		f.isNameDurable = err == nil
	}
	return err
}

func (f *bufferedFile) Sync(sqlitevfs.SyncFlag) error { return f.recordError(f.flush()) }
func (f *bufferedFile) Size() (int64, error)          { return f.sizeBytes, nil }

// Close leaves the file to [fileSet.close].
func (*bufferedFile) Close() error                     { return nil }
func (*bufferedFile) Lock(sqlitevfs.LockLevel) error   { return nil }
func (*bufferedFile) Unlock(sqlitevfs.LockLevel) error { return nil }
func (*bufferedFile) CheckReservedLock() (bool, error) { return false, nil }
func (*bufferedFile) SectorSize() int                  { return chunkBytes }

// DeviceCharacteristics tells SQLite not to sync the header of a new log, which would fail a commit on a full disk.
// [bufferedFile.discardObsoleteBytes] has the same effect.
func (*bufferedFile) DeviceCharacteristics() sqlitevfs.DeviceCharacteristic {
	return sqlitevfs.IOCAP_SEQUENTIAL | sqlitevfs.IOCAP_POWERSAFE_OVERWRITE
}
