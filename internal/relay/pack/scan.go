package pack

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"courier/internal/storage/vfs"
)

const (
	searchWindowBytes = 64 << 10
	// maxProbeCount bounds the seeks of FindNewerGeneration at each end of the heap.
	maxProbeCount = 16
)

// readHeader returns the header at offset in a pack. isValid is false if there is none.
func (r *Reader) readHeader(packID, offset uint32) (header extentHeader, isValid bool, err error) {
	var encoded [headerBytes]byte
	if err := r.readPack(packID, encoded[:], int64(offset)); err != nil {
		return extentHeader{}, false, err
	}
	header, isValid = decodeHeader(encoded[:], packID, offset)
	return header, isValid, nil
}

// FindNewerGeneration reports whether unclaimed space has an extent of a generation after the given
// one, which proves that the claims came from an outdated list. It reads only the first and last
// free ranges, where allocation would have continued. Call it directly after FinishClaims.
func (h *Heap) FindNewerGeneration(generation uint64) (bool, error) {
	reader := h.NewReader()
	defer reader.Close()
	for _, probe := range slices.Concat(h.listProbes(freePages), h.listProbes(freeBytes)) {
		for offset := int64(probe.Offset); offset < int64(probe.getRange().end); {
			header, isValid, err := reader.readHeader(probe.PackID, uint32(offset))
			if err != nil && !errors.Is(err, ErrUnreadable) || isValid && header.generation > generation {
				return isValid, err
			}
			if !isValid || header.generation < generation {
				break
			}
			offset += int64(header.extent.Length)
		}
	}
	return false, nil
}

// listProbes returns where allocation could have begun in the first and last spaces of a kind.
func (h *Heap) listProbes(kind spaceKind) (probes []Extent) {
	for _, pack := range h.packs {
		for _, free := range pack.free {
			space := h.selectSpace(kind, pack, free)
			if space.getLength() < minExtentBytes {
				continue
			}
			// A range that was being filled continues before its first whole page.
			for _, start := range slices.Compact([]uint32{free.start, space.start}) {
				probes = append(probes, Extent{pack.id, start, space.end - start})
			}
		}
	}
	if len(probes) > 2*maxProbeCount {
		probes = slices.Delete(probes, maxProbeCount, len(probes)-maxProbeCount)
	}
	return probes
}

// ScanResult is the outcome of one call of [Heap.Scan].
type ScanResult struct {
	// Next is where the scan continues, or nil at the end of the packs.
	Next *Position
	// Generation is the highest in the headers that the call has read.
	Generation uint64
}

// Scan searches about the next maxBytes of quarantined space, and calls visit for each object whose
// headers are complete. That includes released and partly overwritten objects, so visit checks the
// contents and reports whether they are intact. Intact objects are durable when Scan returns. Bytes
// that the device cannot read are an error unless skipsDeviceErrors is set and [Heap.ProbeDevice]
// succeeds. After an error, the next call starts at the same position.
func (h *Heap) Scan(maxBytes int64, skipsDeviceErrors bool, visit func(extents []Extent) (isIntact bool, err error)) (result ScanResult, err error) {
	s := scanner{
		Reader: h.NewReader(), visit: visit, skipsDeviceErrors: skipsDeviceErrors,
		window: make([]byte, searchWindowBytes), intactPackIDs: map[uint32]bool{},
	}
	defer s.Close()
	h.mutex.Lock()
	position := *h.scanPosition
	h.mutex.Unlock()

	rest, isFound := h.findNextQuarantined(position)
	for ; isFound && maxBytes > 0; rest, isFound = h.findNextQuarantined(position) {
		scannedBytes, err := s.scanExtent(rest)
		if err != nil {
			return result, err
		}
		position = Position{rest.PackID, rest.Offset + scannedBytes}
		maxBytes -= int64(scannedBytes)
	}
	// A killed process can leave objects that are readable but not yet durable.
	for _, packID := range slices.Sorted(maps.Keys(s.intactPackIDs)) {
		if err := h.syncPack(packID); err != nil {
			return result, err
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.scanPosition, result.Generation = &position, s.generation
	if isFound {
		result.Next = &position
	}
	return result, nil
}

func (h *Heap) syncPack(packID uint32) error {
	h.syncMutex.Lock()
	defer h.syncMutex.Unlock()
	h.mutex.Lock()
	packs := []*packFile{h.packsByID[packID]}
	err := h.acquireFile(packs[0])
	h.mutex.Unlock()
	if err != nil {
		return err
	}
	_, err = h.syncPacks(packs)
	return errors.Join(err, h.releaseFiles(packs))
}

type scanner struct {
	*Reader
	visit             func([]Extent) (bool, error)
	skipsDeviceErrors bool
	window            []byte
	generation        uint64
	intactPackIDs     map[uint32]bool
}

// ignoreLostBytes returns nil for the error of bytes that the scan gives up.
func (s *scanner) ignoreLostBytes(err error) error {
	if errors.Is(err, ErrUnreadable) && (!vfs.IsUnreadable(err) || s.skipsDeviceErrors && s.heap.ProbeDevice()) {
		return nil
	}
	return err
}

// scanExtent examines the start of rest, and returns how many bytes of it hold no further header.
func (s *scanner) scanExtent(rest Extent) (scannedBytes uint32, err error) {
	// Only intact contents prove a header current: a stale one can span newer objects.
	if intactBytes, err := s.visitExtent(rest.PackID, rest.Offset); intactBytes > 0 || err != nil {
		return intactBytes, err
	}
	window := s.window[:min(searchWindowBytes, rest.Length)]
	clear(window) // a failed read still delivers the bytes before the bad sector
	if err := s.ignoreLostBytes(s.readPack(rest.PackID, window, int64(rest.Offset))); err != nil {
		return 0, err
	}
	if index := bytes.Index(window[1:], []byte(headerMagic)); index >= 0 {
		return uint32(1 + index), nil
	}
	if rest.Length <= searchWindowBytes {
		return rest.Length, nil
	}
	return searchWindowBytes - uint32(len(headerMagic)), nil
}

// visitExtent visits the object that ends with the extent at offset, if there is one. It returns
// the length of that extent if the object is intact, and otherwise 0.
func (s *scanner) visitExtent(packID, offset uint32) (intactBytes uint32, err error) {
	header, isValid, err := s.readHeader(packID, offset)
	if !isValid {
		return 0, s.ignoreLostBytes(err)
	}
	s.generation = max(s.generation, header.generation)
	if !header.isLast || !s.heap.isQuarantined(header.extent) {
		return 0, nil
	}
	extents := []Extent{header.extent}
	for link := header; link.previous != (Extent{}); {
		// Stale links can form a cycle.
		if !s.heap.isQuarantined(link.previous) || slices.Contains(extents, link.previous) {
			return 0, nil
		}
		extents = append(extents, link.previous)
		if link, isValid, err = s.readHeader(link.previous.PackID, link.previous.Offset); !isValid {
			return 0, s.ignoreLostBytes(err)
		}
	}
	slices.Reverse(extents)
	if isIntact, err := s.visit(extents); !isIntact || err != nil {
		return 0, err
	}
	for _, extent := range extents {
		s.intactPackIDs[extent.PackID] = true
	}
	return header.extent.Length, nil
}
