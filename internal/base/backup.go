package base

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/base/store/tree"
	"courier/internal/config"
	"courier/internal/identity"
	"courier/internal/node/lineage"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// backupLockName marks the directory of an unfinished backup, and is locked while that runs.
const backupLockName = "backup-lock" + vfs.TemporarySuffix

// WriteBackup durably copies the base's node directory to destination, which must not exist, without the
// delivered and the staged files. The base may be running: it only appends to its logs, and replaces its
// other files atomically, so each copied file is in a state that a power loss could have left.
func WriteBackup(fileSystem vfs.FS, directory string, settings config.Config, destination string) (sizeBytes int64, err error) {
	destination = filepath.Clean(destination)
	if _, err := fileSystem.Lstat(destination); err == nil {
		return 0, fmt.Errorf("destination %s: %w", destination, fs.ErrExist)
	}
	partial := destination + ".partial"
	b := backup{fileSystem: fileSystem, layout: BuildLayout(directory, settings), lockPath: filepath.Join(partial, backupLockName)}
	lock, err := b.lockDirectory(partial)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if err := b.removeChildren(partial); err != nil {
		return 0, err
	}
	for _, path := range append(b.layout.ListContentDirectories(), partial) {
		if info, err := fileSystem.Stat(path); err == nil {
			b.excluded = append(b.excluded, info)
		}
	}
	if err = b.copyChildren(directory, partial); err == nil {
		err = b.checkCopy(directory, partial, settings)
	}
	if err == nil {
		err = b.completeHistory(BuildLayout(partial, settings))
	}
	if err != nil {
		return 0, fmt.Errorf("copy %s to %s: %w", directory, partial, errors.Join(err, b.removeChildren(partial)))
	}
	if err := fileSystem.RenameNoReplace(partial, destination); err != nil {
		return 0, err
	}
	return b.sizeBytes, errors.Join(fileSystem.SyncDirectory(filepath.Dir(destination)), fileSystem.Remove(filepath.Join(destination, backupLockName)))
}

type backup struct {
	fileSystem vfs.FS
	layout     tree.Layout // of the original
	lockPath   string
	excluded   []fs.FileInfo // also the directories that were entered, so that a cycle of links ends
	sizeBytes  int64
}

// checkCopy fails if the copy in partial lacks the history, or the target of a link to the key or the settings.
func (b *backup) checkCopy(directory, partial string, settings config.Config) error {
	if _, err := b.fileSystem.Stat(BuildLayout(partial, settings).GetIndexPath()); err != nil {
		return fmt.Errorf("the history %s was not copied; check that its disk is mounted, or start the base, which creates it: %w",
			BuildLayout(directory, settings).GetIndexPath(), err)
	}
	if logDirectory := filepath.Dir(b.layout.GetDeliveryLogPath()); lineage.Exists(b.fileSystem, logDirectory) && !lineage.Exists(b.fileSystem, b.layout.IndexDirectory) {
		return fmt.Errorf("the base has run with %s, but never with the store %s; check that its disk is mounted, or start the base", logDirectory, b.layout.IndexDirectory)
	}
	for _, name := range []string{identity.FileName, config.FileName} {
		_, sourceErr := b.fileSystem.Lstat(filepath.Join(directory, name))
		if _, err := b.fileSystem.Stat(filepath.Join(partial, name)); sourceErr == nil && err != nil {
			return fmt.Errorf("%s was not copied; check that its disk is mounted: %w", name, err)
		}
	}
	return nil
}

// completeHistory verifies the history of the copy, and gives it the entries of the delivery log, which is otherwise
// not copied from outside the node directory. It also makes sure that a base which starts from the copy counts as restored.
func (b *backup) completeHistory(copied tree.Layout) error {
	paths := []string{copied.GetIndexPath(), filepath.Join(copied.IndexDirectory, "deliveries"+vfs.TemporarySuffix)}
	if _, err := b.copyFile(b.layout.GetDeliveryLogPath(), paths[1], 0o600); errors.Is(err, fs.ErrNotExist) {
		paths = paths[:1]
	} else if err != nil {
		return err
	}
	merged, err := history.Open(history.Options{FS: b.fileSystem, Paths: paths, Logger: slog.New(slog.DiscardHandler), ReportLoss: func() error {
		return fmt.Errorf("%s is damaged, and %s cannot repair it; run 'courier recover'", b.layout.GetIndexPath(), b.layout.GetDeliveryLogPath())
	}})
	if err != nil {
		return err
	}
	if err := errors.Join(merged.Sync(), merged.Close()); err != nil {
		return err
	}
	children, err := b.fileSystem.ReadDir(copied.IndexDirectory)
	for _, child := range children {
		if isRebuilt(child.Name()) {
			err = cmp.Or(err, b.fileSystem.Remove(filepath.Join(copied.IndexDirectory, child.Name())))
		}
	}
	if err == nil && !lineage.Exists(b.fileSystem, copied.IndexDirectory) {
		err = lineage.CreateRestored(b.fileSystem, copied.IndexDirectory)
	}
	return cmp.Or(err, b.fileSystem.SyncDirectory(copied.IndexDirectory))
}

