package custody

import (
	"iter"
	"slices"
	"sort"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// ChunkMap maps the offsets of one [Chunk] to values. Its memory follows their number, because a relay often
// has a tenth of a chunk. The zero value is empty. A pointer to a value is valid until an offset is added or deleted.
type ChunkMap[V any] struct {
	offsets piece.IndexSet
	values  []V // ascending by offset
}

// Offsets returns the keys.
func (m *ChunkMap[V]) Offsets() piece.IndexSet { return m.offsets }

// Len returns the number of values.
func (m *ChunkMap[V]) Len() int { return len(m.values) }

func (m *ChunkMap[V]) countBelow(offset uint8) int {
	return m.offsets.Intersect(indexesBelow[offset]).Len()
}

// Find returns nil if offset has no value.
func (m *ChunkMap[V]) Find(offset uint8) *V {
	if !m.offsets.Contains(offset) {
		return nil
	}
	return &m.values[m.countBelow(offset)]
}

// Get returns the zero value if offset has none.
func (m *ChunkMap[V]) Get(offset uint8) (value V) {
	if m.offsets.Contains(offset) {
		value = m.values[m.countBelow(offset)]
	}
	return value
}

// Ensure adds the zero value if offset has none.
func (m *ChunkMap[V]) Ensure(offset uint8) *V {
	index := m.countBelow(offset)
	if !m.offsets.Contains(offset) {
		if count := len(m.values); count == cap(m.values) { // append would double it
			m.values = append(slices.Grow([]V(nil), min(count+count/4+4, ChunkSize)), m.values...)
		}
		m.offsets.Add(offset)
		m.values = slices.Insert(m.values, index, *new(V))
	}
	return &m.values[index]
}

// Delete removes the values of offsets.
func (m *ChunkMap[V]) Delete(offsets piece.IndexSet) {
	for offset := range offsets.Intersect(m.offsets).All() {
		index := m.countBelow(offset)
		m.offsets.Remove(offset)
		m.values = slices.Delete(m.values, index, index+1)
	}
	if len(m.values) <= cap(m.values)/2 {
		m.values = append([]V(nil), m.values...)
	}
}

// All iterates in ascending order over the values that m has at the start and still has at their turn.
func (m *ChunkMap[V]) All() iter.Seq2[uint8, *V] {
	return func(yield func(uint8, *V) bool) {
		for offset := range m.offsets.All() {
			if value := m.Find(offset); value != nil && !yield(offset, value) {
				return
			}
		}
	}
}

// Clone returns a shallow copy.
func (m *ChunkMap[V]) Clone() ChunkMap[V] { return ChunkMap[V]{m.offsets, slices.Clone(m.values)} }

// Compare orders chunks as their IDs.
func (c Chunk) Compare(other Chunk) int { return manifest.FileID(c).Compare(manifest.FileID(other)) }

// SelectChunks yields the index and the result of [IDSet.SelectChunk] for each of count ascending chunks that has an ID of s.
// Its work follows the smaller of the two sets.
func (s IDSet) SelectChunks(count int, getChunk func(index int) Chunk) iter.Seq2[int, piece.IndexSet] {
	return func(yield func(int, piece.IndexSet) bool) {
		index := 0
		for _, ranges := range s.stations {
			for len(ranges) > 0 {
				first, _ := LocateFile(ranges[0].first)
				if index += sort.Search(count-index, func(i int) bool { return getChunk(index+i).Compare(first) >= 0 }); index == count {
					return
				}
				ranges = ranges.skipBefore(getChunk(index).FileID(0))
				if offsets := ranges.selectChunk(getChunk(index)); !offsets.IsEmpty() {
					if !yield(index, offsets) {
						return
					}
					index++
				}
			}
		}
	}
}
