package contact

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// inbound reads frames from a connection, so that decryption overlaps their processing.
type inbound struct {
	conn    Conn
	timeout time.Duration
	// frames is closed after err is set.
	frames chan *frameBuffer
	err    error

	byteCount  atomic.Int64
	frameCount atomic.Uint64
	isWaiting  atomic.Bool
}

func (in *inbound) run(ctx context.Context) {
	defer close(in.frames)
	reader := bufio.NewReader(in)
	for {
		frame := acquireFrameBuffer()
		if frame.data, in.err = in.receiveFrame(reader, frame.data); in.err != nil {
			return
		}
		in.frameCount.Add(1)
		select {
		case in.frames <- frame:
		case <-ctx.Done():
			in.err = context.Cause(ctx)
			return
		}
	}
}

// receiveFrame is [readFrame], except that it returns a raw block as a block frame.
func (in *inbound) receiveFrame(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	frame, err := readFrame(reader, buffer)
	if err != nil || len(frame) == 0 || frameType(frame[0]) != frameRawBlock {
		return frame, err
	}
	m, err := decodeMessage(frame)
	if err != nil {
		return nil, err
	}
	if reader.Buffered() > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow a raw block frame in its TLS record", ErrProtocol, reader.Buffered())
	}
	length := 1 + int(m.(rawBlockMessage))
	frame = append(slices.Grow(frame[:0], length), byte(frameBlock))
	for len(frame) < length && err == nil {
		var count int
		count, err = in.readWithTimeout(in.conn.ReadRaw, frame[len(frame):length])
		frame = frame[:len(frame)+count]
	}
	return frame, err
}

// Read implements [io.Reader].
func (in *inbound) Read(buffer []byte) (int, error) { return in.readWithTimeout(in.conn.Read, buffer) }

// readWithTimeout calls read, which fails after the timeout passes in silence.
func (in *inbound) readWithTimeout(read func([]byte) (int, error), buffer []byte) (int, error) {
	if err := in.conn.SetReadDeadline(time.Now().Add(in.timeout)); err != nil {
		return 0, err
	}
	in.isWaiting.Store(true)
	count, err := read(buffer)
	in.isWaiting.Store(false)
	in.byteCount.Add(int64(count))
	return count, err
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
