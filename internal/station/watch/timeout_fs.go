package watch

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// operationTimeout exceeds the time that a disk needs to spin up.
	operationTimeout = 30 * time.Second
	// stopTimeout lets an operation finish while the daemon stops.
	stopTimeout = 2 * time.Second
	// maxAbandonedCount limits the threads that wait for a file system.
	maxAbandonedCount = 256
	// maxReadBytes is the part of a read that has to finish within operationTimeout.
	maxReadBytes = 256 << 10
)

var errNoResponse = errors.New("the file system does not respond")

// TimeoutFS abandons the operations that do not return, as on a network share whose server
// is down. No system call can cancel them, so each runs on its own goroutine.
type TimeoutFS struct {
	vfs.FS
	timeout      time.Duration
	stopped      chan struct{}
	timeoutCount atomic.Int64

	mutex sync.Mutex
	// abandoned has the paths whose operation timed out and has not returned. Further ones fail at once.
	abandoned map[string]bool
}

// NewTimeoutFS returns a view of fileSystem for reading, renaming and removing sources.
func NewTimeoutFS(fileSystem vfs.FS) *TimeoutFS {
	return &TimeoutFS{FS: fileSystem, timeout: operationTimeout, stopped: make(chan struct{}), abandoned: map[string]bool{}}
}

// StopWaiting makes every operation time out after stopTimeout from now.
func (t *TimeoutFS) StopWaiting() { time.AfterFunc(stopTimeout, func() { close(t.stopped) }) }

// callWithTimeout returns the result of operation, or an error that wraps errNoResponse. It closes a
// result that arrives too late.
func callWithTimeout[Result any](t *TimeoutFS, path string, operation func() (Result, error)) (Result, error) {
	result, _, err := callWithin(t, t.timeout, path, operation)
	return result, err
}

// isBlocked reports whether an operation on path must fail at once. From maxAbandonedCount on, that is true of the
// deepest directory that has all abandoned paths.
func (t *TimeoutFS) isBlocked(path string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.abandoned) < maxAbandonedCount {
		return t.abandoned[path]
	}
	paths := slices.Collect(maps.Keys(t.abandoned))
	directory, last := slices.Min(paths), slices.Max(paths)
	for directory != "" && (!strings.HasSuffix(directory, "/") || !strings.HasPrefix(last, directory)) {
		directory = directory[:len(directory)-1]
	}
	return strings.HasPrefix(path, directory)
}

// callWithin is callWithTimeout with another timeout. If it abandons operation, it also returns a channel that is
// closed once path is usable again.
func callWithin[Result any](t *TimeoutFS, timeout time.Duration, path string, operation func() (Result, error)) (zero Result, _ <-chan struct{}, _ error) {
	if t.isBlocked(path) {
		return zero, nil, &fs.PathError{Op: "access", Path: path, Err: errNoResponse}
	}
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = operation()
	}()
	if t.waitUntilDone(done, timeout) {
		return result, nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.abandoned[path] = true
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		<-done
		if closer, isCloser := any(result).(io.Closer); isCloser && err == nil {
			closer.Close()
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.abandoned, path)
	}()
	return zero, returned, &fs.PathError{Op: "access", Path: path, Err: errNoResponse}
}

func (t *TimeoutFS) waitUntilDone(done <-chan struct{}, timeout time.Duration) (isDone bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-done:
		return true
	case <-timer.C:
	case <-t.stopped:
	}
	t.timeoutCount.Add(1)
	return false
}

func (t *TimeoutFS) runWithTimeout(path string, operation func() error) error {
	_, err := callWithTimeout(t, path, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// RunWithTimeout implements [stationstore.TimedRunner].
func (t *TimeoutFS) RunWithTimeout(path string, operation func(vfs.FS) error) error {
	return t.runWithTimeout(path, func() error { return operation(t.FS) })
}

func (t *TimeoutFS) Stat(path string) (fs.FileInfo, error) {
	return callWithTimeout(t, path, func() (fs.FileInfo, error) { return t.FS.Stat(path) })
}

func (t *TimeoutFS) Lstat(path string) (fs.FileInfo, error) {
	return callWithTimeout(t, path, func() (fs.FileInfo, error) { return t.FS.Lstat(path) })
}

func (t *TimeoutFS) ReadDir(path string) ([]fs.DirEntry, error) {
	return callWithTimeout(t, path, func() ([]fs.DirEntry, error) { return t.FS.ReadDir(path) })
}

func (t *TimeoutFS) GetSpace(path string) (vfs.Space, error) {
	return callWithTimeout(t, path, func() (vfs.Space, error) { return t.FS.GetSpace(path) })
}

func (t *TimeoutFS) AcquireLease(path string) (vfs.Lease, error) {
	return callWithTimeout(t, path, func() (vfs.Lease, error) { return t.FS.AcquireLease(path) })
}

func (t *TimeoutFS) RenameNoReplace(oldPath, newPath string) error {
	return t.runWithTimeout(oldPath, func() error { return t.FS.RenameNoReplace(oldPath, newPath) })
}

func (t *TimeoutFS) Mkdir(path string, mode fs.FileMode) error {
	return t.runWithTimeout(path, func() error { return t.FS.Mkdir(path, mode) })
}

func (t *TimeoutFS) Remove(path string) error {
	return t.runWithTimeout(path, func() error { return t.FS.Remove(path) })
}

func (t *TimeoutFS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := callWithTimeout(t, path, func() (vfs.File, error) { return t.FS.OpenFile(path, flag, mode) })
	if err != nil {
		return nil, err
	}
	return &timeoutFile{File: file, fileSystem: t, path: path}, nil
}

// timeoutFile is a file of a [TimeoutFS] that is open for reading.
type timeoutFile struct {
	vfs.File
	fileSystem *TimeoutFS
	path       string
	view       *stallView // nil unless that has opened the file
}

func (f *timeoutFile) Stat() (fs.FileInfo, error) {
	return callOnFile(f, f.File.Stat)
}

// ReadAt reads into a buffer of its own, which an abandoned read may fill at any later time.
func (f *timeoutFile) ReadAt(data []byte, offset int64) (totalBytes int, err error) {
	scratch := buffer.Acquire(min(len(data), maxReadBytes))
	for totalBytes < len(data) && err == nil {
		part, partOffset := scratch[:min(len(scratch), len(data)-totalBytes)], offset+int64(totalBytes)
		var readBytes int
		readBytes, err = callOnFile(f, func() (int, error) { return f.File.ReadAt(part, partOffset) })
		totalBytes += copy(data[totalBytes:], part[:readBytes])
	}
	if !errors.Is(err, errNoResponse) {
		buffer.Release(scratch)
	}
	return totalBytes, err
}

// Close returns no error, because nothing was written.
func (f *timeoutFile) Close() error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.File.Close()
	}()
	f.fileSystem.waitUntilDone(done, min(f.fileSystem.timeout, stopTimeout))
	return nil
}
