package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
)

const (
	patchUnitBytes = 512
	// The patches of a delta may take half of the basis, within these limits.
	minPatchLimitBytes = 4 << 10
	maxPatchLimitBytes = 4 << 20
)

var errDiverged = fmt.Errorf("%w: it differs too much from its basis", errNoDelta)

// A patchSet receives consecutive bytes of a source, and keeps those that differ from a basis. With limits
// of zero it permits no difference.
type patchSet struct {
	basis  io.ReaderAt
	offset int64
	// headBytes count as different in any case, because the base's copy of them is no longer the basis.
	headBytes int64
	maxCount  int
	maxBytes  int64

	extents []manifest.Extent
	data    []byte // the bytes of extents
}

func newPatchSet(file io.ReaderAt, b *basis, maxCount int) patchSet {
	return patchSet{basis: file, headBytes: b.headBytes, maxCount: maxCount, maxBytes: min(max(b.sizeBytes/2, minPatchLimitBytes), maxPatchLimitBytes)}
}

// Write returns an error that wraps errDiverged if the differences exceed p.maxBytes or the basis is damaged.
func (p *patchSet) Write(source []byte) (int, error) {
	old := buffer.Acquire(len(source))
	defer buffer.Release(old)
	if err := p.readBasis(old, p.offset); err != nil {
		return 0, err
	}
	for start := 0; start < len(source); start += patchUnitBytes {
		end, offset := min(start+patchUnitBytes, len(source)), p.offset+int64(start)
		if offset >= p.headBytes && bytes.Equal(source[start:end], old[start:end]) {
			continue
		}
		if err := p.addPatch(offset, source[start:end]); err != nil {
			return 0, err
		}
	}
	p.offset += int64(len(source))
	return len(source), nil
}

func (p *patchSet) readBasis(data []byte, offset int64) error {
	if readBytes, err := p.basis.ReadAt(data, offset); readBytes < len(data) {
		return fmt.Errorf("%w: %w", errDiverged, err)
	}
	return nil
}

func (p *patchSet) addPatch(offset int64, data []byte) error {
	p.data = append(p.data, data...)
	if int64(len(p.data)) > p.maxBytes {
		return errDiverged
	}
	if last := len(p.extents) - 1; last >= 0 && p.extents[last].End == offset {
		p.extents[last].End += int64(len(data))
		return nil
	}
	p.extents = append(p.extents, manifest.Extent{Start: offset, End: offset + int64(len(data))})
	if len(p.extents) > p.maxCount {
		return p.joinClosestPatches()
	}
	return nil
}

// joinClosestPatches fills the smallest gap from the basis, which equals the source there.
func (p *patchSet) joinClosestPatches() error {
	getGapBytes := func(index int) int64 { return p.extents[index+1].Start - p.extents[index].End }
	closest := 0
	for index := range len(p.extents) - 1 {
		if getGapBytes(index) < getGapBytes(closest) {
			closest = index
		}
	}
	if int64(len(p.data))+getGapBytes(closest) > p.maxBytes {
		return errDiverged
	}
	gap := make([]byte, getGapBytes(closest))
	if err := p.readBasis(gap, p.extents[closest].End); err != nil {
		return err
	}
	dataOffset := 0
	for _, extent := range p.extents[:closest+1] {
		dataOffset += int(extent.End - extent.Start)
	}
	p.data = slices.Insert(p.data, dataOffset, gap...)
	p.extents[closest].End = p.extents[closest+1].End
	p.extents = slices.Delete(p.extents, closest+1, closest+2)
	return nil
}
