package store

import (
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/relay/pack"
	"courier/internal/storage/recordlog"
)

var indexFormat = recordlog.Format{Name: "relay-index", Version: 2}

// The first byte of an index record. A record replaces the earlier one with the same key, and a
// prefix without extents is a removal.
const (
	recordFile = iota + 1
	recordFileRemoval
	recordPrefix
	recordGeneration
	recordRebuildPosition
)

// A pieceExtent is one extent of the piece with the given index.
type pieceExtent struct {
	pack.Extent
	index uint8
}

// A fileEntry locates the complete pieces of a file. The extents of each piece are in order.
type fileEntry struct {
	header  manifest.Header
	extents []pieceExtent
}

func (e *fileEntry) getIndexes() (indexes piece.IndexSet) {
	for _, extent := range e.extents {
		indexes.Add(extent.index)
	}
	return indexes
}

// appendExtents appends the extents of the pieces with the given indexes to extents.
func (e *fileEntry) appendExtents(extents []pack.Extent, indexes piece.IndexSet) []pack.Extent {
	for _, extent := range e.extents {
		if indexes.Contains(extent.index) {
			extents = append(extents, extent.Extent)
		}
	}
	return extents
}

func (e *fileEntry) encode() []byte {
	record := manifest.AppendHeader([]byte{recordFile}, e.header)
	return wire.AppendList(record, e.extents, func(b []byte, extent pieceExtent) []byte {
		return append(pack.AppendExtent(b, extent.Extent), extent.index)
	})
}

// decode replaces e with a recordFile record, and reuses the memory of its extents.
func (e *fileEntry) decode(record []byte) error {
	d := wire.NewDecoder(record)
	d.ReadUint8()
	e.header, e.extents = manifest.ReadHeader(d), e.extents[:0]
	for range d.ReadCount() {
		e.extents = append(e.extents, pieceExtent{Extent: pack.ReadExtent(d), index: d.ReadUint8()})
	}
	return d.Finish()
}

// A prefixEntry locates the blocks of a cut piece.
type prefixEntry struct {
	piece.Prefix
	digest     piece.Digest // of those blocks, so that resuming does not read them
	generation uint64       // of the index when the piece was cut
	extents    []pack.Extent

	isOpen bool // a writer is extending it; not stored
}

func (e *prefixEntry) encode() []byte {
	record := append(manifest.AppendFileID([]byte{recordPrefix}, e.File), e.Index)
	record = append(wire.AppendUvarint(record, e.StripeCount), e.digest[:]...)
	return wire.AppendList(wire.AppendUvarint(record, e.generation), e.extents, pack.AppendExtent)
}

func readPrefixEntry(d *wire.Decoder) *prefixEntry {
	return &prefixEntry{
		Prefix:     piece.Prefix{ID: piece.ID{File: manifest.ReadFileID(d), Index: d.ReadUint8()}, StripeCount: d.ReadInt()},
		digest:     piece.Digest(d.ReadFixed(len(piece.Digest{}))),
		generation: d.ReadUvarint(),
		extents:    wire.ReadList(d, pack.ReadExtent),
	}
}

func encodeGeneration(generation uint64) []byte {
	return wire.AppendUvarint([]byte{recordGeneration}, generation)
}

// encodeRebuildPosition returns the record of where a rebuild continues. A nil position ends the rebuild.
func encodeRebuildPosition(position *pack.Position) []byte {
	record := wire.AppendBool([]byte{recordRebuildPosition}, position != nil)
	if position == nil {
		return record
	}
	return wire.AppendUint32(wire.AppendUint32(record, position.PackID), position.Offset)
}

func readRebuildPosition(d *wire.Decoder) *pack.Position {
	if !d.ReadBool() {
		return nil
	}
	return &pack.Position{PackID: d.ReadUint32(), Offset: d.ReadUint32()}
}
