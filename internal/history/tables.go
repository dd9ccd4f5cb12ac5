package history

import (
	"iter"
	"maps"
	"slices"

	"courier/internal/manifest"
)

// A rowNumber is the position of an entry in the log, counted from 1. Zero means no entry.
type rowNumber uint32

const idChunkLength = 64

// An idTable maps file IDs to rows. Sequences are dense, so it takes about 5 bytes per entry.
// Its keys are IDs whose sequence is a multiple of idChunkLength.
type idTable map[manifest.FileID]*[idChunkLength]rowNumber

func splitID(id manifest.FileID) (key manifest.FileID, index uint32) {
	index = id.Sequence % idChunkLength
	id.Sequence -= index
	return id, index
}

func (t idTable) getRow(id manifest.FileID) rowNumber {
	key, index := splitID(id)
	if chunk := t[key]; chunk != nil {
		return chunk[index]
	}
	return 0
}

func (t idTable) setRow(id manifest.FileID, row rowNumber) {
	key, index := splitID(id)
	chunk := t[key]
	if chunk == nil {
		chunk = new([idChunkLength]rowNumber)
		t[key] = chunk
	}
	chunk[index] = row
}

// iterateIDs yields the IDs in ascending order.
func (t idTable) iterateIDs(yield func(manifest.FileID) bool) {
	for _, id := range slices.SortedFunc(maps.Keys(t), manifest.FileID.Compare) {
		for _, row := range t[id] {
			if row != 0 && !yield(id) {
				return
			}
			id.Sequence++
		}
	}
}

func (t idTable) containsAll(other idTable) bool {
	for key, otherChunk := range other {
		chunk := t[key]
		for index, row := range otherChunk {
			if row != 0 && (chunk == nil || chunk[index] == 0) {
				return false
			}
		}
	}
	return true
}

// A hashTable is a multimap from 32-bit hashes to rows, with linear probing. The keys stay on disk,
// so the caller reads each candidate row to compare them.
type hashTable struct {
	slots     []hashSlot
	usedCount int
}

type hashSlot struct {
	hash uint32
	row  rowNumber
}

// probeSlots yields every slot, starting at the one that hash selects.
func (t *hashTable) probeSlots(hash uint32) iter.Seq[*hashSlot] {
	return func(yield func(*hashSlot) bool) {
		index := int(uint64(hash) * uint64(len(t.slots)) >> 32)
		for range t.slots {
			if !yield(&t.slots[index]) {
				return
			}
			if index++; index == len(t.slots) {
				index = 0
			}
		}
	}
}

func (t *hashTable) insertRow(hash uint32, row rowNumber) {
	if t.usedCount >= len(t.slots)/5*4 {
		t.reserveSlots(t.usedCount)
	}
	for slot := range t.probeSlots(hash) {
		if slot.row == 0 {
			*slot = hashSlot{hash, row}
			t.usedCount++
			return
		}
	}
}

func (t *hashTable) replaceRow(hash uint32, previous, row rowNumber) {
	for slot := range t.probeSlots(hash) {
		if slot.row == previous {
			slot.row = row
			return
		}
	}
}

// reserveSlots resizes the table so that rowCount rows fill 60% of it.
func (t *hashTable) reserveSlots(rowCount int) {
	previous := t.slots
	*t = hashTable{slots: make([]hashSlot, rowCount/3*5+64)}
	for _, slot := range previous {
		if slot.row != 0 {
			t.insertRow(slot.hash, slot.row)
		}
	}
}
