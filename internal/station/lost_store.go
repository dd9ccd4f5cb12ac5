package station

import (
	"iter"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// listUnknownIDs returns the unsettled versions and parts of this station that gossip mentions and its store
// lacks, because the store was emptied or restored from a backup.
func (s *Service) listUnknownIDs() (versions, parts []manifest.FileID) {
	var mentioned iter.Seq[manifest.FileID]
	s.Node.WithState(func(state *node.State) { mentioned = state.Ledger.IterateMentionedFiles(s.Identity.ID) })
	for _, id := range s.store.SelectUnknown(mentioned) {
		if id.IsFile() {
			versions = append(versions, id)
		} else {
			parts = append(parts, id)
		}
	}
	return versions, parts
}

// listUnknownFiles returns the versions of listUnknownIDs, and those that one of its parts may replace.
func (s *Service) listUnknownFiles() []manifest.FileID {
	ids, parts := s.listUnknownIDs()
	if len(parts) > 0 {
		var expired custody.IDSet
		s.Node.WithState(func(state *node.State) {
			expired = state.Ledger.Settled().SelectStation(s.Identity.ID).Subtract(state.Ledger.Delivered())
		})
		ids = append(ids, slices.DeleteFunc(s.store.SelectUnknown(expired.SelectFiles().All()), func(id manifest.FileID) bool {
			return !expired.Contains(manifest.MarkUnusable(id))
		})...)
	}
	s.unknownFileCount.Store(int64(len(ids)))
	return ids
}

// giveUpUnknownFiles returns the unknown parts once an operator has expired every unknown file. Only the
// base can read which part replaces which version.
func (s *Service) giveUpUnknownFiles(ids []manifest.FileID) (parts []manifest.FileID) {
	s.review.givenUpMutex.Lock()
	defer s.review.givenUpMutex.Unlock()
	unknown := custody.NewIDSet(s.listUnknownFiles()...)
	s.review.givenUp = s.review.givenUp.Union(custody.NewIDSet(ids...))
	versions, parts := s.listUnknownIDs()
	if hasReplaced := unknown.Len() > int64(len(versions)); !hasReplaced || !unknown.Subtract(s.review.givenUp).IsEmpty() {
		return nil
	}
	return parts
}
