package store

import (
	"errors"
	"maps"
	"slices"

	"courier/internal/custody"
)

var errHeld = errors.New(`another base may have delivered it; waiting for its ack or for "courier confirm"`)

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

// AcceptVersions durably confirms the delivered and the staged files in place of their stations.
func (s *Store) AcceptVersions() error {
	s.mutex.Lock()
	stagedIDs := custody.NewIDSet(slices.Collect(maps.Keys(s.files))...)
	s.mutex.Unlock()
	return s.deliveries.AcceptVersions(stagedIDs)
}
