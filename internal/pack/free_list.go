package pack

import (
	"cmp"
	"fmt"
	"slices"
)

// A byteRange is the offsets from start up to, and excluding, end.
type byteRange struct{ start, end uint32 }

func (r byteRange) getLength() uint32 { return r.end - r.start }

type freeRange struct {
	byteRange
	isPunched bool
}

// A freeList is the unallocated part of a pack, as ascending ranges that do not touch. It includes
// the space between the end of the file and the pack size limit.
type freeList []freeRange

// buildFreeList returns the complement of claims in a pack of packBytes. It sorts claims.
func buildFreeList(claims []byteRange, packBytes uint32) (freeList, error) {
	slices.SortFunc(claims, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	var free freeList
	var offset uint32
	for _, claim := range append(claims, byteRange{packBytes, packBytes}) {
		if claim.start < offset {
			return nil, fmt.Errorf("two objects claim offset %d", claim.start)
		}
		if claim.start > offset {
			free = append(free, freeRange{byteRange: byteRange{offset, claim.start}})
		}
		offset = claim.end
	}
	return free, nil
}

// takeLowest removes up to maxBytes from the lowest range that has minExtentBytes before
// endOffset.
func (l *freeList) takeLowest(maxBytes int64, endOffset uint32) (taken byteRange, isFound bool) {
	index := slices.IndexFunc(*l, func(r freeRange) bool { return r.start+minExtentBytes <= min(r.end, endOffset) })
	if index < 0 {
		return byteRange{}, false
	}
	source := &(*l)[index]
	taken = byteRange{source.start, source.start + uint32(min(int64(min(source.end, endOffset)-source.start), maxBytes))}
	if source.start = taken.end; source.getLength() == 0 {
		// Few ranges precede index and many may follow it, so shift the ones before.
		copy((*l)[1:], (*l)[:index])
		*l = (*l)[1:]
	}
	return taken, true
}

// insertRanges adds allocated ranges and merges those that touch.
func (l *freeList) insertRanges(ranges []freeRange) {
	sorted := slices.Concat(*l, ranges)
	slices.SortFunc(sorted, func(a, b freeRange) int { return cmp.Compare(a.start, b.start) })
	merged := sorted[:0]
	for _, next := range sorted {
		if last := len(merged) - 1; last >= 0 && merged[last].end == next.start {
			merged[last].end, merged[last].isPunched = next.end, false
		} else {
			merged = append(merged, next)
		}
	}
	*l = slices.Clone(merged) // without the capacity of sorted
}
