package pack

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A byteRange is the offsets from start up to, and excluding, end.
type byteRange struct{ start, end uint32 }

func (r byteRange) getLength() uint32 { return r.end - r.start }

type freeRange struct {
	byteRange
	isPunched bool
	// followsAllocation marks the rest of a range that is being filled, so that consecutive objects
	// share a page and its write.
	followsAllocation bool
}

// trimFragments returns r without its fragments: the bytes at either end that share a page with an
// older object, which writing them would write again. The result may be empty.
func (r freeRange) trimFragments(packBytes uint32) byteRange {
	if r.end == packBytes {
		return r.byteRange
	}
	start, end := int64(r.start), alignDown(int64(r.end))
	if !r.followsAllocation {
		start = alignUp(start)
	}
	if end-start < minExtentBytes {
		return byteRange{}
	}
	return byteRange{uint32(start), uint32(end)}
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

// countFragmentBytes sums what [freeRange.trimFragments] omits.
func (l freeList) countFragmentBytes(packBytes uint32) (fragmentBytes int64) {
	for _, free := range l {
		fragmentBytes += int64(free.getLength() - free.trimFragments(packBytes).getLength())
	}
	return fragmentBytes
}

// findIndex returns the index of the first range that ends after offset.
func (l freeList) findIndex(offset uint32) int {
	return sort.Search(len(l), func(index int) bool { return l[index].end > offset })
}

// removeRange allocates taken, which is part of the range at index, and returns what it leaves of that range.
func (l *freeList) removeRange(index int, taken byteRange) freeList {
	source := (*l)[index]
	rest := slices.DeleteFunc(freeList{
		{byteRange: byteRange{source.start, taken.start}},
		{byteRange: byteRange{taken.end, source.end}, isPunched: source.isPunched, followsAllocation: true},
	}, func(r freeRange) bool { return r.getLength() == 0 })
	*l = slices.Replace(*l, index, index+1, rest...)
	return rest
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
