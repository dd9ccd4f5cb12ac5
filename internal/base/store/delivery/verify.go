package delivery

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// MaxVerifiedFiles bounds concurrent reads, beyond which a disk only seeks more.
const MaxVerifiedFiles = 8

// ErrChanged is wrapped by errors that report a delivered file that no longer has its content.
var ErrChanged = errors.New("content differs from the delivery")

// VerifyDelivered hashes the delivered files that match filter, and calls report, concurrently,
// with the result for each: nil, an error wrapping [ErrChanged], or the error of the file system.
func (r *Registry) VerifyDelivered(ctx context.Context, filter history.Filter, report func(*history.Entry, error) error) error {
	if err := r.layout.CheckMounted(r.fs); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), MaxVerifiedFiles))
	scanErr := r.history.Scan(groupContext, filter, func(entry *history.Entry) error {
		if r.HasFile(entry) {
			group.Go(func() error { return r.verifyEntry(groupContext, entry, report) })
		}
		return groupContext.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return scanErr
}

// verifyEntry reports a failure only if it occurs twice at one location, with no delivery in progress in between.
// A delivery can move or prune the file after the scan has read entry.
func (r *Registry) verifyEntry(ctx context.Context, entry *history.Entry, report func(*history.Entry, error) error) error {
	for path, failedPath := r.LocateFile(entry), ""; path != ""; path, failedPath = r.LocateFile(entry), path {
		result := VerifyFile(ctx, r.fs, path, entry.SizeBytes, entry.SHA256)
		if errors.Is(result, ErrChanged) && r.IsStub(entry, path) {
			result = fmt.Errorf("%s is a stub of the delivery hook: %w", path, fs.ErrNotExist)
		}
		if result == nil || ctx.Err() != nil {
			return report(entry, result)
		}
		r.treeMutex.Lock()
		current, err := r.history.GetEntry(entry.ID)
		r.treeMutex.Unlock()
		if err != nil {
			return err
		}
		if entry = cmp.Or(current, entry); path == failedPath && path == r.LocateFile(entry) {
			return report(entry, result)
		}
	}
	return nil
}

// HasLaterCopy reports whether the base has delivered the content of entry again, as for a resend or within a longer
// version. That delivery stands for entry, which may have left no file in the versions directory.
func (r *Registry) HasLaterCopy(entry *history.Entry) (bool, error) {
	if r.redundant.Load().Contains(entry.ID) { // On a full disk its removal can lack a record.
		return true, nil
	}
	copies, err := r.history.ListCopies(entry.ContentKey())
	return slices.ContainsFunc(copies, func(other *history.Entry) bool {
		isLater := other.Version > entry.Version || other.ResendOf == entry.ID || other.Outcome == history.Delivered && !other.IsSuperseded
		return other.ID != entry.ID && other.Outcome != history.Duplicate && isLater
	}), err
}

// VerifyFile returns nil, an error wrapping [ErrChanged], or the error of the file system.
func VerifyFile(ctx context.Context, fileSystem vfs.FS, path string, sizeBytes int64, expectedDigest [sha256.Size]byte) error {
	info, err := fileSystem.Lstat(path)
	switch {
	case errors.Is(err, syscall.ENOTDIR) || err == nil && info.IsDir(): // The file was moved away before its path changed type.
		return &fs.PathError{Op: "lstat", Path: path, Err: fs.ErrNotExist}
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%w: mode is %s, expected a regular file", ErrChanged, info.Mode())
	case info.Size() != sizeBytes:
		return fmt.Errorf("%w: size is %d bytes, expected %d", ErrChanged, info.Size(), sizeBytes)
	}
	digest, err := tree.HashFile(ctx, fileSystem, path)
	if err == nil && digest != expectedDigest {
		return fmt.Errorf("%w: SHA-256 is %x, expected %x", ErrChanged, digest, expectedDigest)
	}
	return err
}
