package store

import (
	"fmt"
	"syscall"

	"courier/internal/storage/vfs"
)

// GetDeliveryLogPath returns the replica of the history that is in the work directory.
func (l Layout) GetDeliveryLogPath() string { return l.deliveryLogPath() }

// ListWorkStateDirectories returns the directories of the work directory that have logs.
func (l Layout) ListWorkStateDirectories() []string {
	return []string{l.stagingDirectory(), l.logDirectory()}
}

// CheckOutput returns the error with which [Open] would refuse the output and work directories. It changes
// nothing. The error wraps [syscall.ENOENT] if one of them is missing.
func (l Layout) CheckOutput(fileSystem vfs.FS) error {
	if err := l.checkSeparation(); err != nil {
		return err
	}
	if exists, err := existsAny(fileSystem, l.ListWorkStateDirectories()...); err != nil {
		return err
	} else if !exists {
		return fmt.Errorf("directory %s: %w: mount its disk, or create it with 'courier init store'", l.stagingDirectory(), syscall.ENOENT)
	}
	return l.checkAtomicRename(fileSystem)
}
