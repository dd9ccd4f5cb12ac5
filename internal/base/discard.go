package base

import (
	"slices"

	"courier/internal/manifest"
	"courier/internal/piece"
)

var _ piece.Stager = (*Store)(nil)

// DiscardIncomplete implements [piece.Stager].
func (s *Store) DiscardIncomplete(isKept func(manifest.FileID) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, file := range s.files {
		hasWriter := slices.ContainsFunc(file.pieces, func(p *stagedPiece) bool { return p.writerCount > 0 })
		if isKept(id) || hasWriter || file.isVerified || file.isDecodable() {
			continue
		}
		s.options.Logger.Warn("stalled file discarded to make room, it will be pulled again", "file", id, "piece_count", file.reported.Len())
		file.reported = piece.IndexSet{}
		s.options.Observer.RemoveFile(id)
		for _, p := range file.pieces {
			for stripe := range p.blocks {
				s.setBlock(file, p, stripe, block{})
			}
		}
		s.markChanged(file)
		s.needsCompaction = true
	}
}
