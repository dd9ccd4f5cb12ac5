package mirror

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"courier/internal/storage/vfs"
)

// maxPendingBytes of writes make a handle commit them without a Sync.
const maxPendingBytes = 8 << 20

// A file is a writable handle of a replicated file, or of a temporary file that will become one.
type file struct {
	fs *FS

	// The fields below change only under fs.mutex and both locks of this handle.
	innerMutex sync.RWMutex // held for reading during a use of inner
	inner      vfs.File
	path       string // empty once the file has no name
	// name is empty while the file is local.
	name name

	flushMutex sync.Mutex // held during a flush
	mutex      sync.Mutex // guards the fields below
	// pending are the changes that are not applied yet, of which a flush may be committing the first.
	pending      []*operation
	flushedCount int
	pendingBytes int
}

// isFutureState reports whether path is the temporary name of a replicated file. Its rename ships its bytes, so it needs no fsync.
func (f *FS) isFutureState(path string) bool {
	final, isTemporary := strings.CutSuffix(path, vfs.TemporarySuffix)
	return isTemporary && !f.IsReplicated(path) && f.IsReplicated(final)
}

// OpenFile implements [vfs.FS].
func (f *FS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	n := f.findName(path)
	if flag&(os.O_WRONLY|os.O_RDWR|os.O_CREATE) == 0 {
		return f.disk.OpenFile(path, flag, mode)
	} else if err := f.CheckTerm(); err != nil {
		return nil, err
	} else if n == "" && !f.isFutureState(path) {
		return f.disk.OpenFile(path, flag, mode)
	}
	if n != "" {
		if err := f.prepareFile(path, n, flag, mode); err != nil {
			return nil, err
		}
		flag &^= os.O_CREATE | os.O_EXCL | os.O_TRUNC
	}
	inner, err := f.disk.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	handle := &file{fs: f, inner: inner, name: n}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addHandle(handle, f.resolvePath(path))
	return handle, nil
}

// prepareFile commits the effect of os.O_CREATE and os.O_TRUNC.
func (f *FS) prepareFile(path string, n name, flag int, mode fs.FileMode) error {
	info, err := f.disk.Stat(path)
	switch {
	case err == nil && flag&os.O_CREATE != 0 && flag&os.O_EXCL != 0:
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	case err == nil && flag&os.O_TRUNC != 0 && info.Mode().IsRegular():
		return f.submit(&operation{kind: kindTruncate, name: n})
	case !errors.Is(err, fs.ErrNotExist) || flag&os.O_CREATE == 0:
		return nil // The open reports any error.
	}
	if err := f.checkDestination(path, false); err != nil {
		return err
	}
	o := &operation{kind: kindPut, name: n, mode: mode, mayReplace: true}
	if f.layout.isContent(n) {
		o.content = f.allocateSerial()
		if err := f.mirror.stageFiles([]*operation{o}); err != nil {
			return err
		}
	}
	return f.submit(o)
}

// addHandle requires f.mutex.
func (f *FS) addHandle(handle *file, path string) {
	if handle.path = path; path == "" {
		return
	}
	if f.handles[path] == nil {
		f.handles[path] = map[*file]bool{}
	}
	f.handles[path][handle] = true
}

func (f *FS) listHandles(path string) []*file {
	path = f.resolvePath(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Keys(f.handles[path]))
}

func (f *FS) flushHandles(path string) (err error) {
	for _, handle := range f.listHandles(path) {
		err = cmp.Or(err, handle.flush())
	}
	return err
}

// syncDeferred precedes the rename of a temporary file to a local name.
func (f *FS) syncDeferred(path string) error {
	if !f.isFutureState(path) {
		return nil
	}
	inner, err := f.disk.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(inner.Sync(), inner.Close())
}

// detachHandles precedes or follows the end of the name path. The writes of its handles then concern nobody else.
func (f *FS) detachHandles(path string) {
	_ = f.moveHandles(path, "") // It opens nothing.
}

// moveHandles makes the handles of oldPath those of newPath.
func (f *FS) moveHandles(oldPath, newPath string) (err error) {
	for _, handle := range f.listHandles(oldPath) {
		err = cmp.Or(err, handle.move(newPath))
	}
	if err != nil {
		f.endTerm(err) // The caller would take the rename for undone.
	}
	return err
}

