package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"syscall"

	"courier/internal/storage/buffer"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

type directorySet map[treePath]bool

// isNameConflict reports whether err means that a name is taken or that the file system rejects it.
func isNameConflict(err error) bool {
	return slices.ContainsFunc(
		[]error{fs.ErrExist, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ},
		func(target error) bool { return errors.Is(err, target) })
}

// walkDirectories calls visit for directory and its ancestors below the root, from the top, and
// adds them and the root to visited. It skips those that visited already has.
func walkDirectories(directory treePath, visited directorySet, visit func(path string) error) error {
	if !visited[directory] && !directory.isRoot() {
		if err := walkDirectories(directory.parent(), visited, visit); err != nil {
			return err
		}
		if err := visit(directory.String()); err != nil {
			return err
		}
	}
	visited[directory] = true
	return nil
}

// checkDirectory rejects a symbolic link, through which a file could leave the tree.
func (s *Store) checkDirectory(path string) error {
	info, err := s.fs.Lstat(path)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "lstat", Path: path, Err: syscall.ENOTDIR}
	}
	return err
}

func (s *Store) createDirectory(path string) error {
	if err := s.checkDirectory(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	mode := s.options.FileMode | s.options.FileMode&0o444>>2 | 0o700
	if err := s.output.Mkdir(path, mode); err != nil {
		return err
	}
	info, err := s.fs.Lstat(path)
	if err != nil || info.Mode().Perm() == mode {
		return err
	}
	return ignoreUnsupportedMode(s.output.Chmod(path, mode|info.Mode()&fs.ModeSetgid)) // reverses the umask
}

// checkPathLength rejects a path that exceeds PATH_MAX. A rename relative to its directory would succeed, and
// neither the hook nor a verification could open the file.
func (s *Store) checkPathLength(path string) error {
	const minPathLimit = 1024 // that of macOS
	if len(path) >= minPathLimit {
		if _, err := s.fs.Lstat(path); errors.Is(err, syscall.ENAMETOOLONG) {
			return err
		}
	}
	return nil
}

// prepareDestination creates the ancestors of d's destination and links the version that it
// supersedes into the versions directory. It adds the directories to sync to directories.
func (s *Store) prepareDestination(d *delivery, directories directorySet) error {
	if err := s.checkPathLength(s.layout.deliveryPath(&d.entry).String()); err != nil {
		return err
	}
	if err := s.removeObstacles(d); err != nil {
		return err
	}
	if d.entry.Outcome == history.Unconfirmed {
		if err := s.linkUnconfirmed(&d.entry, d.sourcePath, directories); err != nil {
			return err
		}
	}
	destination := s.layout.deliveryPath(&d.entry)
	if err := walkDirectories(destination.parent(), directories, s.createDirectory); err != nil || d.superseded == nil {
		return err
	}
	archive := s.layout.versionPath(d.superseded)
	if err := walkDirectories(archive.parent(), directories, s.createDirectory); err != nil {
		return err
	}
	if d.superseded.ID == d.entry.ID {
		d.superseded = cmp.Or(s.findLinkedOccupant(&d.entry), d.superseded)
	}
	_ = s.output.Link(destination.String(), s.layout.versionPath(d.superseded).String()) // vacateDestination checks the result
	return nil
}

// publishFile renames a staged file to its destination. It replaces only bytes that exist elsewhere.
func (s *Store) publishFile(d *delivery) error {
	destination := s.layout.deliveryPath(&d.entry).String()
	if err := s.checkSource(d); err != nil {
		return err
	}
	mayReplace, err := s.vacateDestination(d, destination)
	if err != nil {
		return err
	}
	if mayReplace {
		err = s.output.Rename(d.sourcePath, destination)
	} else {
		err = s.output.RenameNoReplace(d.sourcePath, destination)
	}
	if err != nil && s.isRenamed(d, destination, err) {
		return nil
	}
	return err
}

// isRenamed reports whether a rename that failed with cause took effect. POSIX allows that after
// EIO, and NFS after any error, because it may send the request twice. The destination is no evidence, since an uplink
// may have taken the file. The source existed just before the rename, so its absence counts as it does at a start.
func (s *Store) isRenamed(d *delivery, destination string, cause error) bool {
	if _, err := s.fs.Lstat(d.sourcePath); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if errors.Is(cause, syscall.EIO) {
		return true
	}
	// An unmounted disk or a removed directory also explains the missing source. The caller reports cause.
	if _, err := s.fs.Lstat(s.layout.journalPath()); err == nil && d.file != nil {
		return true
	}
	isCopy, _ := s.hasContent(destination, &d.entry, false)
	return isCopy
}

// vacateDestination reports whether the file at destination may be replaced. If it is a superseded
// version that could not be linked, it is moved instead and the path is briefly absent.
func (s *Store) vacateDestination(d *delivery, destination string) (mayReplace bool, err error) {
	if d.superseded == nil && d.entry.Outcome == history.Delivered {
		return false, nil
	}
	occupant, err := s.fs.Lstat(destination)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if d.superseded == nil {
		// The name has the file's ID, so the file was delivered before the history was lost.
		return s.hasContent(destination, &d.entry, false)
	}
	archive := s.layout.versionPath(d.superseded).String()
	if link, err := s.fs.Lstat(archive); err == nil && link.Size() == occupant.Size() && link.ModTime().Equal(occupant.ModTime()) {
		return true, nil
	}
	return false, s.output.RenameNoReplace(destination, archive)
}

// syncOccupant makes the file at the path of entry durable. An operator may just have copied it there.
func (s *Store) syncOccupant(entry *history.Entry) error {
	location, directories := s.layout.outputPath(entry), directorySet{}
	file, err := s.fs.OpenFile(location.String(), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close(), walkDirectories(location.parent(), directories, s.checkDirectory), s.syncDirectories(directories))
}

// syncDirectories ignores a directory that an uplink has moved or removed.
func (s *Store) syncDirectories(directories directorySet) error {
	return cmp.Or(runConcurrently(slices.Collect(maps.Keys(directories)), func(directory treePath) error {
		err := s.fs.SyncDirectory(directory.String())
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return nil
		}
		return err
	})...)
}

func hashFile(ctx context.Context, fileSystem vfs.FS, path string) (digest [sha256.Size]byte, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return digest, err
	}
	defer file.Close()
	chunk := buffer.Acquire(1 << 20)
	defer buffer.Release(chunk)
	hash := sha256.New()
	for offset := int64(0); err == nil; offset += int64(len(chunk)) {
		var readBytes int
		readBytes, err = file.ReadAt(chunk, offset)
		hash.Write(chunk[:readBytes])
		err = cmp.Or(ctx.Err(), err)
	}
	if !errors.Is(err, io.EOF) {
		return digest, err
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}
