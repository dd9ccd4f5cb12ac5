package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"courier/internal/base/store/delivery"
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

var (
	errHeld         = errors.New(`another base may have delivered it; waiting for its ack or for "courier confirm"`)
	errAwaitsImport = errors.New(`waiting for its station to send this restored base the versions that it has forgotten`)
)

// checkRestoreHold returns why a restore keeps the version id from being delivered, or nil.
func (s *Store) checkRestoreHold(id manifest.FileID) error {
	switch {
	case !id.IsFile(): // Applying an increment twice is harmless.
		return nil
	case s.options.Restore.IsHeld(id):
		return errHeld
	case s.deliveries.AwaitsImport(id):
		return errAwaitsImport
	case s.deliveries.ListUndecided().Contains(id):
		return delivery.ErrUndecided
	default:
		return nil
	}
}

// checkHold returns why a complete file must not be delivered yet, or nil. It is called before the
// assembly and again before the rename. Whatever ends a hold calls retryFiles(stateHeld). It requires mutex.
func (s *Store) checkHold(file *stagedFile) error { return s.checkHoldAt(file, &delivery.Settlement{}) }

// checkHoldAt is checkHold, but asks the node only about a file that settlement does not release.
func (s *Store) checkHoldAt(file *stagedFile, settlement *delivery.Settlement) error {
	if file.secret.IsBundle() {
		return cmp.Or(s.checkBundleHold(file), s.checkExpansionHold(file))
	}
	if s.isBeyondCutOff(file) {
		return errBeyondCutOff
	}
	if s.dependencies.acknowledgeIfReplaced(file.ID, file.getFileID()) { // An expiry may have settled its version before the ack.
		return errOtherCopy
	}
	if id := file.getFileID(); !settlement.IsReleased(id) {
		if err := s.checkRestoreHold(id); err != nil {
			return err
		}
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
