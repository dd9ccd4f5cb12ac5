package contact

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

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
