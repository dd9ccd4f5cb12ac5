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
	// maxReadBytes is the largest part of a read that has to finish within operationTimeout.
	maxReadBytes = 256 << 10
)

var errNoResponse = errors.New("the file system does not respond")

func newTimeoutError(path string) error {
	return &fs.PathError{Op: "access", Path: path, Err: errNoResponse}
}

func isTimeout(err error) bool { return errors.Is(err, errNoResponse) }

// waitLimit ends a wait after timeout without progress. getProgressTime may be nil.
type waitLimit struct {
	timeout         time.Duration
	getProgressTime func() time.Time
}

// TimeoutFS abandons the operations that do not return, as on a network share whose server
// is down. No system call can cancel them, so each runs on its own goroutine.
type TimeoutFS struct {
	vfs.FS
	timeout      time.Duration
	stopped      chan struct{}
	timeoutCount atomic.Int64
	devices      deviceTable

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
	result, _, err := callWithin(t, waitLimit{timeout: t.timeout}, path, operation)
	return result, err
}

// callWithProgress is callWithTimeout for an operation of many steps. Its timeout starts again whenever it calls reportProgress.
func callWithProgress[Result any](t *TimeoutFS, path string, operation func(reportProgress func()) (Result, error)) (Result, error) {
	var progressOffset atomic.Int64
	start := time.Now()
	limit := waitLimit{t.timeout, func() time.Time { return start.Add(time.Duration(progressOffset.Load())) }}
	result, _, err := callWithin(t, limit, path, func() (Result, error) {
		return operation(func() { progressOffset.Store(int64(time.Since(start))) })
	})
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

// callWithin is callWithTimeout with another limit. If it abandons operation, it also returns a channel that is
// closed once path is usable again.
func callWithin[Result any](t *TimeoutFS, limit waitLimit, path string, operation func() (Result, error)) (zero Result, _ <-chan struct{}, _ error) {
	if t.isBlocked(path) {
		return zero, nil, newTimeoutError(path)
	}
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = operation()
	}()
	if t.waitUntilDone(done, limit) {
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
	return zero, returned, newTimeoutError(path)
}

func (t *TimeoutFS) waitUntilDone(done <-chan struct{}, limit waitLimit) (isDone bool) {
	timer := time.NewTimer(limit.timeout)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return true
		case <-timer.C:
			if limit.getProgressTime != nil && time.Since(limit.getProgressTime()) < limit.timeout {
				timer.Reset(limit.timeout - time.Since(limit.getProgressTime()))
				continue
			}
		case <-t.stopped:
		}
		t.timeoutCount.Add(1)
		return false
	}
}

func (t *TimeoutFS) runWithTimeout(path string, operation func() error) error {
	_, err := callWithTimeout(t, path, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// RunWithTimeout implements [ingest.TimedRunner].
func (t *TimeoutFS) RunWithTimeout(path string, operation func(vfs.FS) error) error {
	d, err := t.findDevice(path)
	if err == nil {
		_, err = callRead(t, d, nil, path, minSlotBytes, func() (struct{}, error) { return struct{}{}, operation(t.FS) })
	}
	return err
}

// RunBriefly implements [ingest.BurstRunner].
func (t *TimeoutFS) RunBriefly(path string, operation func(vfs.FS) error) error {
	const suffix = "\x00" // No file has that name, so path stays usable.
	_, _, err := callWithin(t, waitLimit{timeout: min(stallTimeout, t.timeout)}, path+suffix, func() (none struct{}, _ error) {
		if d, err := t.findDevice(path); err != nil || d.isSlow() {
			return none, newTimeoutError(path)
		}
		return none, operation(t.FS)
	})
	return err
}

func (t *TimeoutFS) Stat(path string) (fs.FileInfo, error) {
	return callWithTimeout(t, path, func() (fs.FileInfo, error) { return t.FS.Stat(path) })
}

func (t *TimeoutFS) Lstat(path string) (fs.FileInfo, error) {
	return callWithTimeout(t, path, func() (fs.FileInfo, error) { return t.FS.Lstat(path) })
}

func (t *TimeoutFS) ReadDir(path string) ([]fs.DirEntry, error) {
	return callWithProgress(t, path, func(reportProgress func()) (entries []fs.DirEntry, err error) {
		err = vfs.VisitDir(t.FS, path, func(batch []fs.DirEntry) {
			entries = append(entries, batch...)
			reportProgress()
		})
		slices.SortFunc(entries, compareNames)
		return entries, err
	})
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
	d, err := t.findDevice(path)
	if err != nil {
		return nil, err
	}
	file, err := callWithTimeout(t, path, func() (vfs.File, error) { return t.FS.OpenFile(path, flag, mode) })
	if err != nil {
		return nil, err
	}
	return &timeoutFile{File: file, fileSystem: t, device: d, path: path}, nil
}

// timeoutFile is a file of a [TimeoutFS] that is open for reading.
type timeoutFile struct {
	vfs.File
	fileSystem *TimeoutFS
	device     *device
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
		part, partOffset := scratch[:min(len(scratch), len(data)-totalBytes, f.device.getReadBytes())], offset+int64(totalBytes)
		var readBytes int
		readBytes, err = callRead(f.fileSystem, f.device, f.view, f.path, len(part), func() (int, error) { return f.File.ReadAt(part, partOffset) })
		totalBytes += copy(data[totalBytes:], part[:readBytes])
	}
	if !isTimeout(err) {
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
	f.fileSystem.waitUntilDone(done, waitLimit{timeout: min(f.fileSystem.timeout, stopTimeout)})
	return nil
}
