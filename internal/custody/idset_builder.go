package custody

import (
	"slices"

	"courier/internal/format/manifest"
)

// IDSetBuilder collects ranges of IDs, which may overlap and come in any order. The zero value is empty.
type IDSetBuilder struct{ ranges []idRange }

// AddRange adds count consecutive IDs from first. count is at least 1.
func (b *IDSetBuilder) AddRange(first manifest.FileID, count int) {
	added := idRange{first, first.Sequence + uint32(count-1)}
	if last := len(b.ranges) - 1; last >= 0 && b.ranges[last].first.Compare(first) > 0 {
		b.ranges = append(b.ranges, added)
		return
	}
	b.ranges = appendRange(b.ranges, added)
}

// AddSet adds the IDs of set.
func (b *IDSetBuilder) AddSet(set IDSet) { b.ranges = slices.AppendSeq(b.ranges, set.iterateRanges) }

// Build returns the set of the IDs that were added.
func (b *IDSetBuilder) Build() IDSet {
	slices.SortFunc(b.ranges, func(x, y idRange) int { return x.first.Compare(y.first) })
	var merged []idRange
	for _, r := range b.ranges {
		merged = appendRange(merged, r)
	}
	return groupRanges(merged)
}

// NewIDRange returns the set of count consecutive IDs from first. count is at least 1.
func NewIDRange(first manifest.FileID, count int) IDSet {
	return groupRanges(rangeList{{first, first.Sequence + uint32(count-1)}})
}
