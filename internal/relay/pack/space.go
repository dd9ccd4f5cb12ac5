package pack

import (
	"errors"
	"os"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	// The heap leaves 1/reserveDivisor of the file system, up to maxReserveBytes, to the caller's
	// index and to the acks that will free the space.
	reserveDivisor  = 50
	maxReserveBytes = 256 << 20
	// GetUsage withholds fragments up to 1/withheldFragmentDivisor of the files, which is all of them
	// unless objects are shorter than a few pages. See journal/relay-packs.md.
	withheldFragmentDivisor = 8
)

// GetUsage returns the used bytes, and the quota limited by the file system's free space. Fragments
// count as used, so that a caller who keeps to the quota does not rewrite their pages.
// [Heap.Create] can still allocate them.
func (h *Heap) GetUsage() piece.Usage {
	diskBytes := h.measureFreeDisk(0)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	withheldBytes := min(h.fragmentBytes, h.fileBytes/withheldFragmentDivisor)
	return piece.Usage{UsedBytes: h.usedBytes + withheldBytes, QuotaBytes: h.computeCapacity(h.options.QuotaBytes, diskBytes, withheldBytes) + withheldBytes}
}

// GetUsedBytes returns the size of all objects. It does no I/O.
func (h *Heap) GetUsedBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.usedBytes
}

// measureFreeDisk returns the free bytes of the file system beyond the reserve, of which overdraftBytes may take half.
func (h *Heap) measureFreeDisk(overdraftBytes int64) int64 {
	// A file system that cannot be queried, such as an unmounted one, has no free space.
	space, _ := h.options.FS.GetSpace(h.options.Directory)
	reserveBytes := min(space.TotalBytes/reserveDivisor, maxReserveBytes)
	return max(0, space.FreeBytes-reserveBytes+min(overdraftBytes, reserveBytes/2))
}

// computeCapacity returns the value that usedBytes can reach without using excludedBytes of fragments.
func (h *Heap) computeCapacity(quotaBytes, diskBytes, excludedBytes int64) int64 {
	if h.keepsFreeRanges {
		return min(quotaBytes, h.fileBytes+diskBytes) - excludedBytes
	}
	return min(quotaBytes-excludedBytes, h.usedBytes+diskBytes)
}

// Release makes extents available to later objects. It does no I/O.
func (h *Heap) Release(extents []Extent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.releaseExtents(h.quarantineUnscanned(extents))
}

func (h *Heap) releaseExtents(extents []Extent) {
	rangesByPack := map[uint32][]freeRange{}
	for _, extent := range extents {
		rangesByPack[extent.PackID] = append(rangesByPack[extent.PackID], freeRange{byteRange: extent.getRange()})
		h.usedBytes -= int64(extent.Length)
	}
	for id, ranges := range rangesByPack {
		pack := h.packsByID[id]
		h.fragmentBytes -= pack.free.countFragmentBytes(h.options.PackBytes)
		pack.free.insertRanges(ranges)
		h.fragmentBytes += pack.free.countFragmentBytes(h.options.PackBytes)
		pack.needsTrim, h.needsTrim = true, true
		clear(h.cursors[:])
	}
}

// Trim returns released space to the file system: it removes empty packs, truncates free tails
// and, where the file system can, punches holes. It writes no data, and does no I/O if nothing was
// released. Space that an error leaves in a file is still reused.
func (h *Heap) Trim() (err error) {
	h.mutex.Lock()
	var packs []*packFile
	if h.needsTrim {
		packs, h.needsTrim = slices.Clone(h.packs), false
	}
	h.mutex.Unlock()
	for _, pack := range packs {
		err = errors.Join(err, h.trimPack(pack))
	}
	return err
}

// trimPack holds mutex throughout, so that no range is allocated while it is being removed.
func (h *Heap) trimPack(pack *packFile) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case !pack.needsTrim || len(pack.free) == 0:
	case pack.free[0].getLength() == h.options.PackBytes:
		err = h.removePack(pack)
	default:
		err = h.deallocateFreeRanges(pack)
	}
	pack.needsTrim = err != nil
	h.needsTrim = h.needsTrim || pack.needsTrim
	return err
}

func (h *Heap) removePack(pack *packFile) error {
	if err := vfs.RemoveIfExists(h.options.FS, h.getPath(pack.id)); err != nil {
		return err
	}
	h.resizePack(pack, 0)
	delete(h.packsByID, pack.id)
	h.packs = slices.DeleteFunc(h.packs, func(other *packFile) bool { return other == pack })
	clear(h.cursors[:])
	return nil
}

func (h *Heap) deallocateFreeRanges(pack *packFile) (err error) {
	file, err := h.options.FS.OpenFile(h.getPath(pack.id), os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil // allocated, but not yet written
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// A punch beyond the end of the file changes nothing, and shows whether punching works.
	h.keepsFreeRanges = h.keepsFreeRanges || errors.Is(file.PunchHole(int64(h.options.PackBytes), vfs.BulkAlignmentBytes), errors.ErrUnsupported)
	sizeBytes, err := file.Size()
	// The tail comes first because, on a full disk, a punch can need a block to split an extent.
	for index := len(pack.free) - 1; index >= 0 && err == nil; index-- {
		free := &pack.free[index]
		if free.end < h.options.PackBytes {
			err = h.punchRange(file, free)
			continue
		}
		h.resizePack(pack, free.start)
		if sizeBytes > int64(free.start) {
			err = file.Truncate(int64(free.start))
		}
	}
	return err
}

func (h *Heap) punchRange(file vfs.File, free *freeRange) error {
	// A punch would have to rewrite a partial file system block.
	start, end := alignUp(int64(free.start)), alignDown(int64(free.end))
	if h.keepsFreeRanges || free.isPunched || start >= end {
		return nil
	}
	err := file.PunchHole(start, end-start)
	free.isPunched = err == nil
	return err
}

func alignDown(offset int64) int64 { return offset &^ (vfs.BulkAlignmentBytes - 1) }
func alignUp(offset int64) int64   { return alignDown(offset + vfs.BulkAlignmentBytes - 1) }
