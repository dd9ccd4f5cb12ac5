package store

import (
	"slices"

	"courier/internal/format/manifest"
)

// MayRecoverFile reports whether the store has the unsettled file id and may still read, salvage or replace it.
func (s *Station) MayRecoverFile(id manifest.FileID) bool {
	if s.backlog.GetPendingIDs().Contains(id) {
		return true
	}
	candidates := s.listSalvageCandidates()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.findSource(id)
	if !src.isUnsettled() {
		return false
	}
	lost := src.getLoss()
	if lost == nil || lost.isDeleted {
		return lost == nil
	}
	return !lost.isPermanent || slices.ContainsFunc(candidates, func(other *source) bool { return other.loss == lost })
}
