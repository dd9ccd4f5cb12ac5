package watch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

const (
	// asidePrefix starts the name that a file has during its removal.
	asidePrefix = ".courier-removing."
	// asideDirectoryPrefix starts the name of a directory that holds one file during its removal. That
	// keeps a name that has no room for asidePrefix.
	asideDirectoryPrefix = ".courier-removing-"
	maxNameBytes         = 255
	// openGracePeriod lets an open call that has resolved the old name finish before the lease.
	openGracePeriod = 50 * time.Millisecond
)

var errNoProof = errors.New("cannot prove that no process is writing it")

// Removals has the directory entries that removals in progress have created. The zero value is empty.
type Removals struct{ entries sync.Map }

// A removalKey identifies a directory entry under every path that leads to it.
type removalKey struct {
	directoryInode uint64
	name           string
}

func (w *Watcher) getRemovalKey(aside string) (removalKey, error) {
	info, err := w.source.Stat(w.getSourcePath(path.Dir(aside)))
	if err != nil {
		return removalKey{}, err
	}
	return removalKey{vfs.GetStamp(info).Inode, path.Base(aside)}, nil
}

// claimAside returns the function that ends the claim, or nil if another removal or recovery has the entry aside.
func (w *Watcher) claimAside(aside string) (release func(), _ error) {
	key, err := w.getRemovalKey(aside)
	if err != nil {
		return nil, err
	}
	if _, isTaken := w.options.Removals.entries.LoadOrStore(key, true); isTaken {
		return nil, nil
	}
	return func() { w.options.Removals.entries.Delete(key) }, nil
}

func (w *Watcher) removesFiles() bool {
	return cmp.Or(w.options.RemoveWhen, config.RemoveNever) != config.RemoveNever
}

func (w *Watcher) isRemovable(version *stationstore.File) bool {
	if version.State == fleet.FileAccepted {
		return w.options.RemoveWhen == config.RemoveWhenAccepted && !version.IsInquiry
	}
	return w.removesFiles() && version.State == fleet.FileDelivered && !w.awaitsArchive(version)
}

func (w *Watcher) awaitsArchive(version *stationstore.File) bool {
	return w.options.RemoveWhen == config.RemoveWhenArchived && w.options.GetArchivedAt(version.ID) == 0
}

// removeSource deletes a file, provided that it has the content and the modification time of version.
//
// No system call unlinks a name only if it has a given inode. So the file is renamed to a name that no
// other program uses, and is checked there. There its lease can fail no program's open either.
func (w *Watcher) removeSource(ctx context.Context, relativePath string, version *stationstore.File) error {
	aside, asideFile := chooseAsidePaths(relativePath)
	release, err := w.claimAside(aside)
	if release == nil {
		return cmp.Or(err, stationstore.ErrChanged)
	}
	defer release()
	defer w.syncSourceDirectory(path.Dir(relativePath))
	if aside != asideFile {
		if err := w.source.Mkdir(w.getSourcePath(aside), 0o700); err != nil {
			return err
		}
		// If the directory still has the file, the next scan restores it.
		defer func() { _ = w.source.Remove(w.getSourcePath(aside)) }()
	}
	if err := w.source.RenameNoReplace(w.getSourcePath(relativePath), w.getSourcePath(asideFile)); err != nil {
		return err
	}
	time.Sleep(openGracePeriod)
	held, err := w.leaseVerified(ctx, w.getSourcePath(asideFile), version)
	if err != nil {
		return errors.Join(err, w.restoreSource(asideFile, relativePath))
	}
	defer held.Close()
	return w.source.Remove(w.getSourcePath(asideFile))
}

// syncSourceDirectory makes a removal durable. Otherwise a power loss can restore the name without the data, which
// would count as a newer version. A failure cannot undo the removal, and some file systems cannot sync a directory.
func (w *Watcher) syncSourceDirectory(relativePath string) {
	directory := w.getSourcePath(relativePath)
	if _, err := callWithTimeout(w.source, directory, func() (struct{}, error) { return struct{}{}, w.source.SyncDirectory(directory) }); err != nil {
		w.options.Logger.Debug("cannot sync a watched directory after a removal", "directory", directory, "error", err)
	}
}

// leaseVerified returns a lease under which the file at sourcePath was found equal to version.
func (w *Watcher) leaseVerified(ctx context.Context, sourcePath string, version *stationstore.File) (_ vfs.Lease, err error) {
	held, err := w.source.AcquireLease(sourcePath)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoProof, err)
	}
	defer func() {
		if err != nil {
			held.Close()
		}
	}()
	info, err := held.Stat()
	if err != nil || !version.MatchesAttributes(info) {
		return nil, cmp.Or(err, stationstore.ErrChanged)
	}
	isEqual, err := stationstore.MatchPrefix(ctx, w.source, stationstore.Request{SourcePath: sourcePath, Expected: info}, version)
	if err != nil || !isEqual || !held.IsIntact() {
		return nil, cmp.Or(err, stationstore.ErrChanged)
	}
	return held, nil
}

// chooseAsidePaths returns the directory entry that the removal of relativePath creates, and the file's
// path meanwhile. They differ only for a long name, because a new directory needs free disk space.
func chooseAsidePaths(relativePath string) (aside, asideFile string) {
	directory, name := path.Split(relativePath)
	if len(asidePrefix+name) <= maxNameBytes {
		aside = directory + asidePrefix + name
		return aside, aside
	}
	aside = directory + asideDirectoryPrefix + rand.Text()[:8]
	return aside, path.Join(aside, name)
}

func isAsideName(name string) bool {
	return strings.HasPrefix(name, asidePrefix) || strings.HasPrefix(name, asideDirectoryPrefix)
}

// recoverAside reverses the interrupted removal that created the directory entry aside, unless that is in progress.
func (w *Watcher) recoverAside(aside string) error {
	release, err := w.claimAside(aside)
	if release == nil {
		return err
	}
	defer release()
	directory, asideName := path.Split(aside)
	if name, isRenamedFile := strings.CutPrefix(asideName, asidePrefix); isRenamedFile {
		return w.restoreSource(aside, directory+name)
	}
	info, err := w.source.Lstat(w.getSourcePath(aside))
	if err != nil {
		return err
	}
	if !info.IsDir() { // ReadDir would follow a symbolic link.
		return fmt.Errorf("names that start with %q are reserved", asideDirectoryPrefix)
	}
	entries, err := w.source.ReadDir(w.getSourcePath(aside))
	for _, entry := range entries {
		err = errors.Join(err, w.restoreSource(path.Join(aside, entry.Name()), directory+entry.Name()))
	}
	if err != nil {
		return err
	}
	return w.source.Remove(w.getSourcePath(aside))
}

// restoreSource renames asideFile back to relativePath. If another file has taken that name, it chooses
// a new one, under which the file is then sent.
func (w *Watcher) restoreSource(asideFile, relativePath string) error {
	err := w.source.RenameNoReplace(w.getSourcePath(asideFile), w.getSourcePath(relativePath))
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	directory, name := path.Split(relativePath)
	suffix := ".recovered-" + rand.Text()[:8]
	recoveredPath := w.getSourcePath(directory + truncateName(name, maxNameBytes-len(suffix)) + suffix)
	w.options.Logger.Warn("another file took the name of a watched file during its removal", "new_path", recoveredPath)
	return w.source.RenameNoReplace(w.getSourcePath(asideFile), recoveredPath)
}

func truncateName(name string, maxBytes int) string {
	if len(name) <= maxBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxBytes], "")
}
