package compression

import (
	"bytes"
	"encoding/binary"
)

const (
	// The data encodings of SEED.
	encodingSteim1 = 10
	encodingSteim2 = 11

	// A chunk is searched for records if one starts within headerSearchBytes of its start or its middle.
	headerSearchBytes = 8 << 10
	maxBlocketteCount = 16
)

// A steimRecord locates the Steim frames of a miniSEED record in a chunk.
type steimRecord struct {
	offset, frameCount int
	// channel numbers the series to which the record belongs.
	channel        int
	isSteim2       bool
	isLittleEndian bool
}

// A recordHeader is what the recoder needs of a miniSEED header. A mistake here costs only compression,
// because headers are kept as they are and the decoder does not read them.
type recordHeader struct {
	channelName             []byte
	dataOffset, recordBytes int
	encoding                byte
	isLittleEndian          bool
}

func hasRecordHeader(content []byte) bool {
	for _, data := range [][]byte{content, content[len(content)/2:]} {
		if offset, _ := findRecordHeader(data[:min(len(data), headerSearchBytes+frameBytes)]); offset >= 0 {
			return true
		} else if len(content) <= headerSearchBytes+frameBytes { // The search has covered the second half.
			break
		}
	}
	return false
}

// findRecordHeader returns the first header in data. The offset is -1 if there is none.
func findRecordHeader(data []byte) (offset int, header recordHeader) {
	for ; offset+frameBytes <= len(data); offset++ {
		const lowBits = 0x0101010101010101
		hasZeroByte := func(word uint64) bool { return (word-lowBits)&^word&(0x80*lowBits) != 0 }
		if offset%8 == 0 && !hasZeroByte(binary.LittleEndian.Uint64(data[offset:])^'M'*lowBits) && !hasZeroByte(binary.LittleEndian.Uint64(data[offset+7:])&^(' '*lowBits)) {
			offset += 7 // The next test would fail at 8 offsets.
			continue
		} else if data[offset] != 'M' && data[offset+7]&^' ' != 0 {
			continue
		}
		isValid := false
		if start := data[offset : offset+8]; string(start[:3]) == "MS\x03" {
			header, isValid = parseVersion3Header(data[offset:])
		} else if start[7]&^' ' == 0 && (start[6] == 'D' || start[6] == 'R' || start[6] == 'Q' || start[6] == 'M') {
			header, isValid = parseVersion2Header(data[offset:])
		}
		if isValid {
			return offset, header
		}
	}
	return -1, header
}

// parseVersion2Header reads the fixed header of SEED 2.4 and its blockette 1000.
func parseVersion2Header(data []byte) (header recordHeader, isValid bool) {
	const fixedBytes = 48
	if len(bytes.TrimLeft(data[:6], "0123456789 \x00")) > 0 {
		return header, false
	}
	for _, order := range []binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
		offset := int(order.Uint16(data[46:]))
		for i := 0; i < maxBlocketteCount && offset >= fixedBytes && offset+8 <= len(data); i++ {
			blockette := data[offset:]
			if order.Uint16(blockette) == 1000 && blockette[6] >= 7 && blockette[6] <= 20 {
				return recordHeader{
					channelName:    data[8:20],
					dataOffset:     max(int(order.Uint16(data[44:])), fixedBytes),
					recordBytes:    1 << blockette[6],
					encoding:       blockette[4],
					isLittleEndian: blockette[5] == 0,
				}, true
			}
			offset = int(order.Uint16(blockette[2:]))
		}
	}
	return header, false
}

// parseVersion3Header reads the fixed header of miniSEED 3, whose Steim frames are always big-endian.
func parseVersion3Header(data []byte) (header recordHeader, isValid bool) {
	const fixedBytes = 40
	nameEnd := fixedBytes + int(data[33])
	if nameEnd > len(data) || data[15] != encodingSteim1 && data[15] != encodingSteim2 {
		return header, false
	}
	header = recordHeader{channelName: data[fixedBytes:nameEnd], encoding: data[15]}
	header.dataOffset = nameEnd + int(binary.LittleEndian.Uint16(data[34:]))
	header.recordBytes = header.dataOffset + int(min(binary.LittleEndian.Uint32(data[36:]), ChunkBytes))
	return header, true
}

// findSteimRecords appends the Steim records of content, which may start and end anywhere in a file.
func findSteimRecords(records []steimRecord, content []byte) []steimRecord {
	channels := map[string]int{}
	for offset := 0; ; {
		skippedBytes, header := findRecordHeader(content[offset:])
		if skippedBytes < 0 {
			return records
		}
		record := steimRecord{
			offset:         offset + skippedBytes + header.dataOffset,
			isSteim2:       header.encoding == encodingSteim2,
			isLittleEndian: header.isLittleEndian,
		}
		offset = min(offset+skippedBytes+header.recordBytes, len(content))
		if header.encoding != encodingSteim1 && header.encoding != encodingSteim2 || record.offset >= offset {
			continue
		}
		if record.frameCount = record.countValidFrames(content[record.offset:offset]); record.frameCount == 0 {
			continue
		}
		if _, isKnown := channels[string(header.channelName)]; !isKnown {
			channels[string(header.channelName)] = len(channels)
		}
		record.channel = channels[string(header.channelName)]
		records = append(records, record)
	}
}

func countFrameBytes(records []steimRecord) (sizeBytes int) {
	for _, record := range records {
		sizeBytes += record.frameCount * frameBytes
	}
	return sizeBytes
}
