package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"courier/internal/custody"
)

var errHeld = errors.New(`another base may have delivered it; waiting for its ack or for "courier confirm"`)

// checkHold returns why a complete file must not be delivered yet, or nil. It is called before the
// assembly and again before the rename. Whatever ends a hold calls retryFiles(stateHeld). It requires mutex.
func (s *Store) checkHold(file *stagedFile) error {
	if file.secret.IsBundle() {
		return cmp.Or(s.checkBundleHold(file), s.checkExpansionHold(file))
	}
	if s.isBeyondCutOff(file) {
		return errBeyondCutOff
	}
	if id := file.getFileID(); id.IsFile() && s.options.Restore.IsHeld(id) { // applying an increment twice is harmless
		return errHeld
	}
	if err := cmp.Or(s.checkMarkerHold(file), s.checkExpansionHold(file)); err != nil {
		return err
	}
	return s.dependencies.checkHold(file)
}

// AcceptVersions durably confirms the delivered and the staged files in place of their stations.
func (s *Store) AcceptVersions() error {
	s.mutex.Lock()
	ids := slices.Collect(maps.Keys(s.files))
	for _, file := range s.files {
		for _, member := range file.waitingMembers {
			ids = append(ids, member.ID)
		}
	}
	s.mutex.Unlock()
	return s.deliveries.AcceptVersions(custody.NewIDSet(ids...))
}
