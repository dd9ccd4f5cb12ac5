package history

import (
	"cmp"
	"math/bits"
	"slices"
)

// recentKeys maps the keys that no table has yet to their offsets. Nearly every key has one offset,
// which needs no allocation here.
type recentKeys struct {
	firstOffsets map[key]int64
	laterOffsets map[key][]int64
	claims       map[key][]claim // has the keys of the kind byClaim
}

func newRecentKeys() recentKeys {
	return recentKeys{map[key]int64{}, map[key][]int64{}, map[key][]claim{}}
}

func (r recentKeys) addOffset(k key, offset int64) {
	if _, exists := r.firstOffsets[k]; exists {
		r.laterOffsets[k] = append(r.laterOffsets[k], offset)
	} else {
		r.firstOffsets[k] = offset
	}
}

func (r recentKeys) deleteKey(k key) {
	delete(r.firstOffsets, k)
	delete(r.laterOffsets, k)
}

func (r recentKeys) appendOffsets(offsets []int64, k key) []int64 {
	if first, exists := r.firstOffsets[k]; exists {
		return append(append(offsets, first), r.laterOffsets[k]...)
	}
	for _, c := range r.claims[k] {
		offsets = append(offsets, c.offset)
	}
	return offsets
}

// appendItems appends the items whose offset exceeds lastOffset. Those of one key are in order.
func (r recentKeys) appendItems(items []item, lastOffset int64) []item {
	for k, offset := range r.firstOffsets {
		if offset > lastOffset {
			items = append(items, item{k, offset})
		}
	}
	for k, offsets := range r.laterOffsets {
		for _, offset := range offsets {
			if offset > lastOffset {
				items = append(items, item{k, offset})
			}
		}
	}
	return items
}

// appendClaimItems appends an item for each claim.
func (r recentKeys) appendClaimItems(items []item) []item {
	for k, claims := range r.claims {
		for _, c := range claims {
			items = append(items, item{k, c.offset})
		}
	}
	return items
}

// selectAfter returns the offsets that exceed lastOffset.
func (r recentKeys) selectAfter(lastOffset int64) recentKeys {
	later := newRecentKeys()
	for _, it := range r.appendItems(nil, lastOffset) {
		later.addOffset(it.key, it.offset)
	}
	for k, claims := range r.claims {
		for _, c := range claims {
			if c.offset > lastOffset {
				later.claims[k] = append(later.claims[k], c)
			}
		}
	}
	return later
}

// sortItems returns items in the order of their keys, and is stable. Keys are hashes, so their top
// bits spread them evenly over buckets of a few items.
func sortItems(items []item) []item {
	bucketBits := bits.Len(uint(len(items) / 4))
	shift := keyBits - bucketBits
	ends := make([]int, 1<<bucketBits+1)
	for _, it := range items {
		ends[it.key>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	sorted := make([]item, len(items))
	for _, it := range items {
		sorted[ends[it.key>>shift]] = it
		ends[it.key>>shift]++
	}
	start := 0
	for _, end := range ends {
		slices.SortStableFunc(sorted[start:end], func(a, b item) int { return cmp.Compare(a.key, b.key) })
		start = end
	}
	return sorted
}
