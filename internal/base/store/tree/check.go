package tree

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// CheckOutput returns the error with which [Open] would refuse the output and work directories. It changes
// nothing. The error wraps [syscall.ENOENT] if one of them is missing.
func (l Layout) CheckOutput(fileSystem vfs.FS) error {
	if err := l.CheckSeparation(); err != nil {
		return err
	}
	if exists, err := ExistsAny(fileSystem, l.ListWorkStateDirectories()...); err != nil {
		return err
	} else if !exists {
		return fmt.Errorf("directory %s: %w: mount its disk, or create it with 'courier init store'", l.GetStagingDirectory(), syscall.ENOENT)
	}
	return l.CheckAtomicRename(fileSystem)
}

func (l Layout) CreateWorkDirectories(fileSystem vfs.FS) error {
	return errors.Join(
		vfs.MkdirAllSynced(fileSystem, l.GetVersionsDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.GetLogDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.GetStagingDirectory(), 0o700))
}

// CheckSeparation refuses a layout in which an uplink that empties the output tree would take state.
func (l Layout) CheckSeparation() error {
	output, err := filepath.Abs(l.OutputDirectory)
	if err != nil {
		return err
	}
	for _, directory := range []string{
		l.IndexDirectory, l.GetStagingDirectory(), l.GetVersionsDirectory(), l.GetLogDirectory(), l.GetUnconfirmedDirectory(),
		l.GetBasisDirectory(), l.JoinWorkPath(GrowingDirectoryName),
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

// CheckAtomicRename refuses a layout in which the rename from staging to the output tree is not
// atomic. Recovery takes a missing staged file as proof of its delivery.
func (l Layout) CheckAtomicRename(fileSystem vfs.FS) error {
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
	err = fileSystem.RenameNoReplace(filepath.Join(l.GetStagingDirectory(), name), filepath.Join(l.OutputDirectory, name))
	if errors.Is(err, syscall.EXDEV) {
		return fmt.Errorf("output_directory %s and work_directory %s are on different mounts: "+
			"set both to directories of the output disk, neither to its mount point", l.OutputDirectory, l.JoinWorkPath())
	}
	return nil
}

// CheckMounted returns an error wrapping [fs.ErrNotExist] unless every disk of the layout is present.
func (l Layout) CheckMounted(fileSystem vfs.FS) error {
	for _, alternatives := range [][]string{{l.IndexDirectory}, {l.OutputDirectory}, {l.GetStagingDirectory(), l.GetLogDirectory()}} {
		exists, err := ExistsAny(fileSystem, alternatives...)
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

// HasIntactHistory reads the whole replica of the history in directory, which is one of [Layout.ListHistoryDirectories].
func (l Layout) HasIntactHistory(fileSystem vfs.FS, directory string) (bool, error) {
	return history.IsIntact(fileSystem, l.ListHistoryPaths()[slices.Index(l.ListHistoryDirectories(), directory)])
}
