package custody

import (
	"math"
	"slices"
	"sort"

	"courier/internal/format/wire"
)

// counterSet is a set of counters of one feed, as ascending ranges that neither overlap nor touch.
type counterSet []counterRange

type counterRange struct{ first, last uint64 }

func (s counterSet) contains(counter uint64) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].last >= counter })
	return index < len(s) && s[index].first <= counter
}

// getHighest returns 0 for an empty set.
func (s counterSet) getHighest() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].last
}

// addRange may modify s, as append does.
func (s counterSet) addRange(added counterRange) counterSet {
	if len(s) == 0 || max(added.first, 1)-1 > s.getHighest() {
		return append(s, added)
	}
	start := sort.Search(len(s), func(i int) bool { return s[i].last >= max(added.first, 1)-1 })
	end := sort.Search(len(s), func(i int) bool { return max(s[i].first, 1)-1 > added.last })
	if start < end {
		added = counterRange{min(added.first, s[start].first), max(added.last, s[end-1].last)}
	}
	return slices.Replace(s, start, end, added)
}

// maxEncodedCounter leaves room for the flag of appendCounterSet.
const maxEncodedCounter = math.MaxInt64

// appendCounterSet appends each range as twice its distance from the previous one. If it has several counters,
// that number is odd and the length less one follows.
func appendCounterSet(b []byte, s counterSet) []byte {
	var previous uint64
	s = s[:sort.Search(len(s), func(i int) bool { return s[i].last > maxEncodedCounter })]
	return wire.AppendList(b, s, func(b []byte, r counterRange) []byte {
		head := 2 * (r.first - previous)
		if previous = r.last; r.first == r.last {
			return wire.AppendUvarint(b, head)
		}
		return wire.AppendUvarint(wire.AppendUvarint(b, head+1), r.last-r.first)
	})
}

// readCounterSet reverses appendCounterSet for a set of at most maxRangeCount ranges.
func readCounterSet(d *wire.Decoder, maxRangeCount int) counterSet {
	count := d.ReadBoundedCount(maxRangeCount)
	s := slices.Grow(counterSet(nil), min(count, maxListedCounterCount))
	for ; count > 0 && d.Err() == nil; count-- {
		head := d.ReadBounded(2*(maxEncodedCounter-s.getHighest()) + 1)
		r := counterRange{first: s.getHighest() + head/2}
		if r.last = r.first; head%2 == 1 {
			r.last += d.ReadBounded(maxEncodedCounter - r.first)
		}
		s = s.addRange(r)
	}
	return s
}