func (h *file) move(path string) error {
	f := h.fs
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	h.innerMutex.Lock()
	defer h.innerMutex.Unlock()
	var n name
	if path != "" {
		path, n = f.resolvePath(path), f.findName(path)
	}
	if h.name == "" && n != "" { // Every member, this one too, has written a new file.
		inner, err := f.disk.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		_ = h.inner.Close()
		h.inner = inner
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delete(f.handles[h.path], h); len(f.handles[h.path]) == 0 {
		delete(f.handles, h.path)
	}
	f.addHandle(h, path)
	if h.name = n; n == "" {
		h.pending, h.pendingBytes = nil, 0
	}
	return nil
}

// change queues o, or calls applyLocally if the file is not replicated.
func (h *file) change(o *operation, applyLocally func(vfs.File) error) error {
	h.mutex.Lock()
	if h.name == "" {
		h.mutex.Unlock()
		return h.use(applyLocally)
	}
	last := len(h.pending) - 1
	if last >= h.flushedCount && o.kind == kindWrite && h.pending[last].kind == kindWrite && h.pending[last].offset+int64(len(h.pending[last].data)) == o.offset {
		h.pending[last].data = append(h.pending[last].data, o.data...)
	} else {
		o.data = bytes.Clone(o.data)
		h.pending = append(h.pending, o)
	}
	h.pendingBytes += len(o.data) + operationOverheadBytes
	isDue := h.pendingBytes >= maxPendingBytes || o.kind != kindWrite
	h.mutex.Unlock()
	if isDue {
		return h.flush()
	}
	return h.fs.CheckTerm()
}

func (h *file) use(operate func(vfs.File) error) error {
	h.innerMutex.RLock()
	defer h.innerMutex.RUnlock()
	return operate(h.inner)
}

// flush commits the pending changes.
func (h *file) flush() error {
	h.flushMutex.Lock()
	defer h.flushMutex.Unlock()
	h.mutex.Lock()
	operations := slices.Clone(h.pending)
	h.flushedCount, h.pendingBytes = len(operations), 0
	for _, o := range operations {
		o.name = h.name
	}
	h.mutex.Unlock()
	if len(operations) == 0 {
		return nil
	}
	err := h.fs.submit(operations...)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending, h.flushedCount = slices.Clone(h.pending[len(operations):]), 0
	return err
}

// flushOverlap precedes a read of the bytes from start up to end.
func (h *file) flushOverlap(start, end int64) error {
	h.mutex.Lock()
	hasOverlap := slices.ContainsFunc(h.pending, func(o *operation) bool {
		return o.kind != kindWrite || o.offset < end && start < o.offset+int64(len(o.data))
	})
	h.mutex.Unlock()
	if hasOverlap {
		return h.flush()
	}
	return nil
}

func (h *file) ReadAt(data []byte, offset int64) (readBytes int, err error) {
	read := func(inner vfs.File) (err error) {
		readBytes, err = inner.ReadAt(data, offset)
		return err
	}
	if err := h.flushOverlap(offset, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return readBytes, h.use(read)
}

func (h *file) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	for len(data) > writtenBytes && err == nil {
		chunk, chunkOffset := data[writtenBytes:min(len(data), writtenBytes+maxPendingBytes)], offset+int64(writtenBytes)
		if err = h.change(&operation{kind: kindWrite, offset: chunkOffset, data: chunk}, func(inner vfs.File) error {
			_, err := inner.WriteAt(chunk, chunkOffset)
			return err
		}); err == nil {
			writtenBytes += len(chunk)
		}
	}
	return writtenBytes, err
}

func (h *file) ReadBulkAt(data []byte, offset int64) (int, error)  { return h.ReadAt(data, offset) }
func (h *file) WriteBulkAt(data []byte, offset int64) (int, error) { return h.WriteAt(data, offset) }
func (h *file) StartWriteback(int64, int64) error                  { return nil }
func (h *file) Preallocate(int64, int64)                           {}
func (h *file) DropCache() error                                   { return h.use(vfs.File.DropCache) }

func (h *file) IsRangeWriteLocked(int64, int64) bool { return false }
func (h *file) LockRangeShared(int64, int64) error   { return errors.ErrUnsupported }

func (h *file) Truncate(sizeBytes int64) error {
	return h.change(&operation{kind: kindTruncate, offset: sizeBytes}, func(inner vfs.File) error { return inner.Truncate(sizeBytes) })
}

func (h *file) PunchHole(offset, length int64) error {
	return h.change(&operation{kind: kindPunchHole, offset: offset, sizeBytes: length}, func(inner vfs.File) error { return inner.PunchHole(offset, length) })
}

// Sync returns once a majority has the changes in its log.
func (h *file) Sync() error { return cmp.Or(h.flush(), h.fs.CheckTerm()) }

func (h *file) Stat() (info fs.FileInfo, err error) {
	if err := h.flush(); err != nil {
		return nil, err
	}
	err = h.use(func(inner vfs.File) (err error) {
		info, err = inner.Stat()
		return err
	})
	return info, err
}

func (h *file) Size() (int64, error) {
	info, err := h.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (h *file) Close() error { return errors.Join(h.flush(), h.move(""), h.use(vfs.File.Close)) }
