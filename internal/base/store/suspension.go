package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"courier/internal/storage/vfs"
)

var errUnconfirmed = errors.New(`waiting for "courier confirm"`)

type suspension struct {
	mutex    sync.Mutex // serializes the changes of isActive and of its files; taken before Store.mutex
	isActive atomic.Bool
}

// checkHold returns why a complete file must not be delivered yet, or nil. It is called before the
// assembly and again before the rename. Whatever ends a hold calls retryFiles(stateHeld). It requires mutex.
func (s *Store) checkHold(*stagedFile) error {
	if s.suspension.isActive.Load() {
		return errUnconfirmed
	}
	return nil
}

// SuspendDelivery durably stops deliveries until [Store.ConfirmHistoryLoss], because the history
// lacks some, so that the base does not know which would be repeats. After an error they are
// stopped only until the next start.
func (s *Store) SuspendDelivery(reason string) error {
	s.suspension.mutex.Lock()
	defer s.suspension.mutex.Unlock()
	if !s.suspension.isActive.Swap(true) {
		s.options.Logger.Error(`the history is incomplete, delivery waits for "courier confirm"`, "reason", reason)
	}
	for _, path := range s.layout.unconfirmedPaths() {
		if err := vfs.WriteFileAtomic(s.fs, path, nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// ConfirmHistoryLoss reverses [Store.SuspendDelivery], and reports whether delivery was suspended.
// A delivered file that the history lacks, and whose ack has not come back by gossip, may then be
// delivered again.
func (s *Store) ConfirmHistoryLoss() (wasSuspended bool, err error) {
	s.suspension.mutex.Lock()
	defer s.suspension.mutex.Unlock()
	if !s.suspension.isActive.Load() {
		return false, nil
	}
	for _, path := range s.layout.unconfirmedPaths() {
		if err := errors.Join(vfs.RemoveIfExists(s.fs, path), s.fs.SyncDirectory(filepath.Dir(path))); err != nil {
			return true, fmt.Errorf("confirm the loss of the history: %w", err)
		}
	}
	s.suspension.isActive.Store(false)
	s.retryFiles(stateHeld)
	return true, nil
}
