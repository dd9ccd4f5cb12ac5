package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/base/group"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// A larger file is a blob instead of a part of its segment.
	maxPackedDeliveryBytes = 32 << 10
	maxPackedStateBytes    = 8 << 20
	// The base is not told of the last 1/reservedDiskShare of a disk, or maxReservedBytes, so that the log and the segments have room.
	reservedDiskShare = 20
	maxReservedBytes  = 256 << 20
)

// Group is the consensus of one term.
type Group interface {
	// Propose is [group.Replica.Propose] or [group.Replica.ProposeInOrder]. It waits while the group is busy.
	Propose(ctx context.Context, command, contentDescription []byte, isOrdered bool) error
	// GetFreeBytes returns the free space that a majority of the voters has for content.
	GetFreeBytes() int64
}

// FS is the file system of a leader for one term. It implements [vfs.Replicated].
//
// Only a new directory takes effect here before its commit. It cannot hide or change a committed file.
type FS struct {
	vfs.FS      // disk, for the reads
	disk        vfs.FS
	mirror      *Mirror
	layout      *Layout
	group       Group
	term        uint64
	serialCount atomic.Uint64
	lifetime    context.Context
	endTerm     context.CancelCauseFunc
	committer   *committer
	copySlots   concurrency.Semaphore
	commits     sync.WaitGroup
	// unawaitedCount counts the submissions of submitLater that are not committed yet.
	unawaitedCount, unawaitedRemovalCount atomic.Int64

	mutex        sync.Mutex
	handles      map[string]map[*file]bool
	descriptions map[string]vfs.RenameDescription
	copiedAhead  map[string]blob
}

var _ vfs.Replicated = (*FS)(nil)

// Lead returns the file system for a term in which this member leads and has applied every earlier command.
// Its changes fail once ctx has ended.
func (m *Mirror) Lead(ctx context.Context, term uint64, consensus Group) *FS {
	f := &FS{
		FS: m.fs, disk: m.fs, mirror: m, layout: m.layout, group: consensus, term: term,
		committer: newCommitter(), copySlots: concurrency.NewSemaphore(MaxCopyAheadCount),
		handles: map[string]map[*file]bool{}, descriptions: map[string]vfs.RenameDescription{}, copiedAhead: map[string]blob{},
	}
	f.lifetime, f.endTerm = context.WithCancelCause(ctx)
	return f
}

// PrepareTree precedes the start of the base.
func (f *FS) PrepareTree() {
	if f.mirror.options.HasHook {
		f.mirror.unlinkBlobs(f.mirror.listPinnedBlobs())
	}
}

// GetLifetime returns a context that ends with the term, or when a failure has made the term useless.
func (f *FS) GetLifetime() context.Context { return f.lifetime }

// Close commits the changes that nobody has waited for, and ends the term. No other call may be running.
func (f *FS) Close() {
	f.commits.Wait()
	f.endTerm(errors.New("its base has stopped"))
}

// CheckTerm implements [vfs.Replicated].
func (f *FS) CheckTerm() error {
	if cause := context.Cause(f.lifetime); errors.Is(cause, group.ErrNotLeader) {
		return cause
	} else if cause != nil {
		return fmt.Errorf("%w: %s", group.ErrNotLeader, cause.Error())
	}
	return nil
}

func (f *FS) allocateSerial() serial { return serial{f.term, f.serialCount.Add(1)} }

var getWorkingDirectory = sync.OnceValue(func() string {
	directory, _ := os.Getwd() // Without one, no relative path resolves.
	return directory
})

func (f *FS) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(getWorkingDirectory(), path)
}

func (f *FS) findName(path string) name { return f.layout.findName(f.resolvePath(path)) }

// IsReplicated implements [vfs.Replicated].
func (f *FS) IsReplicated(path string) bool { return f.findName(path) != "" }

// ConfirmLeadership implements [vfs.Replicated].
func (f *FS) ConfirmLeadership() error {
	return f.commitBarrier(command{kind: commandBarrier, id: f.allocateSerial()})
}

// GetSpace reports no more than a majority can store.
func (f *FS) GetSpace(path string) (vfs.Space, error) {
	space, err := f.mirror.GetSpace(path)
	space.FreeBytes = max(0, min(space.FreeBytes, f.group.GetFreeBytes())-min(space.TotalBytes/reservedDiskShare, maxReservedBytes))
	return space, err
}

// SyncDirectory of a replicated directory waits for the changes that nobody has waited for.
func (f *FS) SyncDirectory(path string) error {
	if !f.IsReplicated(path) {
		return f.disk.SyncDirectory(path)
	}
	if _, err := f.disk.Stat(path); err != nil {
		return err
	}
	if f.unawaitedCount.Load() == 0 {
		return f.CheckTerm()
	}
	return f.submit()
}

// submitLater does not wait for o.
func (f *FS) submitLater(o *operation) {
	f.countUnawaited(o, 1)
	f.enqueue(&submission{operations: []*operation{o}})
}

