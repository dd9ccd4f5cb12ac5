package custody

import (
	"math"

	"courier/internal/format/manifest"
)

// FindRun reports whether s contains id, and how many consecutive IDs from id on have that answer, up to [math.MaxInt32].
func (s IDSet) FindRun(id manifest.FileID) (isContained bool, count int) {
	switch ranges := s.getRanges(id.Station).skipBefore(id); {
	case len(ranges) == 0 || !isSameEpoch(ranges[0].first, id):
		return false, math.MaxInt32
	case ranges[0].first.Sequence > id.Sequence:
		return false, int(min(ranges[0].first.Sequence-id.Sequence, math.MaxInt32))
	default:
		return true, int(min(ranges[0].lastSequence-id.Sequence, math.MaxInt32-1)) + 1
	}
}
