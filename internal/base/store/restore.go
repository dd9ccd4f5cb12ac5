package store

import (
	"errors"
	"path/filepath"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

var errHeld = errors.New(`another base may have delivered it; waiting for its ack or for "courier confirm"`)

// RestoreState knows what other bases have done, or may have done, that the history lacks. It never calls the store.
type RestoreState interface {
	// IsHeld reports whether a file must not be delivered. [Store.RemoveSettled] asks again.
	IsHeld(manifest.FileID) bool
	// ReportHistoryLoss makes IsHeld durably allow for deliveries that the history has lost.
	ReportHistoryLoss() error
	// WasRestored reports whether this base has ever taken over from another.
	WasRestored() bool
	// ListDelivered returns the files that have an ack from any base.
	ListDelivered() custody.IDSet
	// ListSettled returns those and the expired files.
	ListSettled() custody.IDSet
	// GetTakeoverAnswer returns the fields Answer and IsAnswerRequired of [placement.Completeness].
	GetTakeoverAnswer(station fleet.NodeID) (answer custody.TakeoverAnswer, isRequired bool)
	// IsRunOrderAwaited is [custody.Ledger.IsRunOrderAwaited].
	IsRunOrderAwaited(station fleet.NodeID, a, b fleet.Epoch) bool
	// ChangeResendRequests changes the set of files that the stations are asked to send again.
	ChangeResendRequests(added, withdrawn custody.IDSet)
	// IsResendRequested reports whether that set has a file.
	IsResendRequested(manifest.FileID) bool
	// GetArchival returns what this base and the earlier ones have stated about their hooks.
	GetArchival() custody.Archival
}

// checkHold returns why a complete file must not be delivered yet, or nil. It is called before the
// assembly and again before the rename. Whatever ends a hold calls retryFiles(stateHeld). It requires mutex.
func (s *Store) checkHold(file *stagedFile) error {
	if s.isBeyondCutOff(file) {
		return errBeyondCutOff
	}
	if id := file.getFileID(); id.IsFile() && s.options.Restore.IsHeld(id) { // applying an increment twice is harmless
		return errHeld
	}
	if err := s.checkExpansionHold(file); err != nil {
		return err
	}
	return s.dependencies.checkHold(file)
}

// ListHistoryDirectories returns the directories that each have a replica of the history.
func (l Layout) ListHistoryDirectories() []string {
	return []string{l.IndexDirectory, l.logDirectory()}
}

// migrateSuspension reports a loss of the history that the first release recorded in marker files.
func (s *Store) migrateSuspension() error {
	for _, directory := range s.layout.ListHistoryDirectories() {
		marker := filepath.Join(directory, "unconfirmed")
		if exists, err := existsAny(s.fs, marker); err != nil {
			return err
		} else if !exists {
			continue
		}
		if err := s.options.Restore.ReportHistoryLoss(); err != nil {
			return err
		}
		if err := errors.Join(vfs.RemoveIfExists(s.fs, marker), s.fs.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// ListUnrecorded returns the files that have an ack and no entry in the history.
func (s *Store) ListUnrecorded() custody.IDSet {
	acked := s.options.Restore.ListDelivered().SelectFiles()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return acked.Subtract(s.delivered)
}
