package vfs

import (
	"io"
	"io/fs"
	"os"
	"time"
)

// Op names a file system operation.
type Op string

// The operations that [Inject] reports.
const (
	OpOpen           Op = "open"
	OpCreate         Op = "create" // OpenFile with os.O_CREATE or os.O_TRUNC
	OpRead           Op = "read"
	OpWrite          Op = "write"
	OpTruncate       Op = "truncate"
	OpPunchHole      Op = "punch"
	OpSync           Op = "sync"
	OpSyncDirectory  Op = "syncdir"
	OpSyncFileSystem Op = "syncfs"
	OpRename         Op = "rename" // reported with the new path
	OpLink           Op = "link"   // reported with the new path
	OpRemove         Op = "remove"
	OpMkdir          Op = "mkdir"
	OpReadDir        Op = "readdir"
	OpStat           Op = "stat"
	OpChtimes        Op = "chtimes"
	OpChmod          Op = "chmod"
	OpGetSpace       Op = "statfs"
	OpLock           Op = "lock"
)

// NeedsSpace reports whether the operation allocates disk space, and so fails on a full disk.
func (op Op) NeedsSpace() bool {
	return op == OpCreate || op == OpWrite || op == OpMkdir
}

// IsMutation reports whether the operation changes the file system or what is durable in it.
func (op Op) IsMutation() bool {
	switch op {
	case OpOpen, OpRead, OpReadDir, OpStat, OpGetSpace, OpLock:
		return false
	default:
		return true
	}
}

// Inject returns a view of fileSystem that calls hook before every operation except Close. If hook
// returns an error, the operation has no effect and fails with an [fs.PathError] that wraps it.
// Operations on a file report the path that it was opened with. Hook may be called concurrently.
func Inject(fileSystem FS, hook func(op Op, path string) error) FS {
	return &injectedFS{injectedTree{fileSystem, hook}, fileSystem}
}

type injectionHook func(op Op, path string) error

// runOperation calls operation unless the hook fails it.
func (hook injectionHook) runOperation(op Op, path string, operation func() error) error {
	if err := hook(op, path); err != nil {
		return wrapPathError(op, path, err)
	}
	return operation()
}

// runQuery is runOperation for an operation with a result.
func runQuery[T any](hook injectionHook, op Op, path string, query func() (T, error)) (result T, err error) {
	err = hook.runOperation(op, path, func() error {
		result, err = query()
		return err
	})
	return result, err
}

type injectedTree struct {
	inner Tree
	hook  injectionHook
}

type injectedFS struct {
	injectedTree
	inner FS
}

func (i *injectedFS) Confine(root string) Tree { return &injectedTree{i.inner.Confine(root), i.hook} }

func (i *injectedFS) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	op := OpOpen
	if flag&(os.O_CREATE|os.O_TRUNC) != 0 {
		op = OpCreate
	}
	file, err := runQuery(i.hook, op, path, func() (File, error) { return i.inner.OpenFile(path, flag, mode) })
	if err != nil {
		return nil, err
	}
	return &injectedFile{inner: file, path: path, hook: i.hook}, nil
}

func (i *injectedTree) Rename(oldPath, newPath string) error {
	return i.hook.runOperation(OpRename, newPath, func() error { return i.inner.Rename(oldPath, newPath) })
}

func (i *injectedTree) RenameNoReplace(oldPath, newPath string) error {
	return i.hook.runOperation(OpRename, newPath, func() error { return i.inner.RenameNoReplace(oldPath, newPath) })
}

func (i *injectedTree) Link(oldPath, newPath string) error {
	return i.hook.runOperation(OpLink, newPath, func() error { return i.inner.Link(oldPath, newPath) })
}

func (i *injectedTree) Remove(path string) error {
	return i.hook.runOperation(OpRemove, path, func() error { return i.inner.Remove(path) })
}

func (i *injectedTree) Mkdir(path string, mode fs.FileMode) error {
	return i.hook.runOperation(OpMkdir, path, func() error { return i.inner.Mkdir(path, mode) })
}

func (i *injectedFS) Chtimes(path string, modTime time.Time) error {
	return i.hook.runOperation(OpChtimes, path, func() error { return i.inner.Chtimes(path, modTime) })
}

