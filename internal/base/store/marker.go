package store

import (
	"errors"

	"courier/internal/custody/dataset"
)

var errAwaitsMembers error = dependencyError("it is the marker of a data set whose members are not all delivered")

// checkMarkerHold holds a marker until its set is complete. One whose path has a later version can no longer take that
// path, so it need not wait for members that may never come. It requires mutex.
func (s *Store) checkMarkerHold(file *stagedFile) error {
	set, isMarker := dataset.Decode(file.secret.DataSet)
	if !isMarker || s.options.ReleaseMarker == nil || s.options.ReleaseMarker(file.ID, set) {
		return nil
	}
	if latest, _ := s.history.GetLatest(file.getPathKey()); latest != nil && latest.Version > file.secret.Version { // After an error it waits.
		return nil
	}
	return errAwaitsMembers
}

// wakeMarkers retries the held markers. A contact that waits for the acks of their members also gets theirs. It requires mutex.
func (s *Store) wakeMarkers() {
	markers := fileSet{}
	for id, file := range s.filesByState[stateHeld] {
		if errors.Is(file.err, errAwaitsMembers) {
			markers[id] = file
		}
	}
	for _, file := range markers.listSorted() {
		s.dependencies.wakeFile(file)
	}
}
