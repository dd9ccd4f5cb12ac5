package store

import (
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/directory"
)

// issueID returns the ID of a. That of a member is only the start of its block, until issueMemberIDs.
func (s *Station) issueID(a *acceptance) manifest.FileID {
	id := manifest.FileID{Station: s.options.Self, Epoch: s.epoch}
	switch {
	case a.isMember:
		id.Sequence = s.selectBlock(a) * manifest.SequenceBlockSize
	case a.prefixID != manifest.FileID{}:
		return a.prefixID
	case a.isImprovement:
		id.Sequence = s.sequences.IssueImprovement()
	case !a.isReplacement() && (a.delta == nil || a.delta.IsSpliced()):
		id.Sequence = s.sequences.ReserveNumbers(s.selectBlock(a), a.Path)
	default:
		id.Sequence = s.sequences.IssuePart()
	}
	return id
}

// issueMemberIDs gives the members of one commit consecutive IDs.
func (s *Station) issueMemberIDs(entries []directory.Entry) {
	var block uint32
	paths := make([]string, len(entries))
	for index := range entries {
		block, paths[index] = max(block, entries[index].ID.GetBlock()), entries[index].Secret.Path
	}
	first := s.sequences.ReserveNumbers(block, paths...)
	for index := range entries {
		entries[index].ID.Sequence = first + uint32(index)
	}
}

// selectBlock returns the block of the class of a, unless a competing version of this run has a higher one. The caller has
// locked the path. After a failed lookup, the highest block is always safe.
func (s *Station) selectBlock(a *acceptance) uint32 {
	block, mayHaveHigherRival := s.sequences.SelectBlock(bundling.Class{Priority: a.Priority, LossTolerance: a.LossTolerance}, a.Path)
	if !mayHaveHigherRival {
		return block
	}
	latest, latestErr := s.GetLatest(a.Path)
	rivals, rivalsErr := s.ListRivals(a.Path)
	s.mutex.Lock()
	_, hasAbandonedVersion := s.abandonedVersions[a.Path]
	s.mutex.Unlock()
	switch {
	case latestErr != nil || rivalsErr != nil || hasAbandonedVersion || slices.ContainsFunc(rivals, func(rival *File) bool { return rival.ID.Epoch == s.epoch }):
		return s.sequences.GetHighestBlock()
	case latest == nil:
		return block
	case latest.ID.Epoch != s.epoch: // This run may have resent an older version.
		return s.sequences.GetHighestBlock()
	default:
		return max(block, latest.ID.GetBlock())
	}
}
