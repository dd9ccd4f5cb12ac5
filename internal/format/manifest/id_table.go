package manifest

import (
	"maps"
	"slices"
)

const idChunkLength = 64

// IDTable maps file IDs to values other than zero. Sequences are dense, so it keeps consecutive IDs
// in one array: beside a map it takes a fraction of the memory, and of the cache misses for IDs in
// order. The zero value is empty.
type IDTable[Value comparable] struct {
	chunks map[FileID]*[idChunkLength]Value // by the first ID
	length int
}

func splitID(id FileID) (first FileID, index uint32) {
	index = id.Sequence % idChunkLength
	id.Sequence -= index
	return id, index
}

// Len returns the number of IDs.
func (t *IDTable[Value]) Len() int { return t.length }

// Get returns the value of id, or zero.
func (t *IDTable[Value]) Get(id FileID) (value Value) {
	first, index := splitID(id)
	if chunk := t.chunks[first]; chunk != nil {
		value = chunk[index]
	}
	return value
}

// Set gives id a value, which must not be zero.
func (t *IDTable[Value]) Set(id FileID, value Value) {
	if t.chunks == nil {
		t.chunks = map[FileID]*[idChunkLength]Value{}
	}
	first, index := splitID(id)
	chunk := t.chunks[first]
	if chunk == nil {
		chunk = new([idChunkLength]Value)
		t.chunks[first] = chunk
	}
	var zero Value
	if chunk[index] == zero {
		t.length++
	}
	chunk[index] = value
}

// Delete removes id, if it is present.
func (t *IDTable[Value]) Delete(id FileID) {
	var empty [idChunkLength]Value
	first, index := splitID(id)
	chunk := t.chunks[first]
	if chunk == nil || chunk[index] == empty[index] {
		return
	}
	t.length--
	if chunk[index] = empty[index]; *chunk == empty {
		delete(t.chunks, first)
	}
}

// All yields the IDs in ascending order, with their values. The loop must not delete any.
func (t *IDTable[Value]) All(yield func(FileID, Value) bool) {
	var zero Value
	for _, id := range slices.SortedFunc(maps.Keys(t.chunks), FileID.Compare) {
		for _, value := range t.chunks[id] {
			if value != zero && !yield(id, value) {
				return
			}
			id.Sequence++
		}
	}
}
