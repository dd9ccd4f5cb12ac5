package history

import (
	"iter"

	"courier/internal/format/manifest"
)

// A rowNumber is the position of an entry in the log, counted from 1. Zero means no entry.
type rowNumber uint32

// An idTable maps file IDs to rows, in about 5 bytes per entry.
type idTable = manifest.IDTable[rowNumber]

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

// findRows yields the rows that were inserted with hash.
func (t *hashTable) findRows(hash uint32) iter.Seq[rowNumber] {
	return func(yield func(rowNumber) bool) {
		for slot := range t.probeSlots(hash) {
			if slot.row == 0 || slot.hash == hash && !yield(slot.row) {
				return
			}
		}
	}
}