func (i *injectedTree) Chmod(path string, mode fs.FileMode) error {
	return i.hook.runOperation(OpChmod, path, func() error { return i.inner.Chmod(path, mode) })
}

func (i *injectedFS) SyncDirectory(path string) error {
	return i.hook.runOperation(OpSyncDirectory, path, func() error { return i.inner.SyncDirectory(path) })
}

func (i *injectedFS) ReadDir(path string) ([]fs.DirEntry, error) {
	return runQuery(i.hook, OpReadDir, path, func() ([]fs.DirEntry, error) { return i.inner.ReadDir(path) })
}

func (i *injectedFS) Stat(path string) (fs.FileInfo, error) {
	return runQuery(i.hook, OpStat, path, func() (fs.FileInfo, error) { return i.inner.Stat(path) })
}

func (i *injectedFS) Lstat(path string) (fs.FileInfo, error) {
	return runQuery(i.hook, OpStat, path, func() (fs.FileInfo, error) { return i.inner.Lstat(path) })
}

func (i *injectedFS) GetSpace(path string) (Space, error) {
	return runQuery(i.hook, OpGetSpace, path, func() (Space, error) { return i.inner.GetSpace(path) })
}

func (i *injectedFS) Lock(path string) (io.Closer, error) {
	return runQuery(i.hook, OpLock, path, func() (io.Closer, error) { return i.inner.Lock(path) })
}

func (i *injectedFS) AcquireLease(path string) (Lease, error) {
	return runQuery(i.hook, OpOpen, path, func() (Lease, error) { return i.inner.AcquireLease(path) })
}

func (i *injectedFS) MonitorCloses() CloseMonitor { return i.inner.MonitorCloses() }

type injectedFile struct {
	inner File
	path  string
	hook  injectionHook
}

func (f *injectedFile) ReadAt(data []byte, offset int64) (int, error) {
	return runQuery(f.hook, OpRead, f.path, func() (int, error) { return f.inner.ReadAt(data, offset) })
}

func (f *injectedFile) ReadBulkAt(data []byte, offset int64) (int, error) {
	return runQuery(f.hook, OpRead, f.path, func() (int, error) { return f.inner.ReadBulkAt(data, offset) })
}

func (f *injectedFile) WriteAt(data []byte, offset int64) (int, error) {
	return runQuery(f.hook, OpWrite, f.path, func() (int, error) { return f.inner.WriteAt(data, offset) })
}

func (f *injectedFile) WriteBulkAt(data []byte, offset int64) (int, error) {
	return runQuery(f.hook, OpWrite, f.path, func() (int, error) { return f.inner.WriteBulkAt(data, offset) })
}

func (f *injectedFile) Truncate(sizeBytes int64) error {
	return f.hook.runOperation(OpTruncate, f.path, func() error { return f.inner.Truncate(sizeBytes) })
}

func (f *injectedFile) StartWriteback(offset, length int64) error {
	return f.inner.StartWriteback(offset, length)
}

func (f *injectedFile) Preallocate(offset, length int64) { f.inner.Preallocate(offset, length) }

func (f *injectedFile) DropCache() error { return f.inner.DropCache() }

func (f *injectedFile) PunchHole(offset, length int64) error {
	return f.hook.runOperation(OpPunchHole, f.path, func() error { return f.inner.PunchHole(offset, length) })
}

func (f *injectedFile) IsRangeWriteLocked(offset, length int64) bool {
	return f.inner.IsRangeWriteLocked(offset, length)
}

func (f *injectedFile) LockRangeShared(offset, length int64) error {
	return f.hook.runOperation(OpLock, f.path, func() error { return f.inner.LockRangeShared(offset, length) })
}

func (f *injectedFile) Stat() (fs.FileInfo, error) {
	return runQuery(f.hook, OpStat, f.path, f.inner.Stat)
}

func (f *injectedFile) Size() (int64, error) { return runQuery(f.hook, OpStat, f.path, f.inner.Size) }
func (f *injectedFile) Sync() error          { return f.hook.runOperation(OpSync, f.path, f.inner.Sync) }
func (f *injectedFile) Close() error         { return f.inner.Close() }
