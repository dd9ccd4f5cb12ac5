package pack

import (
	"os"
	"slices"
)

const (
	// deviceProbePackCount and deviceProbeOffsetCount bound the reads of ProbeDevice.
	deviceProbePackCount   = 8
	deviceProbeOffsetCount = 4
	deviceProbeBytes       = 64
)

// ProbeDevice reports whether the device returns any stored bytes now, which distinguishes a bad sector
// from an outage. It does not count what the page cache or a hole in a file can answer. Acks can
// turn most of a pack into holes, so the caller may name extents that are in use.
func (h *Heap) ProbeDevice(used ...Extent) bool {
	var packs []Extent
	h.mutex.Lock()
	for _, pack := range h.packs {
		if pack.writerCount == 0 { // a writer's pages cannot be dropped from the cache
			packs = append(packs, Extent{PackID: pack.id, Length: pack.sizeBytes})
		}
	}
	h.mutex.Unlock()
	for _, extent := range used[:min(len(used), deviceProbePackCount)] {
		if slices.ContainsFunc(packs, func(pack Extent) bool { return pack.PackID == extent.PackID }) && h.probePack(extent) {
			return true
		}
	}
	for index := 0; index < len(packs); index += 1 + len(packs)/deviceProbePackCount {
		if h.probePack(packs[index]) {
			return true
		}
	}
	return false
}

func (h *Heap) probePack(pack Extent) bool {
	file, err := h.options.FS.OpenFile(h.getPath(pack.PackID), os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if file.Sync() != nil || file.DropCache() != nil {
		return false
	}
	var data [deviceProbeBytes]byte
	for index := range int64(deviceProbeOffsetCount) {
		count, _ := file.ReadAt(data[:], int64(pack.Offset)+index*int64(pack.Length)/deviceProbeOffsetCount) // An error shortens count.
		if slices.ContainsFunc(data[:count], func(value byte) bool { return value != 0 }) {
			return true
		}
	}
	return false
}
