package store

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A stub is what a successful run of the hook has left in place of its file. It moves as that file would.
const stubbedFileName = "stubbed"

// recordStub does not fail the run, which cannot be repeated.
func (s *Store) recordStub(id manifest.FileID) {
	if err := s.stubbed.addIDs(custody.NewIDSet(id)); err != nil {
		s.options.Logger.Warn("the stub of the delivery hook counts as an edited file", "file", id, "error", err)
	}
}

// hasStubAtPath reports whether a file or link at the path of latest, which may be nil, is its stub. A delivery
// that a restored base has forgotten may have moved that to the versions directory.
func (s *Store) hasStubAtPath(latest *history.Entry) bool {
	return latest != nil && s.stubbed.Load().Contains(latest.ID) && s.isAbsent(s.layout.versionPath(latest).String())
}
