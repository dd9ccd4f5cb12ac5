package pack

import (
	"bytes"
	"math"

	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

const (
	headerMagic = "\xc7PK\x01" // the last byte is the format version
	headerBytes = 33
	// minExtentBytes is the shortest free range that is worth a header.
	minExtentBytes = 2 * headerBytes
)

// Extent is a range of a pack file: a header, then some of an object's bytes.
type Extent struct {
	PackID uint32
	Offset uint32
	Length uint32
}

func (e Extent) getRange() byteRange    { return byteRange{e.Offset, e.Offset + e.Length} }
func (e Extent) getPayloadBytes() int64 { return int64(e.Length) - headerBytes }

// AppendExtent appends the encoding of e.
func AppendExtent(b []byte, e Extent) []byte {
	return wire.AppendUvarint(wire.AppendUint32(wire.AppendUint32(b, e.PackID), e.Offset), e.Length)
}

// ReadExtent reverses [AppendExtent].
func ReadExtent(d *wire.Decoder) Extent {
	return Extent{PackID: d.ReadUint32(), Offset: d.ReadUint32(), Length: uint32(d.ReadBounded(math.MaxUint32))}
}

// An extentHeader links an extent to the one before it. The link points backward because an
// object that was cut and resumed learns its later extents only after it has written the earlier.
type extentHeader struct {
	extent     Extent // as allocated; the next header has the length that was used
	previous   Extent // zero in an object's first extent
	generation uint64
	isLast     bool
}

// encode returns the header. Its checksum covers its location, which includes the random pack ID,
// so a peer cannot plant a valid header inside a block that it sends.
func (h extentHeader) encode() []byte {
	const locationBytes = 8
	b := make([]byte, 0, locationBytes+headerBytes)
	b = append(wire.AppendUint32(wire.AppendUint32(b, h.extent.PackID), h.extent.Offset), headerMagic...)
	for _, field := range []uint32{h.extent.Length, h.previous.PackID, h.previous.Offset, h.previous.Length} {
		b = wire.AppendUint32(b, field)
	}
	b = wire.AppendBool(wire.AppendUint64(b, h.generation), h.isLast)
	return wire.AppendUint32(b, piece.ComputeChecksum(b))[locationBytes:]
}

// decodeHeader parses the headerBytes bytes that were read at offset in a pack.
func decodeHeader(encoded []byte, packID, offset uint32) (header extentHeader, isValid bool) {
	d := wire.NewDecoder(encoded)
	d.ReadFixed(len(headerMagic))
	header = extentHeader{
		extent:     Extent{packID, offset, d.ReadUint32()},
		previous:   Extent{d.ReadUint32(), d.ReadUint32(), d.ReadUint32()},
		generation: d.ReadUint64(),
		isLast:     d.ReadBool(),
	}
	return header, header.extent.Length > headerBytes && bytes.Equal(header.encode(), encoded)
}
