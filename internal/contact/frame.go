package contact

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"courier/internal/custody"
)

const (
	// lengthBytes is the size of the length that precedes a frame.
	lengthBytes = 4
	// MaxFrameBytes limits the size of a frame.
	MaxFrameBytes = custody.MaxRecordBytes + 16
)

// readFrame reads one frame into buffer's memory, without its length.
func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], lengthBytes)[:lengthBytes]
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(buffer)
	if length > MaxFrameBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit %d", ErrProtocol, length, MaxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err := io.ReadFull(reader, buffer)
	return buffer, err
}

// appendFrame appends the length and the encoding of m.
func appendFrame(b []byte, m message) []byte {
	start := len(b) + lengthBytes
	b = m.appendTo(append(b, make([]byte, lengthBytes)...))
	binary.BigEndian.PutUint32(b[start-lengthBytes:], uint32(len(b)-start))
	return b
}
