package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A ShortFile is open for reading.
type ShortFile interface {
	io.Closer
	Stat() (fs.FileInfo, error)
	// ReadStart reads from offset 0, with one system call on [OS]. It returns no [io.EOF].
	ReadStart(data []byte) (int, error)
	// HasWriter reports whether a lease is refused with [ErrHasWriter]. It must follow a call of Stat.
	HasWriter() bool
}

// A ShortReader opens files one after the other, with fewer system calls than [FS.OpenFile], which for a short file cost more
// than its bytes. It keeps the directory of the last file open, so it must be used briefly, and not concurrently.
type ShortReader struct {
	fileSystem FS
	// parent is the descriptor of parentPath, unless that is empty.
	parentPath string
	parent     int
	file       rawFile
	leases     leaseProbe
}

// NewShortReader returns a reader that must be closed.
func NewShortReader(fileSystem FS) *ShortReader { return &ShortReader{fileSystem: fileSystem} }

// OpenFile does not wait for the writer of a FIFO. The result must be closed before the next call.
func (r *ShortReader) OpenFile(path string) (ShortFile, error) {
	const flags = os.O_RDONLY | syscall.O_NONBLOCK
	if r.fileSystem != OS {
		file, err := r.fileSystem.OpenFile(path, flags, 0)
		return portableFile{file, r.fileSystem, path}, err
	}
	location := r.locateEntry(path)
	r.file = rawFile{reader: r, path: path}
	err := retryInterrupted(func() (err error) {
		r.file.descriptor, err = unix.Openat(location.directory, location.name, flags|unix.O_CLOEXEC, 0)
		return err
	})
	return &r.file, wrapPathError(OpOpen, path, err)
}

// locateEntry opens a directory when a second file in a row is in it.
func (r *ShortReader) locateEntry(path string) entry {
	parentPath, name := filepath.Split(path)
	if parentPath != r.parentPath {
		r.Close()
		if previous, _ := filepath.Split(r.file.path); previous != parentPath {
			return entry{unix.AT_FDCWD, path}
		}
		parent, err := openDirectory(entry{unix.AT_FDCWD, parentPath}, 0)
		if err != nil { // It may only be searchable.
			return entry{unix.AT_FDCWD, path}
		}
		r.parentPath, r.parent = parentPath, parent
	}
	if parentPath == "" {
		return entry{unix.AT_FDCWD, path}
	}
	return entry{r.parent, name}
}

// Close releases the directory.
func (r *ShortReader) Close() {
	if r.parentPath != "" {
		closeParent(r.parent)
		r.parentPath = ""
	}
}

type portableFile struct {
	File
	fileSystem FS
	path       string
}

func (f portableFile) ReadStart(data []byte) (int, error) {
	count, err := f.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f portableFile) HasWriter() bool { return hasWriter(f.fileSystem, f.path) }

// rawFile is a descriptor without an [os.File].
type rawFile struct {
	reader     *ShortReader
	path       string
	descriptor int
	device     uint64 // from the last Stat
}

func (f *rawFile) Close() error { return unix.Close(f.descriptor) }

func (f *rawFile) ReadStart(data []byte) (count int, err error) {
	err = retryInterrupted(func() (err error) {
		count, err = unix.Pread(f.descriptor, data, 0)
		return err
	})
	return max(count, 0), wrapPathError(OpRead, f.path, err)
}

func (f *rawFile) Stat() (fs.FileInfo, error) {
	info := &rawInfo{path: f.path}
	if err := retryInterrupted(func() error { return syscall.Fstat(f.descriptor, &info.stat) }); err != nil {
		return nil, wrapPathError(OpStat, f.path, err)
	}
	f.device = uint64(info.stat.Dev) //nolint:unconvert // It has 32 bits on macOS.
	return widenModTime(info, entry{f.descriptor, ""}, emptyPathFlag), nil
}

func (f *rawFile) HasWriter() bool { return f.reader.leases.hasWriter(f) }

// rawInfo tells regular files from all others.
type rawInfo struct {
	path string
	stat syscall.Stat_t
}

func (i *rawInfo) Name() string       { return filepath.Base(i.path) }
func (i *rawInfo) Size() int64        { return i.stat.Size }
func (i *rawInfo) ModTime() time.Time { return time.Unix(getModTime(&i.stat).Unix()) }
func (i *rawInfo) IsDir() bool        { return i.stat.Mode&syscall.S_IFMT == syscall.S_IFDIR }
func (i *rawInfo) Sys() any           { return &i.stat }

func (i *rawInfo) Mode() fs.FileMode {
	if i.stat.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fs.FileMode(i.stat.Mode).Perm() | fs.ModeIrregular
	}
	return fs.FileMode(i.stat.Mode).Perm()
}
