package store

import (
	"errors"

	"courier/internal/format/manifest"
)

var errBeyondCutOff = errors.New("it is beyond the cut-off of its station's revoked key")

// StationKeys is the part of a keyring that judges staged files, whose revocation can arrive after their pieces.
type StationKeys interface {
	// FindSignerGeneration returns the generation of the key that signed m, or 0 if that is unknown.
	FindSignerGeneration(m *manifest.Manifest) uint64
	// IsBeyondCutOff reports whether the key of generation is revoked for id.
	IsBeyondCutOff(id manifest.FileID, generation uint64) bool
}

// isBeyondCutOff reports whether a revocation forbids the use of file. A replacement is valid if its version is,
// and an increment also if a valid staged delta needs it. It requires mutex.
func (s *Store) isBeyondCutOff(file *stagedFile) bool {
	if s.options.Keys == nil || file.isAbandoned() { // The base has acked the bytes of an abandoned file.
		return false
	}
	// A delta has one predecessor, so the only possible cycle leads back to file.
	for queue := []*stagedFile{file}; len(queue) > 0; queue = queue[1:] {
		id := queue[0].getFileID()
		if !s.options.Keys.IsBeyondCutOff(id, queue[0].signerGeneration) {
			return false
		}
		if id.IsFile() {
			continue
		}
		for _, dependent := range s.dependencies.byPrevious[id] {
			if dependent != file {
				queue = append(queue, dependent)
			}
		}
	}
	return true
}

// retryCutOffFiles releases the files that a later cut-off includes, or that a newly staged delta needs. It
// also retries the markers, and the bundles that wait for another copy of a member, which may have failed.
func (s *Store) retryCutOffFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeMarkers()
	released := fileSet{}
	for id, file := range s.filesByState[stateHeld] {
		if file.secret.IsBundle() && errors.Is(file.err, errOtherCopy) || errors.Is(file.err, errBeyondCutOff) && (file.secret.IsBundle() || !s.isBeyondCutOff(file)) {
			released[id] = file
		}
	}
	for _, file := range released.listSorted() {
		s.startAssemblyIfReady(file)
	}
}
