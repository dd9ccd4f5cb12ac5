package custody

import (
	"sort"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

type idRange struct {
	first        manifest.FileID
	lastSequence uint32
}

func (r idRange) last() manifest.FileID {
	id := r.first
	id.Sequence = r.lastSequence
	return id
}

func isSameEpoch(a, b manifest.FileID) bool { return a.Station == b.Station && a.Epoch == b.Epoch }

// rangeList has ascending ranges that neither overlap nor touch. Sets share it, so it is immutable once it is in one.
type rangeList []idRange

// appendRange appends a range that starts no earlier than the last of ranges, and joins them if they touch.
func appendRange(ranges rangeList, r idRange) rangeList {
	if len(ranges) > 0 {
		previous := &ranges[len(ranges)-1]
		if isSameEpoch(previous.first, r.first) && uint64(r.first.Sequence) <= uint64(previous.lastSequence)+1 {
			previous.lastSequence = max(previous.lastSequence, r.lastSequence)
			return ranges
		}
	}
	return append(ranges, r)
}

func (a rangeList) getStation() fleet.NodeID { return a[0].first.Station }

// skipBefore returns the ranges that do not end before id.
func (a rangeList) skipBefore(id manifest.FileID) rangeList {
	if len(a) == 0 || a[0].last().Compare(id) >= 0 {
		return a
	}
	// The bound doubles, so a merge of two lists costs the logarithm of each step and not that of the list.
	end := 2
	for end < len(a) && a[end-1].last().Compare(id) < 0 {
		end *= 2
	}
	return a[sort.Search(min(end, len(a)), func(i int) bool { return a[i].last().Compare(id) >= 0 }):]
}

func (a rangeList) isIdentical(b rangeList) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

func (a rangeList) containsAll(b rangeList) bool {
	if a.isIdentical(b) {
		return true
	}
	for _, r := range b {
		if a = a.skipBefore(r.last()); len(a) == 0 || a[0].first.Compare(r.first) > 0 {
			return false
		}
	}
	return true
}

// union returns an operand if that contains the other.
func (a rangeList) union(b rangeList) rangeList {
	if a.containsAll(b) {
		return a
	}
	if b.containsAll(a) {
		return b
	}
	ranges := make(rangeList, 0, max(len(a), len(b)))
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].first.Compare(a[0].first) < 0 {
			a, b = b, a
		}
		ranges, a = appendRange(ranges, a[0]), a[1:]
	}
	return ranges
}

func (a rangeList) subtract(removed rangeList) (ranges rangeList) {
	if len(removed) == 0 {
		return a
	}
	if a.isIdentical(removed) {
		return nil
	}
nextRange:
	for _, r := range a {
		for removed = removed.skipBefore(r.first); len(removed) > 0 && removed[0].first.Compare(r.last()) <= 0; removed = removed[1:] {
			if removed[0].first.Sequence > r.first.Sequence {
				ranges = append(ranges, idRange{r.first, removed[0].first.Sequence - 1})
			}
			if removed[0].lastSequence >= r.lastSequence {
				continue nextRange
			}
			r.first.Sequence = removed[0].lastSequence + 1
		}
		ranges = append(ranges, r)
	}
	return ranges
}
