package piece

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"courier/internal/wire"
)

// IndexSet is a set of piece indexes. It is a comparable value, and its zero value is empty.
type IndexSet [4]uint64

// NewIndexSet returns the set of indexes.
func NewIndexSet(indexes ...uint8) IndexSet {
	var s IndexSet
	for _, index := range indexes {
		s.Add(index)
	}
	return s
}

// NewIndexRange returns count consecutive indexes from first, continuing at 0 after 255.
func NewIndexRange(first uint8, count int) IndexSet {
	var s IndexSet
	for offset := range count {
		s.Add(first + uint8(offset))
	}
	return s
}

// Add inserts index.
func (s *IndexSet) Add(index uint8) { s[index/64] |= 1 << (index % 64) }

// Remove deletes index.
func (s *IndexSet) Remove(index uint8) { s[index/64] &^= 1 << (index % 64) }

// Contains reports whether index is in s.
func (s IndexSet) Contains(index uint8) bool { return s[index/64]>>(index%64)&1 != 0 }

// IsEmpty reports whether s has no index.
func (s IndexSet) IsEmpty() bool { return s[0]|s[1]|s[2]|s[3] == 0 }

// Len returns the number of indexes.
func (s IndexSet) Len() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// Union returns the indexes that are in s or in other.
func (s IndexSet) Union(other IndexSet) IndexSet {
	return IndexSet{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

// Intersect returns the indexes that are in both s and other.
func (s IndexSet) Intersect(other IndexSet) IndexSet {
	return IndexSet{s[0] & other[0], s[1] & other[1], s[2] & other[2], s[3] & other[3]}
}

// Subtract returns the indexes that are in s and not in other.
func (s IndexSet) Subtract(other IndexSet) IndexSet {
	return IndexSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

// TakeLowest returns the count lowest indexes, or all if s has fewer.
func (s IndexSet) TakeLowest(count int) IndexSet {
	var taken IndexSet
	for i, word := range s {
		for ; word != 0 && count > 0; count-- {
			taken[i] |= word & -word
			word &= word - 1
		}
	}
	return taken
}

// All iterates over the indexes in ascending order.
func (s IndexSet) All() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint8(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (s IndexSet) String() string { return fmt.Sprintf("%d", slices.Collect(s.All())) }

// AppendIndexSet appends the indexes at which membership changes, so that a run of consecutive
// indexes, the usual case, takes three bytes.
func AppendIndexSet(b []byte, s IndexSet) []byte {
	var boundaries IndexSet
	var carry uint64
	for i, word := range s {
		boundaries[i], carry = word^(word<<1|carry), word>>63
	}
	b = wire.AppendUvarint(b, boundaries.Len())
	for boundary := range boundaries.All() {
		b = append(b, boundary)
	}
	return b
}

// ReadIndexSet reverses [AppendIndexSet].
func ReadIndexSet(d *wire.Decoder) IndexSet {
	var s IndexSet
	previous := -1
	for _, boundary := range d.ReadBytes() {
		if int(boundary) <= previous {
			d.Failf("index set boundary %d follows %d", boundary, previous)
			return IndexSet{}
		}
		previous = int(boundary)
		s[boundary/64] ^= ^uint64(0) << (boundary % 64)
		for i := int(boundary/64) + 1; i < len(s); i++ {
			s[i] = ^s[i]
		}
	}
	return s
}
