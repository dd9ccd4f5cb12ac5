package piece

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"courier/internal/format/wire"
)

// IndexSet is a set of piece indexes. It is a comparable value, and its zero value is empty.
//
// Its words are fields because the compiler keeps a struct in registers, and an array in memory.
type IndexSet struct{ w0, w1, w2, w3 uint64 }

// indexWords is an [IndexSet] in indexable form: bit i of word n is index 64n+i.
type indexWords [4]uint64

func (s IndexSet) getWords() indexWords { return indexWords{s.w0, s.w1, s.w2, s.w3} }

func (w *indexWords) getSet() IndexSet { return IndexSet{w[0], w[1], w[2], w[3]} }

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
	end := int(first) + min(count, 256)
	return selectBelow(end).Subtract(selectBelow(int(first))).Union(selectBelow(end - 256))
}

// selectBelow returns the indexes that are less than end.
func selectBelow(end int) IndexSet {
	return IndexSet{1<<max(end, 0) - 1, 1<<max(end-64, 0) - 1, 1<<max(end-128, 0) - 1, 1<<max(end-192, 0) - 1}
}

// Add inserts index.
func (s *IndexSet) Add(index uint8) { *s.findWord(index) |= 1 << (index % 64) }

// Remove deletes index.
func (s *IndexSet) Remove(index uint8) { *s.findWord(index) &^= 1 << (index % 64) }

// Contains reports whether index is in s.
func (s IndexSet) Contains(index uint8) bool { return *s.findWord(index)>>(index%64)&1 != 0 }

func (s *IndexSet) findWord(index uint8) *uint64 {
	return [...]*uint64{&s.w0, &s.w1, &s.w2, &s.w3}[index/64]
}

// IsEmpty reports whether s has no index.
func (s IndexSet) IsEmpty() bool { return s.w0|s.w1|s.w2|s.w3 == 0 }

// Len returns the number of indexes.
func (s IndexSet) Len() int {
	return bits.OnesCount64(s.w0) + bits.OnesCount64(s.w1) + bits.OnesCount64(s.w2) + bits.OnesCount64(s.w3)
}

// Union returns the indexes that are in s or in other.
func (s IndexSet) Union(other IndexSet) IndexSet {
	return IndexSet{s.w0 | other.w0, s.w1 | other.w1, s.w2 | other.w2, s.w3 | other.w3}
}

// Intersect returns the indexes that are in both s and other.
func (s IndexSet) Intersect(other IndexSet) IndexSet {
	return IndexSet{s.w0 & other.w0, s.w1 & other.w1, s.w2 & other.w2, s.w3 & other.w3}
}

// Subtract returns the indexes that are in s and not in other.
func (s IndexSet) Subtract(other IndexSet) IndexSet {
	return IndexSet{s.w0 &^ other.w0, s.w1 &^ other.w1, s.w2 &^ other.w2, s.w3 &^ other.w3}
}

// TakeLowest returns the count lowest indexes, or all if s has fewer.
func (s IndexSet) TakeLowest(count int) IndexSet {
	if count >= s.Len() {
		return s
	}
	takeBits := func(word uint64) uint64 {
		rest := word
		for ; rest != 0 && count > 0; count-- {
			rest &= rest - 1
		}
		return word &^ rest
	}
	return IndexSet{takeBits(s.w0), takeBits(s.w1), takeBits(s.w2), takeBits(s.w3)}
}

// All iterates over the indexes in ascending order.
func (s IndexSet) All() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for i, word := range s.getWords() {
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
	boundaries := IndexSet{s.w0 ^ s.w0<<1, s.w1 ^ (s.w1<<1 | s.w0>>63), s.w2 ^ (s.w2<<1 | s.w1>>63), s.w3 ^ (s.w3<<1 | s.w2>>63)}
	b = wire.AppendUvarint(b, boundaries.Len())
	for boundary := range boundaries.All() {
		b = append(b, boundary)
	}
	return b
}

// ReadIndexSet reverses [AppendIndexSet].
func ReadIndexSet(d *wire.Decoder) IndexSet {
	var words indexWords
	previous := -1
	for _, boundary := range d.ReadBytes() {
		if int(boundary) <= previous {
			d.Failf("index set boundary %d follows %d", boundary, previous)
			return IndexSet{}
		}
		previous = int(boundary)
		words[boundary/64] ^= ^uint64(0) << (boundary % 64)
		for i := int(boundary/64) + 1; i < len(words); i++ {
			words[i] = ^words[i]
		}
	}
	return words.getSet()
}
