package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// Initialize creates whatever is missing of layout and changes nothing that exists. isFirstBase
// states that no base of the fleet has ever delivered a file. Without it, a base that has neither
// a delivery log nor an index counts as restored.
func Initialize(fileSystem vfs.FS, layout Layout, isFirstBase bool) error {
	if err := layout.checkSeparation(); err != nil {
		return err
	}
	for _, directory := range []string{layout.OutputDirectory, layout.IndexDirectory} {
		if err := vfs.MkdirAllSynced(fileSystem, directory, 0o755); err != nil {
			return err
		}
	}
	if err := layout.createWorkDirectories(fileSystem); err != nil {
		return err
	}
	if err := layout.checkAtomicRename(fileSystem); err != nil {
		return err
	}
	if err := createJournalIfMissing(fileSystem, layout); err != nil {
		return err
	}
	hasHistory, err := existsAny(fileSystem, layout.historyPaths()...)
	if err != nil || hasHistory || !isFirstBase {
		return err
	}
	for _, path := range layout.historyPaths() {
		if err := history.Create(fileSystem, path); err != nil {
			return err
		}
	}
	return nil
}

func (l Layout) createWorkDirectories(fileSystem vfs.FS) error {
	return errors.Join(
		vfs.MkdirAllSynced(fileSystem, l.versionsDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.logDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.stagingDirectory(), 0o700))
}

// checkSeparation refuses a layout in which an uplink that empties the output tree would take state.
func (l Layout) checkSeparation() error {
	output, err := filepath.Abs(l.OutputDirectory)
	if err != nil {
		return err
	}
	for _, directory := range []string{
		l.IndexDirectory, l.stagingDirectory(), l.versionsDirectory(), l.logDirectory(), l.unconfirmedDirectory(),
		l.basisDirectory(), l.joinWorkPath(growingDirectoryName),
	} {
		if directory, err = filepath.Abs(directory); err != nil {
			return err
		}
		if relative, err := filepath.Rel(output, directory); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("output_directory %s contains %s: it must hold only delivered files", output, directory)
		}
	}
	return nil
}

// checkAtomicRename refuses a layout in which the rename from staging to the output tree is not
// atomic. Recovery takes a missing staged file as proof of its delivery.
func (l Layout) checkAtomicRename(fileSystem vfs.FS) error {
	space, err := fileSystem.GetSpace(l.OutputDirectory)
	if err != nil {
		return err
	}
	if space.IsFAT {
		return fmt.Errorf("output_directory %s is on FAT, exFAT or a disk mounted through FUSE, where a power loss can lose a delivered file: "+
			"use a file system such as ext4, XFS or APFS", l.OutputDirectory)
	}
	// The name does not exist, so nothing appears in the output tree. Linux compares the mounts before
	// it looks up the name; elsewhere the first delivery reports the error.
	const name = "absent"
	err = fileSystem.RenameNoReplace(filepath.Join(l.stagingDirectory(), name), filepath.Join(l.OutputDirectory, name))
	if errors.Is(err, syscall.EXDEV) {
		return fmt.Errorf("output_directory %s and work_directory %s are on different mounts: "+
			"set both to directories of the output disk, neither to its mount point", l.OutputDirectory, l.joinWorkPath())
	}
	return nil
}

// checkMounted returns an error wrapping [fs.ErrNotExist] unless every disk of the layout is present.
func (l Layout) checkMounted(fileSystem vfs.FS) error {
	for _, alternatives := range [][]string{{l.IndexDirectory}, {l.OutputDirectory}, {l.stagingDirectory(), l.logDirectory()}} {
		exists, err := existsAny(fileSystem, alternatives...)
		if err != nil {
			return err
		}
		if !exists {
			return fmt.Errorf("directory %s: %w: mount its disk, or run \"courier recover\" if the disk is new",
				alternatives[0], syscall.ENOENT)
		}
	}
	return nil
}

func existsAny(fileSystem vfs.FS, paths ...string) (bool, error) {
	for _, path := range paths {
		if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}
