package jpeg

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// TIFF tags and types.
const (
	tagImageWidth      = 256
	tagBitsPerSample   = 258
	tagCompression     = 259
	tagStripOffsets    = 273
	tagStripByteCounts = 279
	tagSubIFDs         = 330
	typeShort          = 3

	compressionNEF = 34713
	maxSubIFDCount = 8
)

// nefTables has Nikon's fixed tables for lossless compression, in the form of DHT, by the bits of a sample.
var nefTables = map[uint32][]byte{
	12: {0, 1, 4, 2, 3, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 5, 4, 6, 3, 7, 2, 8, 1, 9, 0, 10, 11, 12},
	14: {0, 1, 4, 2, 2, 3, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 7, 6, 8, 5, 9, 4, 10, 3, 11, 12, 2, 0, 1, 13, 14},
}

// A strip is the raw image of a NEF file. It is a lossless scan without a header and without stuffed zeros.
type strip struct {
	header     *header
	start, end int64 // in the file
}

// findStrip returns an empty strip unless prefix is the start of a NEF file.
func findStrip(prefix []byte) strip {
	file := tiffFile{data: prefix, order: binary.BigEndian}
	if bytes.HasPrefix(prefix, []byte("II*\x00")) {
		file.order = binary.LittleEndian
	} else if !bytes.HasPrefix(prefix, []byte("MM\x00*")) {
		return strip{}
	}
	subIFDs := file.readDirectory(file.readUint32(4))[tagSubIFDs]
	for index := range min(subIFDs.count, maxSubIFDCount) {
		offset := subIFDs.value
		if subIFDs.count > 1 {
			offset = file.readUint32(offset + 4*index)
		}
		entries := file.readDirectory(offset)
		if entries[tagCompression].value != compressionNEF || entries[tagStripOffsets].count != 1 {
			continue
		}
		if h, err := parseHeader(describeStrip(entries[tagImageWidth].value, nefTables[entries[tagBitsPerSample].value])); err == nil {
			start := int64(entries[tagStripOffsets].value)
			return strip{h, start, start + int64(entries[tagStripByteCounts].value)}
		}
	}
	return strip{}
}

// describeStrip returns the segments of an equivalent scan, whose two components are the even and the odd columns.
func describeStrip(width uint32, table []byte) []byte {
	encodeSegment := func(marker byte, body ...byte) []byte {
		return append([]byte{markerPrefix, marker, 0, byte(len(body) + 2)}, body...)
	}
	return slices.Concat(
		encodeSegment(markerJPG),
		encodeSegment(markerDHT, append([]byte{0}, table...)...),
		encodeSegment(markerSOF3, 16, 0, 0, byte(width>>9), byte(width>>1), 2, 0, 0x11, 0, 1, 0x11, 0),
		encodeSegment(markerSOS, 2, 0, 0, 1, 0, leftPredictor, 0, 0),
	)
}

// A tiffFile reads zeros beyond its data.
type tiffFile struct {
	data  []byte
	order binary.ByteOrder
}

// A tiffEntry has a value if count is 1, and otherwise the offset of the values.
type tiffEntry struct{ count, value uint32 }

func (f tiffFile) readWord(offset uint32) []byte {
	word := make([]byte, 4)
	copy(word, f.data[min(offset, uint32(len(f.data))):])
	return word
}

func (f tiffFile) readUint16(offset uint32) uint32 { return uint32(f.order.Uint16(f.readWord(offset))) }
func (f tiffFile) readUint32(offset uint32) uint32 { return f.order.Uint32(f.readWord(offset)) }

// readDirectory returns the first 256 entries of a directory by their tags.
func (f tiffFile) readDirectory(offset uint32) map[uint32]tiffEntry {
	entries := map[uint32]tiffEntry{}
	for index := range min(f.readUint16(offset), 256) {
		start := offset + 2 + 12*index
		entry := tiffEntry{count: f.readUint32(start + 4), value: f.readUint32(start + 8)}
		if f.readUint16(start+2) == typeShort {
			entry.value = f.readUint16(start + 8)
		}
		entries[f.readUint16(start)] = entry
	}
	return entries
}
