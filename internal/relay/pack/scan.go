package pack

import (
	"bytes"
	"errors"
	"slices"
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
		return extentHeader{}, false, ignoreUnreadable(err)
	}
	header, isValid = decodeHeader(encoded[:], packID, offset)
	return header, isValid, nil
}

func ignoreUnreadable(err error) error {
	if errors.Is(err, ErrUnreadable) {
		return nil
	}
	return err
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
			if err != nil || isValid && header.generation > generation {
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

// Scan syncs and searches every pack, and calls visit for each object whose headers are complete.
// That includes released and partly overwritten objects, so visit checks the contents and reports
// whether they are intact. Scan returns the highest generation that it saw. Call it before Claim.
func (h *Heap) Scan(visit func(extents []Extent) (isIntact bool, err error)) (generation uint64, err error) {
	s := scanner{Reader: h.NewReader(), visit: visit, window: make([]byte, searchWindowBytes)}
	defer s.Close()
	for _, pack := range h.packs {
		// A killed process can leave objects that are readable but not yet durable.
		if err := h.acquireFile(pack); err != nil {
			return 0, err
		}
		packs := []*packFile{pack}
		_, err := h.syncPacks(packs)
		if err := errors.Join(err, h.releaseFiles(packs), s.scanPack(pack)); err != nil {
			return 0, err
		}
	}
	return s.generation, nil
}

type scanner struct {
	*Reader
	visit      func([]Extent) (bool, error)
	window     []byte
	generation uint64
}

func (s *scanner) scanPack(pack *packFile) error {
	for offset := uint32(0); offset+headerBytes < pack.sizeBytes; {
		intactBytes, err := s.visitExtent(pack.id, offset)
		if err != nil {
			return err
		}
		// Only intact contents prove a header current: a stale one can span newer objects.
		if intactBytes > 0 {
			offset += intactBytes
		} else if offset, err = s.findMagic(pack, offset+1); err != nil {
			return err
		}
	}
	return nil
}

// visitExtent visits the object that ends with the extent at offset, if there is one. It returns
// the length of that extent if the object is intact, and otherwise 0.
func (s *scanner) visitExtent(packID, offset uint32) (intactBytes uint32, err error) {
	header, isValid, err := s.readHeader(packID, offset)
	if !isValid {
		return 0, err
	}
	s.generation = max(s.generation, header.generation)
	if !header.isLast || !s.heap.containsExtent(header.extent) {
		return 0, nil
	}
	extents := []Extent{header.extent}
	for link := header; link.previous != (Extent{}); {
		// Stale links can form a cycle.
		if !s.heap.containsExtent(link.previous) || slices.Contains(extents, link.previous) {
			return 0, nil
		}
		extents = append(extents, link.previous)
		if link, isValid, err = s.readHeader(link.previous.PackID, link.previous.Offset); !isValid {
			return 0, err
		}
	}
	slices.Reverse(extents)
	if isIntact, err := s.visit(extents); !isIntact || err != nil {
		return 0, err
	}
	return header.extent.Length, nil
}

// findMagic returns the next offset of headerMagic in pack, or the pack's size.
func (s *scanner) findMagic(pack *packFile, offset uint32) (uint32, error) {
	for offset+headerBytes < pack.sizeBytes {
		window := s.window[:min(searchWindowBytes, pack.sizeBytes-offset)]
		clear(window) // a failed read still delivers the bytes before the bad sector
		if err := ignoreUnreadable(s.readPack(pack.id, window, int64(offset))); err != nil {
			return 0, err
		}
		if index := bytes.Index(window, []byte(headerMagic)); index >= 0 {
			return offset + uint32(index), nil
		}
		offset += uint32(len(window) - len(headerMagic) + 1)
	}
	return pack.sizeBytes, nil
}