func (f *FS) countUnawaited(o *operation, count int64) {
	if f.unawaitedCount.Add(count); o.kind == kindRemove || o.kind == kindDiscard {
		f.unawaitedRemovalCount.Add(count)
	}
}

// awaitRemovals precedes a change that depends on the names here.
func (f *FS) awaitRemovals() error {
	if f.unawaitedRemovalCount.Load() > 0 {
		return f.submit()
	}
	return f.CheckTerm()
}

// Mkdir implements [vfs.FS].
func (f *FS) Mkdir(path string, mode fs.FileMode) error { return tree{f, f.disk}.Mkdir(path, mode) }

// Chmod implements [vfs.FS].
func (f *FS) Chmod(path string, mode fs.FileMode) error { return tree{f, f.disk}.Chmod(path, mode) }

// Link implements [vfs.FS].
func (f *FS) Link(oldPath, newPath string) error { return tree{f, f.disk}.Link(oldPath, newPath) }

// Remove implements [vfs.FS].
func (f *FS) Remove(path string) error { return tree{f, f.disk}.Remove(path) }

// Rename implements [vfs.FS].
func (f *FS) Rename(oldPath, newPath string) error { return tree{f, f.disk}.Rename(oldPath, newPath) }

// RenameNoReplace implements [vfs.FS].
func (f *FS) RenameNoReplace(oldPath, newPath string) error {
	return tree{f, f.disk}.RenameNoReplace(oldPath, newPath)
}

// Confine implements [vfs.FS]. The members confine each committed change to its area.
func (f *FS) Confine(root string) vfs.Tree { return tree{f, f.disk.Confine(root)} }

// Chtimes implements [vfs.FS].
func (f *FS) Chtimes(path string, modTime time.Time) error {
	if n := f.findName(path); n != "" {
		return cmp.Or(f.flushHandles(path), f.submit(&operation{kind: kindSetTime, name: n, modTime: modTime}))
	}
	return f.disk.Chtimes(path, modTime)
}

// Lock implements [vfs.FS].
func (f *FS) Lock(path string) (io.Closer, error) {
	if n := f.findName(path); n != "" {
		if err := f.prepareFile(path, n, os.O_CREATE, 0o600); err != nil {
			return nil, err
		}
	}
	return f.disk.Lock(path)
}

// ReportRemoval implements [vfs.Replicated].
func (f *FS) ReportRemoval(path string, sizeBytes int64) {
	info, err := f.disk.Lstat(path)
	if n := f.findName(path); n != "" && (isAbsent(err) || err == nil && (!info.Mode().IsRegular() || info.Size() != sizeBytes)) {
		f.submitLater(&operation{kind: kindDiscard, name: n, sizeBytes: sizeBytes})
	}
}

// tree has the changes of names. local applies those that are not replicated.
type tree struct {
	*FS
	local vfs.Tree
}

func (t tree) Mkdir(path string, mode fs.FileMode) error {
	n := t.findName(path)
	if n == "" {
		return t.local.Mkdir(path, mode)
	} else if err := t.awaitRemovals(); err != nil {
		return err
	}
	t.mirror.directories.forget(n)
	err := t.local.Mkdir(path, mode)
	if err == nil {
		t.submitLater(&operation{kind: kindMakeDirectory, name: n, mode: mode})
	}
	return err
}

func (t tree) Chmod(path string, mode fs.FileMode) error {
	n := t.findName(path)
	if n == "" {
		return t.local.Chmod(path, mode)
	} else if info, err := t.disk.Lstat(path); err == nil && info.IsDir() { // The other members have made theirs with the mode.
		return t.local.Chmod(path, mode)
	}
	return t.submit(&operation{kind: kindSetMode, name: n, mode: mode})
}

func (t tree) Link(oldPath, newPath string) error {
	source, n := t.findName(oldPath), t.findName(newPath)
	switch {
	case n == "":
		return t.local.Link(oldPath, newPath)
	case source == "":
		return t.putFile(oldPath, newPath, false, false)
	}
	if err := cmp.Or(t.awaitRemovals(), t.flushHandles(oldPath)); err != nil {
		return err
	}
	if _, err := t.disk.Lstat(oldPath); err != nil {
		return err
	} else if err := t.checkDestination(newPath, false); err != nil {
		return err
	}
	o := &operation{kind: kindLink, name: n, other: source}
	if t.layout.isContent(source) && t.layout.isContent(n) { // The links of a batch's superseded versions share a commit.
		t.submitLater(o)
		return nil
	}
	return t.submit(o)
}

