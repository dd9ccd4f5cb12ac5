package contact

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// inbound reads messages from a connection into one buffer.
type inbound struct {
	conn    Conn
	timeout time.Duration
	buffer  []byte

	byteCount, heartbeatBytes atomic.Int64
	// eventCount counts what the reader has passed to the event loop.
	eventCount atomic.Uint64
	isWaiting  atomic.Bool
}

// readTimeoutSetter is a [Conn] that can apply a timeout to each read below its encryption.
type readTimeoutSetter interface{ SetReadTimeout(time.Duration) }

// repairPacketCounter is a [Conn] that counts the packets that arrived out of order or twice while a read waited.
type repairPacketCounter interface{ CountRepairPackets() int64 }

// getReadTimeout allows for a peer with a longer timeout, and therefore a longer heartbeat interval.
func (in *inbound) getReadTimeout() time.Duration { return max(in.timeout, 2*maxHeartbeatInterval) }

// countRepairPackets returns 0 if the connection does not count them.
func (in *inbound) countRepairPackets() int64 {
	if conn, ok := in.conn.(repairPacketCounter); ok {
		return conn.CountRepairPackets()
	}
	return 0
}

// run calls handleMessage, which must not retain a message's bytes, until ctx ends or an error occurs.
func (in *inbound) run(ctx context.Context, handleMessage func(message) error) error {
	if conn, ok := in.conn.(readTimeoutSetter); ok {
		conn.SetReadTimeout(in.getReadTimeout())
	}
	for reader := bufio.NewReader(in); ctx.Err() == nil; {
		m, err := in.receiveMessage(reader)
		if err != nil {
			return err
		}
		if _, isHeartbeat := m.(heartbeatMessage); isHeartbeat {
			in.heartbeatBytes.Add(lengthBytes + 1)
		}
		if err := handleMessage(m); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// receiveMessage reads and decodes the next frame. It returns a raw block as a [blockMessage].
func (in *inbound) receiveMessage(reader *bufio.Reader) (m message, err error) {
	if in.buffer, err = readFrame(reader, in.buffer); err != nil {
		return nil, err
	}
	m, err = decodeMessage(in.buffer)
	rawBytes, isRaw := m.(rawBlockMessage)
	if !isRaw {
		return m, err
	}
	if reader.Buffered() > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow a raw block frame in its TLS record", ErrProtocol, reader.Buffered())
	}
	in.buffer = slices.Grow(in.buffer[:0], int(rawBytes))[:rawBytes]
	var count int
	for rest := in.buffer; len(rest) > 0 && err == nil; rest = rest[count:] {
		count, err = in.readWithTimeout(in.conn.ReadRaw, rest)
	}
	return blockMessage(in.buffer), err
}

// countUsefulBytes returns the bytes that have arrived, without heartbeats.
func (in *inbound) countUsefulBytes() int64 { return in.byteCount.Load() - in.heartbeatBytes.Load() }

// Read implements [io.Reader].
func (in *inbound) Read(buffer []byte) (int, error) { return in.readWithTimeout(in.conn.Read, buffer) }

// readWithTimeout calls read, which fails after the timeout passes in silence.
func (in *inbound) readWithTimeout(read func([]byte) (int, error), buffer []byte) (int, error) {
	if err := in.conn.SetReadDeadline(time.Now().Add(in.getReadTimeout())); err != nil {
		return 0, err
	}
	in.isWaiting.Store(true)
	count, err := read(buffer)
	in.isWaiting.Store(false)
	in.byteCount.Add(int64(count))
	return count, err
}
