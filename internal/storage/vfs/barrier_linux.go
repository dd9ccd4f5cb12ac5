package vfs

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// barrierTypes are the local file systems whose syncfs writes all data and metadata. FUSE does not pass it to its server, and
// on network file systems and overlayfs it may omit the commit or the errors. See journal/base-small-files.md.
var barrierTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// An osBarrier is a call of syncfs.
type osBarrier struct {
	files []*osFile
	done  chan struct{}
	err   error // set before done is closed
}

func (f *osFile) startBarrier(files []File) Barrier {
	var stat unix.Statfs_t
	if err := f.useDescriptor(func(descriptor int) error { return unix.Fstatfs(descriptor, &stat) }); err != nil || !slices.Contains(barrierTypes, uint32(stat.Type)) {
		return nil
	}
	b := &osBarrier{files: make([]*osFile, len(files)), done: make(chan struct{})}
	for index, file := range files {
		if b.files[index], _ = file.(*osFile); b.files[index] == nil {
			return nil
		}
	}
	go func() {
		defer close(b.done)
		b.err = wrapPathError(OpSyncFileSystem, f.Name(), f.useDescriptor(unix.Syncfs))
	}()
	return b
}

func (b *osBarrier) Done() <-chan struct{} { return b.done }

func (b *osBarrier) Finish() []error {
	<-b.done
	// The fsync reports an aborted journal, which syncfs ignores before Linux 5.17. It also flushes the device's cache after the
	// inodes that ext4 without a journal writes last.
	sharedErr, errs := cmp.Or(b.err, b.files[0].Sync()), make([]error, len(b.files))
	for index, file := range b.files {
		errs[index] = cmp.Or(file.takeWriteError(), sharedErr)
	}
	return errs
}

// takeWriteError returns a failure of the writeback of f, as fsync would. syncfs reports those only since Linux 5.8.
func (f *osFile) takeWriteError() error {
	err := f.useDescriptor(func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	})
	if errors.Is(err, errors.ErrUnsupported) { // as in StartWriteback
		return f.Sync()
	}
	return wrapPathError(OpSync, f.Name(), err)
}
