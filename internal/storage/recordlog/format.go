package recordlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
)

const (
	// MaxRecordBytes is the size limit of one record.
	MaxRecordBytes = 16 << 20
	// FrameBytes is the disk space that a record takes in addition to its own length.
	FrameBytes = 12

	magic        = "CRLOG\x00\x00\x01" // the last byte is the version of the framing
	maxNameBytes = 16
	headerBytes  = 32
	// markerLength, as a frame's length, says that every byte before the frame has been synced.
	markerLength = math.MaxUint32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Format identifies the encoding of a log's records. [Open] refuses a log of any other format.
type Format struct {
	Name    string // at most 16 bytes
	Version uint32
}

func (f Format) encodeHeader() ([]byte, error) {
	if len(f.Name) > maxNameBytes {
		return nil, fmt.Errorf("format name %q is longer than %d bytes", f.Name, maxNameBytes)
	}
	header := make([]byte, len(magic)+maxNameBytes, headerBytes)
	copy(header, magic+f.Name)
	header = binary.LittleEndian.AppendUint32(header, f.Version)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli)), nil
}

// checkHeader returns [ErrDamaged] if header fails its checksum, and an error wrapping
// [ErrFormat] if it is intact but describes another format.
func (f Format) checkHeader(header [headerBytes]byte) error {
	if crc32.Checksum(header[:28], castagnoli) != binary.LittleEndian.Uint32(header[28:]) {
		return ErrDamaged
	}
	if string(header[:8]) != magic {
		return fmt.Errorf("%w: magic is %q, expected %q", ErrFormat, header[:8], magic)
	}
	actual := Format{string(bytes.TrimRight(header[8:24], "\x00")), binary.LittleEndian.Uint32(header[24:])}
	if actual != f {
		return fmt.Errorf("%w: %q version %d, expected %q version %d", ErrFormat, actual.Name, actual.Version, f.Name, f.Version)
	}
	return nil
}

// A frame precedes a record, or stands alone as a sync marker.
type frame struct {
	length   uint32
	checksum uint32 // CRC-32C of the record
}

var markerFrame = frame{length: markerLength}

func newRecordFrame(record []byte) frame {
	return frame{length: uint32(len(record)), checksum: crc32.Checksum(record, castagnoli)}
}

// computeFrameChecksum binds a frame to its offset, so that a frame that is quoted inside a record
// is not mistaken for a real one during the search that follows damage.
func computeFrameChecksum(fields []byte, offset int64) uint32 {
	return crc32.Checksum(fields, castagnoli) ^ uint32(offset)
}

func appendFrame(buffer []byte, f frame, offset int64) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, f.length)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.checksum)
	return binary.LittleEndian.AppendUint32(buffer, computeFrameChecksum(buffer[len(buffer)-8:], offset))
}

// maxGrowthBytes limits the doubling of a buffer of records.
const maxGrowthBytes = 4 << 20

func appendRecord(buffer, record []byte, offset int64) ([]byte, error) {
	if len(record) > MaxRecordBytes {
		return buffer, fmt.Errorf("record of %d bytes exceeds the limit of %d bytes", len(record), MaxRecordBytes)
	}
	if sizeBytes := FrameBytes + len(record); cap(buffer)-len(buffer) < sizeBytes { // append would copy a long batch five times.
		buffer = slices.Grow(buffer, max(sizeBytes, min(len(buffer), maxGrowthBytes)))
	}
	return append(appendFrame(buffer, newRecordFrame(record), offset), record...), nil
}

// decodeFrame parses the FrameBytes bytes that were read at offset.
func decodeFrame(encoded []byte, offset int64) (f frame, isValid bool) {
	f = frame{length: binary.LittleEndian.Uint32(encoded), checksum: binary.LittleEndian.Uint32(encoded[4:])}
	return f, (f.length <= MaxRecordBytes || f == markerFrame) &&
		computeFrameChecksum(encoded[:8], offset) == binary.LittleEndian.Uint32(encoded[8:])
}
