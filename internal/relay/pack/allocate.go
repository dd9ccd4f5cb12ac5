package pack

import (
	"fmt"
	"math"

	"courier/internal/format/piece"
)

// A spaceKind is a class of free space.
type spaceKind int

const (
	freePages spaceKind = iota // inside a file, without fragments
	freeBytes                  // inside a file
	freeTail                   // up to the pack size limit, so that the file grows
	spaceKindCount
)

// A cursor is a position in allocation order.
type cursor struct {
	packIndex int
	offset    uint32
}

// allocateExtents returns extents with room for exactly sizeBytes.
func (h *Heap) allocateExtents(sizeBytes, overdraftBytes int64) ([]Extent, error) {
	diskBytes := h.measureFreeDisk(overdraftBytes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	quotaBytes := h.options.QuotaBytes + min(overdraftBytes, math.MaxInt64-h.options.QuotaBytes)
	capacityBytes, pageCapacityBytes := h.computeCapacity(quotaBytes, diskBytes, 0), h.computeCapacity(quotaBytes, diskBytes, h.fragmentBytes)
	var extents []Extent
	for remainingBytes := sizeBytes; remainingBytes > 0; {
		kind := freePages
		switch requiredBytes := h.usedBytes + headerBytes + remainingBytes; {
		case requiredBytes > capacityBytes:
			h.releaseExtents(extents)
			return nil, fmt.Errorf("%w: %d bytes required, %d available", piece.ErrQuotaExceeded,
				sizeBytes+int64(len(extents)+1)*headerBytes, max(0, capacityBytes-h.usedBytes))
		case requiredBytes > pageCapacityBytes:
			kind = freeBytes
		}
		extent := h.allocateExtent(kind, headerBytes+remainingBytes)
		extents = append(extents, extent)
		remainingBytes -= extent.getPayloadBytes()
	}
	return extents, nil
}

// allocateExtent returns up to maxBytes. It extends a file only if none has space of the given kind,
// which keeps the total length of the files within the quota.
func (h *Heap) allocateExtent(kind spaceKind, maxBytes int64) Extent {
	if extent, isFound := h.takeExtent(kind, maxBytes); isFound {
		return extent
	}
	for {
		if extent, isFound := h.takeExtent(freeTail, maxBytes); isFound {
			return extent
		}
		if id := h.options.GenerateID(); h.packsByID[id] == nil {
			h.addPack(id).free = freeList{{byteRange: byteRange{0, h.options.PackBytes}}}
		}
	}
}

// takeExtent allocates up to maxBytes of the first space of a kind that has minExtentBytes.
func (h *Heap) takeExtent(kind spaceKind, maxBytes int64) (extent Extent, isFound bool) {
	for position := &h.cursors[kind]; position.packIndex < len(h.packs); *position = (cursor{packIndex: position.packIndex + 1}) {
		pack := h.packs[position.packIndex]
		for index := pack.free.findIndex(position.offset); index < len(pack.free); index++ {
			taken := h.selectSpace(kind, pack, pack.free[index])
			if taken.getLength() < minExtentBytes {
				continue
			}
			taken.end = taken.start + uint32(min(int64(taken.getLength()), maxBytes))
			h.fragmentBytes -= pack.free[index : index+1].countFragmentBytes(h.options.PackBytes)
			h.fragmentBytes += pack.free.removeRange(index, taken).countFragmentBytes(h.options.PackBytes)
			h.usedBytes += int64(taken.getLength())
			h.resizePack(pack, max(pack.sizeBytes, taken.end))
			position.offset = taken.end
			return Extent{PackID: pack.id, Offset: taken.start, Length: taken.getLength()}, true
		}
	}
	return Extent{}, false
}

// selectSpace returns the part of a free range of pack that is of the given kind.
func (h *Heap) selectSpace(kind spaceKind, pack *packFile, free freeRange) byteRange {
	space := free.byteRange
	if kind != freeBytes {
		space = free.trimFragments(h.options.PackBytes)
	}
	if kind != freeTail {
		space.end = max(space.start, min(space.end, pack.sizeBytes))
	}
	return space
}
