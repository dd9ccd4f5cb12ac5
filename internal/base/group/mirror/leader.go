package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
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

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// A larger file is a blob instead of a part of its segment.
	maxPackedDeliveryBytes = 256 << 10
	maxPackedStateBytes    = 8 << 20
	// maxPreparingCount renames read their files at once.
	maxPreparingCount = 8
	// The base is not told of the last 1/reservedDiskShare of a disk, or maxReservedBytes, so that the log and the segments have room.
	reservedDiskShare = 20
	maxReservedBytes  = 256 << 20
)

// Group is the consensus of one term.
type Group interface {
	// Propose is [group.Replica.Propose]. It waits while the group is busy.
	Propose(ctx context.Context, command, contentDescription []byte) error
	// GetFreeBytes returns the free space that a majority of the voters has for content.
	GetFreeBytes() int64
}

// FS is the file system of a leader for one term. It implements [vfs.Replicated].
//
// Two changes take effect here before their commit, and wait for the next command: a new directory and a new hard link.
// Neither can hide or change a committed file.
type FS struct {
	vfs.FS           // disk, for the reads
	disk             vfs.FS
	mirror           *Mirror
	layout           *Layout
	group            Group
	workingDirectory string
	term             uint64
	serialCount      atomic.Uint64
	lifetime         context.Context
	endTerm          context.CancelCauseFunc
	committer        committer
	commits          sync.WaitGroup
	// unawaitedCount counts the submissions of submitLater that are not committed yet.
	unawaitedCount atomic.Int64
	preparing      concurrency.Semaphore
	packedMemory   *semaphore.Weighted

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
		preparing: concurrency.NewSemaphore(maxPreparingCount), packedMemory: semaphore.NewWeighted(2 * maxSegmentBytes),
		handles: map[string]map[*file]bool{}, descriptions: map[string]vfs.RenameDescription{}, copiedAhead: map[string]blob{},
	}
	f.workingDirectory, _ = os.Getwd() // Without one, no relative path resolves.
	f.lifetime, f.endTerm = context.WithCancelCause(ctx)
	return f
}

// GetLifetime returns a context that ends with the term, or when a failure has made the term useless.
func (f *FS) GetLifetime() context.Context { return f.lifetime }

// Close commits the changes that nobody has waited for, and ends the term. No other call may be running.
func (f *FS) Close() {
	f.commits.Wait()
	f.endTerm(errors.New("its base has stopped"))
}

func (f *FS) checkTerm() error {
	if cause := context.Cause(f.lifetime); errors.Is(cause, group.ErrNotLeader) {
		return cause
	} else if cause != nil {
		return fmt.Errorf("%w: %s", group.ErrNotLeader, cause.Error())
	}
	return nil
}

func (f *FS) allocateSerial() serial { return serial{f.term, f.serialCount.Add(1)} }

func (f *FS) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(f.workingDirectory, path)
}

func (f *FS) findName(path string) name { return f.layout.findName(f.resolvePath(path)) }

// IsReplicated implements [vfs.Replicated].
func (f *FS) IsReplicated(path string) bool { return f.findName(path) != "" }

// ConfirmLeadership implements [vfs.Replicated].
func (f *FS) ConfirmLeadership() error {
	_, err := f.commitCommand(command{kind: commandBarrier, id: f.allocateSerial()})
	return cmp.Or(f.checkTerm(), err)
}

// GetSpace reports no more than a majority can store.
func (f *FS) GetSpace(path string) (vfs.Space, error) {
	space, err := f.disk.GetSpace(path)
	space.FreeBytes = max(0, min(space.FreeBytes, f.group.GetFreeBytes())-min(space.TotalBytes/reservedDiskShare, maxReservedBytes))
	return space, err
}

// SyncDirectory of a replicated directory waits for the changes that took effect before their commit.
func (f *FS) SyncDirectory(path string) error {
	if !f.IsReplicated(path) {
		return f.disk.SyncDirectory(path)
	}
	if _, err := f.disk.Stat(path); err != nil {
		return err
	}
	if f.unawaitedCount.Load() == 0 {
		return f.checkTerm()
	}
	return f.submit()
}

