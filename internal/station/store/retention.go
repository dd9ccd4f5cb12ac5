package store

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/retention"
	"courier/internal/storage/history"
)

// RequireArchival is [retention.Gate.RequireArchival].
func (s *Station) RequireArchival() { s.archival.RequireArchival() }

// getArchival returns the base's statement. Its IsRequired also covers the statements that the ledger has lost.
func (s *Station) getArchival() custody.Archival {
	if s.options.GetArchival == nil {
		return custody.Archival{}
	}
	return s.archival.CompleteStatement(s.options.GetArchival())
}

// needsCopy reports whether the settled source src has a delivered version that no statement has released. A statement
// releases the files that it lists, or every acked file if the base has never had a hook. It requires s.mutex.
func (s *Station) needsCopy(archival custody.Archival, src *source) bool {
	id := src.getFileID()
	if s.options.GetArchival == nil || !id.IsFile() || retention.IsReleased(archival, id) {
		return false
	}
	mayHaveHook := archival.IsRequired || archival.Sequence == 0
	if s.options.IsDelivered(id) {
		return mayHaveHook
	}
	// A ledger that has lost an ack may also have lost the statement that came with it.
	return slices.ContainsFunc(s.listRecordedDeliveries(id), func(deliveredID manifest.FileID) bool {
		return !retention.IsReleased(archival, deliveredID) && (mayHaveHook || !s.options.IsDelivered(deliveredID))
	})
}

// listRecordedDeliveries returns id if the history has it as delivered. For an expired resend, which has taken the
// place of their copies, it returns the delivered files that it repeats. It requires s.mutex.
func (s *Station) listRecordedDeliveries(id manifest.FileID) []manifest.FileID {
	if ids, isCached := s.copies.recordedDeliveries[id]; isCached {
		return ids
	}
	var ids []manifest.FileID
	for _, candidateID := range append([]manifest.FileID{id}, s.ListOriginals(id)...) {
		entry, err := s.history.GetEntry(candidateID)
		switch {
		case err != nil: // Maintain repairs and reports it.
			return []manifest.FileID{id}
		case entry == nil && candidateID == id:
			return nil
		case entry != nil && (entry.Outcome == history.Delivered || s.options.IsDelivered(candidateID)):
			ids = append(ids, candidateID)
		}
	}
	s.copies.recordedDeliveries[id] = ids
	return ids
}

// isUnarchived reports whether the base has yet to archive the settled file, or the store keeps a copy of it.
func (s *Station) isUnarchived(file *File) bool {
	archival := s.getArchival()
	if file.State == fleet.FileDelivered && archival.IsAwaited(file.ID) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.findSource(file.ID)
	return src != nil && s.isKeptCopy(archival, src)
}
