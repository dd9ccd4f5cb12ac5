package contact

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"courier/internal/custody"
)

const (
	// lengthBytes is the size of the length that precedes a frame.
	lengthBytes = 4
	// MaxFrameBytes limits the size of a frame.
	MaxFrameBytes = custody.MaxRecordBytes + 16
	// pipelineDepth is the number of frames between two goroutines of a contact.
	pipelineDepth = 8
)

// frameBuffer holds encoded frames on their way to or from a connection.
type frameBuffer struct {
	data []byte
	// rawBytes at the end of data are a block that the last frame announces.
	rawBytes int
	// payloadBytes is the total size of the outgoing blocks in data.
	payloadBytes int64
}

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

func acquireFrameBuffer() *frameBuffer { return frameBuffers.Get().(*frameBuffer) }

func (f *frameBuffer) release() {
	*f = frameBuffer{data: f.data[:0]}
	frameBuffers.Put(f)
}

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