func (t tree) Remove(path string) error {
	n := t.findName(path)
	if err := t.CheckTerm(); err != nil { // It may be the source of a command that will yet be committed.
		return err
	} else if n == "" {
		t.forgetSource(path)
		t.detachHandles(path)
		return t.local.Remove(path)
	}
	info, err := t.disk.Lstat(path)
	switch {
	case isAbsent(err) && t.layout.isContent(n): // Another program has taken only this member's copy.
		t.submitLater(&operation{kind: kindRemove, name: n})
		return cmp.Or(t.CheckTerm(), err)
	case err != nil:
		return err
	case info.IsDir():
		if children, _ := t.disk.ReadDir(path); len(children) > 0 {
			return &fs.PathError{Op: "remove", Path: path, Err: syscall.ENOTEMPTY}
		}
	}
	t.detachHandles(path)
	return t.submit(&operation{kind: kindRemove, name: n})
}

func (t tree) Rename(oldPath, newPath string) error { return t.renameFile(oldPath, newPath, true) }

func (t tree) RenameNoReplace(oldPath, newPath string) error {
	return t.renameFile(oldPath, newPath, false)
}

func (t tree) renameFile(oldPath, newPath string, mayReplace bool) (err error) {
	source, n := t.findName(oldPath), t.findName(newPath)
	switch err = t.CheckTerm(); {
	case err != nil:
	case source == "" && n == "":
		t.forgetSource(newPath)
		if err = t.syncDeferred(oldPath); err == nil {
			err = renameInTree(t.local, oldPath, newPath, mayReplace)
		}
		if directory := filepath.Dir(newPath); err == nil && t.IsReplicated(directory) { // The caller's SyncDirectory will not reach the disk.
			err = t.disk.SyncDirectory(directory)
		}
	case source == "":
		err = t.putFile(oldPath, newPath, mayReplace, true)
	case n == "":
		if err = t.flushHandles(oldPath); err == nil && mayReplace {
			err = vfs.RemoveIfExists(t.disk, newPath)
		}
		if err == nil {
			err = cmp.Or(t.local.Link(oldPath, newPath), t.disk.SyncDirectory(filepath.Dir(newPath)))
		}
		if err == nil {
			err = t.submit(&operation{kind: kindRemove, name: source})
		}
	default:
		if _, err = t.disk.Lstat(oldPath); err == nil {
			err = cmp.Or(t.checkDestination(newPath, mayReplace), t.flushHandles(oldPath))
		}
		if err == nil {
			err = t.submit(&operation{kind: kindRename, name: n, other: source, mayReplace: mayReplace})
		}
	}
	if err != nil {
		return err
	}
	t.detachHandles(newPath)
	return t.moveHandles(oldPath, newPath)
}

// checkDestination returns the error of a rename to path, as far as a lookup shows it.
func (f *FS) checkDestination(path string, mayReplace bool) error {
	occupant, err := f.disk.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		_, err = f.disk.Stat(filepath.Dir(path))
		return err
	case err == nil && !mayReplace:
		return &fs.PathError{Op: "rename", Path: path, Err: syscall.EEXIST}
	case err == nil && occupant.IsDir():
		return &fs.PathError{Op: "rename", Path: path, Err: syscall.EISDIR}
	}
	return err
}

// putFile gives a replicated name the content of a local file.
func (f *FS) putFile(sourcePath, path string, mayReplace, isRename bool) error {
	o := &operation{kind: kindPut, name: f.findName(path), mayReplace: mayReplace}
	if !f.layout.isContent(o.name) {
		if err := cmp.Or(f.checkDestination(path, mayReplace), f.describeStateFile(o, sourcePath)); err != nil {
			return err
		}
		defer f.mirror.holdBlobs(o)()
		if err := f.submit(o); err != nil || !isRename {
			return err
		}
		return f.disk.Remove(sourcePath)
	}
	batch := &renameBatch{tree: tree{f, f.disk}}
	if err := batch.addDelivery(sourcePath, path, mayReplace, isRename); err != nil {
		return err
	}
	return batch.Finish()[sourcePath]
}

// describeStateFile sets the content of o. A blob is a copy, because the file may change later.
func (f *FS) describeStateFile(o *operation, path string) (err error) {
	if err := f.describeFile(o, path, maxPackedStateBytes); err != nil || o.sizeBytes <= maxPackedStateBytes {
		return err
	}
	o.content = f.allocateSerial()
	if o.digest, err = f.mirror.copyFile(path, f.layout.locateContent(o.content, blobSuffix)); err == nil {
		f.mirror.addBlob(o.content)
	}
	return err
}

// describeFile sets the attributes of o, and its data if the file has at most maxPackedBytes.
func (f *FS) describeFile(o *operation, path string, maxPackedBytes int64) error {
	source, err := f.disk.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	if o.sizeBytes, o.mode, o.modTime = info.Size(), info.Mode().Perm(), info.ModTime(); o.sizeBytes <= maxPackedBytes {
		o.data = make([]byte, o.sizeBytes)
		_, err = io.ReadFull(io.NewSectionReader(source, 0, o.sizeBytes), o.data)
	}
	return err
}
