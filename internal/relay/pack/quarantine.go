package pack

import (
	"cmp"
	"slices"
)

// Position is an offset in a pack. A scan proceeds in ascending order of positions.
type Position struct{ PackID, Offset uint32 }

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.PackID, other.PackID), cmp.Compare(p.Offset, other.Offset))
}

// BeginQuarantine keeps the unclaimed bytes of the pack files from being reused, because they may hold
// objects that the caller's list has lost. They count as used until [Heap.EndQuarantine]. [Heap.Scan]
// searches them from start on. Call BeginQuarantine directly after FinishClaims.
func (h *Heap) BeginQuarantine(start Position) (quarantinedBytes int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, pack := range h.packs {
		for _, free := range pack.free {
			if free.start < pack.sizeBytes {
				inside := byteRange{free.start, min(free.end, pack.sizeBytes)}
				pack.quarantined = append(pack.quarantined, freeRange{byteRange: inside})
				quarantinedBytes += int64(inside.getLength())
			}
		}
		pack.free = nil
		if pack.sizeBytes < h.options.PackBytes {
			pack.free = freeList{{byteRange: byteRange{pack.sizeBytes, h.options.PackBytes}}}
		}
	}
	h.scanPosition = &start
	h.fragmentBytes = 0
	h.usedBytes += quarantinedBytes
	return quarantinedBytes
}

// EndQuarantine frees the quarantined bytes that were not claimed.
func (h *Heap) EndQuarantine() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var extents []Extent
	for _, pack := range h.packs {
		for _, r := range pack.quarantined {
			extents = append(extents, Extent{pack.id, r.start, r.getLength()})
		}
		pack.quarantined = nil
	}
	h.scanPosition = nil
	h.releaseExtents(extents)
}

// quarantineUnscanned quarantines the released extents that a scan has yet to reach, and returns the
// others. An entry of a damaged list may be stale, and cover a newer object.
func (h *Heap) quarantineUnscanned(extents []Extent) (others []Extent) {
	if h.scanPosition == nil {
		return extents
	}
	rangesByPack := map[*packFile][]freeRange{}
	for _, extent := range extents {
		if pack := h.packsByID[extent.PackID]; pack.existedAtOpen && h.scanPosition.compare(Position{extent.PackID, extent.Offset}) <= 0 {
			rangesByPack[pack] = append(rangesByPack[pack], freeRange{byteRange: extent.getRange()})
		} else {
			others = append(others, extent)
		}
	}
	for pack, ranges := range rangesByPack {
		pack.quarantined.insertRanges(ranges)
	}
	return others
}

// ClaimQuarantined marks an object that a scan has found as allocated. It returns false, and claims
// nothing, unless all of its bytes are quarantined.
func (h *Heap) ClaimQuarantined(extents []Extent) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i, extent := range extents {
		index := h.findQuarantined(extent)
		if index < 0 {
			for _, claimed := range extents[:i] {
				h.packsByID[claimed.PackID].quarantined.insertRanges([]freeRange{{byteRange: claimed.getRange()}})
			}
			return false
		}
		h.packsByID[extent.PackID].quarantined.removeRange(index, extent.getRange())
	}
	return true
}

// findQuarantined returns the index of the quarantined range that contains extent, or -1. The caller
// holds mutex.
func (h *Heap) findQuarantined(extent Extent) int {
	if !h.containsExtent(extent) {
		return -1
	}
	ranges := h.packsByID[extent.PackID].quarantined
	if index := ranges.findIndex(extent.Offset); index < len(ranges) && ranges[index].start <= extent.Offset && extent.getRange().end <= ranges[index].end {
		return index
	}
	return -1
}

func (h *Heap) isQuarantined(extent Extent) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.findQuarantined(extent) >= 0
}

// findNextQuarantined returns the first quarantined bytes from position on.
func (h *Heap) findNextQuarantined(position Position) (next Extent, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The packs that existed at Open come first, in ascending order of ID.
	first, _ := slices.BinarySearchFunc(h.packs, position.PackID, func(pack *packFile, id uint32) int {
		if !pack.existedAtOpen {
			return 1
		}
		return cmp.Compare(pack.id, id)
	})
	for _, pack := range h.packs[first:] {
		if pack.id != position.PackID {
			position.Offset = 0
		}
		if index := pack.quarantined.findIndex(position.Offset); index < len(pack.quarantined) {
			start := max(pack.quarantined[index].start, position.Offset)
			return Extent{pack.id, start, pack.quarantined[index].end - start}, true
		}
	}
	return Extent{}, false
}