// lockDirectory creates partial, or reuses it if it is empty or a failed backup has left it.
func (b *backup) lockDirectory(partial string) (io.Closer, error) {
	if _, err := b.fileSystem.Lstat(b.lockPath); err != nil {
		if info, err := b.fileSystem.Lstat(partial); err == nil && info.IsDir() {
			_ = b.fileSystem.Remove(partial) // Mkdir reports a directory that is not empty.
		}
		if err := b.fileSystem.Mkdir(partial, 0o700); err != nil {
			return nil, err
		}
	}
	return b.fileSystem.Lock(b.lockPath)
}

// removeChildren removes everything below directory except b.lockPath. It follows no symbolic link.
func (b *backup) removeChildren(directory string) error {
	children, err := b.fileSystem.ReadDir(directory)
	for _, child := range children {
		path := filepath.Join(directory, child.Name())
		if child.IsDir() {
			err = cmp.Or(err, b.removeChildren(path))
		}
		if path != b.lockPath {
			err = cmp.Or(err, b.fileSystem.Remove(path))
		}
	}
	return err
}

// copyChildren follows symbolic links, because the store may be on another disk. It keeps those to the output disk.
func (b *backup) copyChildren(source, destination string) error {
	children, err := b.fileSystem.ReadDir(source)
	if err != nil {
		return err
	}
	for _, child := range children {
		if name := child.Name(); !isRebuilt(name) {
			err = b.copyPath(filepath.Join(source, name), filepath.Join(destination, name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The base may have removed the file meanwhile.
			return err
		}
	}
	if info, err := b.fileSystem.Stat(source); err == nil {
		_ = b.fileSystem.Chmod(destination, info.Mode().Perm()|0o700) // FAT has no modes, and the initial one is private.
	}
	return b.fileSystem.SyncDirectory(destination)
}

// isOutputLink reports a symbolic link through which the base reaches its output or work directory, and not its store.
func (b *backup) isOutputLink(path string) bool {
	absolutePath, _ := filepath.Abs(path)
	isBelowPath := func(directory string) bool {
		directory, err := filepath.Abs(directory)
		return err == nil && strings.HasPrefix(directory+"/", absolutePath+"/")
	}
	if !slices.ContainsFunc(b.layout.ListAckedDirectories(), isBelowPath) || isBelowPath(b.layout.IndexDirectory) {
		return false
	}
	info, err := b.fileSystem.Lstat(path)
	return err == nil && info.Mode()&fs.ModeSymlink != 0
}

func copyLink(source, destination string) error {
	target, err := os.Readlink(source)
	if err != nil {
		return err
	}
	if err := os.Symlink(target, destination); err != nil {
		return fmt.Errorf("keep the link to the output disk; use a destination that has symbolic links, or name that disk in %s: %w", config.FileName, err)
	}
	return nil
}

// isRebuilt reports a temporary file, the version table, which might not match the copy of its log, or the
// access file, through which a command for the copy would reach the running base.
func isRebuilt(name string) bool {
	return strings.HasSuffix(name, vfs.TemporarySuffix) || strings.HasPrefix(name, "index.log.table") || strings.HasPrefix(name, "imported.log.table") || name == api.AccessFileName
}

func (b *backup) copyPath(source, destination string) error {
	if b.isOutputLink(source) {
		return copyLink(source, destination)
	}
	info, err := b.fileSystem.Stat(source)
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		sizeBytes, err := b.copyFile(source, destination, info.Mode().Perm())
		b.sizeBytes += sizeBytes
		return err
	case !info.IsDir() || slices.ContainsFunc(b.excluded, func(other fs.FileInfo) bool { return vfs.IsSameFile(info, other) }):
		return nil
	}
	b.excluded = append(b.excluded, info)
	if err := b.fileSystem.Mkdir(destination, 0o700); err != nil {
		return err
	}
	return b.copyChildren(source, destination)
}

func (b *backup) copyFile(source, destination string, mode fs.FileMode) (sizeBytes int64, err error) {
	original, err := b.fileSystem.OpenFile(source, os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer original.Close()
	if sizeBytes, err = original.Size(); err != nil {
		return 0, err
	}
	return sizeBytes, vfs.FillFileAtomic(b.fileSystem, destination, mode, func(copied vfs.File) error {
		_, err := io.Copy(io.NewOffsetWriter(copied, 0), io.NewSectionReader(original, 0, sizeBytes))
		return err
	})
}