// submitLater does not wait for o.
func (f *FS) submitLater(operations ...*operation) {
	f.unawaitedCount.Add(1)
	f.enqueue(&submission{operations: operations})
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

// ReportRemoval implements [vfs.Replicated].
func (f *FS) ReportRemoval(sizeBytes int64, modTime time.Time, paths ...string) {
	for _, path := range paths {
		if n := f.findName(path); n != "" {
			f.submitLater(&operation{kind: kindDiscard, name: n, sizeBytes: sizeBytes, modTime: modTime})
		}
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
	} else if err := t.checkTerm(); err != nil {
		return err
	}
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
	if err := cmp.Or(t.checkTerm(), t.flushHandles(oldPath)); err != nil {
		return err
	}
	err := t.local.Link(oldPath, newPath)
	if err == nil {
		t.submitLater(&operation{kind: kindLink, name: n, other: source})
	}
	return err
}

func (t tree) Remove(path string) error {
	n := t.findName(path)
	if n == "" {
		t.forgetSource(path)
		t.detachHandles(path)
		return t.local.Remove(path)
	}
	info, err := t.disk.Lstat(path)
	switch {
	case isAbsent(err) && t.layout.isContent(n): // Another program has taken only this member's copy.
		t.submitLater(&operation{kind: kindRemove, name: n})
		return cmp.Or(t.checkTerm(), err)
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
	switch {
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
	info, err := f.disk.Lstat(sourcePath)
	if err != nil {
		return err
	}
	if sizeBytes := info.Size(); sizeBytes <= maxPackedDeliveryBytes {
		if f.packedMemory.Acquire(f.lifetime, sizeBytes) != nil {
			return f.checkTerm()
		}
		defer f.packedMemory.Release(sizeBytes)
	}
	f.countExpected(1)
	s := &submission{operations: []*operation{o}, done: make(chan struct{})}
	if s.intent, err = f.stageDelivery(o, sourcePath, path, isRename); err == nil {
		defer f.mirror.holdBlobs(o)()
		f.enqueue(s)
	}
	if f.countExpected(-1); err == nil {
		<-s.done
		err = s.err
	}
	if refused, isRefused := errors.AsType[refusedDelivery](err); isRefused && isRename {
		if err := f.disk.Rename(refused.setAsidePath, sourcePath); err != nil {
			f.endTerm(err) // The caller would take the absent source for a delivery.
		}
	}
	return err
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

// stageDelivery sets the content of o, gives the source its staged name, and returns the encoded intent if it has one.
func (f *FS) stageDelivery(o *operation, sourcePath, path string, isRename bool) (intent []byte, err error) {
	f.mutex.Lock()
	description, isDescribed := f.descriptions[f.resolvePath(sourcePath)]
	f.mutex.Unlock()
	f.preparing.Acquire()
	defer f.preparing.Release()
	if err := cmp.Or(f.checkTerm(), f.checkDestination(path, o.mayReplace), f.describeFile(o, sourcePath, maxPackedDeliveryBytes)); err != nil {
		return nil, err
	}
	var digest []byte
	if isDescribed {
		digest, intent = description.SHA256[:], wire.AppendUint64(wire.AppendBytes(nil, description.Intent), xxhash.Sum64(description.Intent))
	}
	if description.OccupantPath != "" {
		o.other = f.findName(description.OccupantPath)
	}
	if o.content = f.allocateSerial(); o.sizeBytes > maxPackedDeliveryBytes {
		b, err := f.ensureBlob(sourcePath, o.sizeBytes, digest)
		if o.content, o.digest = b.id, b.digest; err != nil {
			return nil, err
		}
	}
	stagedPath := f.layout.locateContent(o.content, stagedSuffix)
	if isRename {
		err = f.disk.Rename(sourcePath, stagedPath)
	} else {
		err = f.mirror.linkOrCopy(sourcePath, stagedPath)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.descriptions, f.resolvePath(sourcePath))
		delete(f.copiedAhead, f.resolvePath(sourcePath))
	}
	return intent, err
}

func (f *FS) countExpected(count int) {
	f.committer.mutex.Lock()
	defer f.committer.mutex.Unlock()
	f.committer.expectedCount += count
}

// ensureBlob returns the blob that was copied ahead for the file at path, or a new one. digest may be empty.
func (f *FS) ensureBlob(path string, sizeBytes int64, digest []byte) (blob, error) {
	f.mutex.Lock()
	b, isCopied := f.copiedAhead[f.resolvePath(path)]
	f.mutex.Unlock()
	if isCopied && bytes.Equal(b.digest, digest) && f.mirror.renewBlob(b.id) {
		return b, nil
	}
	if len(digest) == 0 {
		var err error
		if digest, err = hashPath(f.lifetime, f.disk, path); err != nil {
			return blob{}, err
		}
	}
	b = blob{f.allocateSerial(), sizeBytes, digest}
	if err := f.mirror.linkOrCopy(path, f.layout.locateContent(b.id, blobSuffix)); err != nil {
		return blob{}, err
	}
	f.mirror.addBlob(b.id)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.copiedAhead[f.resolvePath(path)] = b
	return b, nil
}

// CopyAhead implements [vfs.Replicated].
func (f *FS) CopyAhead(path string, digest [sha256.Size]byte) error {
	info, err := f.disk.Stat(path)
	if err != nil {
		return err
	}
	f.forgetSource(path)
	b, err := f.ensureBlob(path, info.Size(), digest[:])
	if err != nil {
		return err
	}
	defer f.mirror.holdBlobs(&operation{content: b.id, digest: b.digest})()
	_, err = f.commitCommand(command{commandBarrier, b.id, b.sizeBytes, b.digest})
	return cmp.Or(f.checkTerm(), err)
}

// DescribeRename implements [vfs.Replicated].
func (f *FS) DescribeRename(path string, description vfs.RenameDescription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.descriptions[f.resolvePath(path)] = description
}

// forgetSource precedes the end of the local file at path.
func (f *FS) forgetSource(path string) {
	path = f.resolvePath(path)
	f.mutex.Lock()
	b, isCopied := f.copiedAhead[path]
	delete(f.descriptions, path)
	delete(f.copiedAhead, path)
	f.mutex.Unlock()
	if isCopied {
		f.mirror.expireBlob(b.id)
	}
}

// ListIntents implements [vfs.Replicated]. It must precede the first rename of the term.
func (f *FS) ListIntents() (intents [][]byte, err error) {
	encoded, err := vfs.ReadFile(f.disk, f.layout.IntentPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f.committer.mutex.Lock()
	defer f.committer.mutex.Unlock()
	// A damaged intent and those after it are lost, and their files are delivered again.
	for d := wire.NewDecoder(encoded); d.Len() > 0; {
		intent, checksum := d.ReadBytes(), d.ReadUint64()
		if d.Err() != nil || checksum != xxhash.Sum64(intent) {
			break
		}
		intents, f.committer.intentBytes = append(intents, intent), int64(len(encoded)-d.Len())
	}
	return intents, nil
}

// ClearIntents implements [vfs.Replicated].
func (f *FS) ClearIntents() {
	f.mutex.Lock()
	clear(f.descriptions)
	f.mutex.Unlock()
	f.committer.mutex.Lock()
	defer f.committer.mutex.Unlock()
	f.committer.intentBytes = 0
}
