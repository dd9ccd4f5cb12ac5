package contact

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"courier/internal/storage/buffer"
)

// inbound reads messages from a connection.
type inbound struct {
	conn    Conn
	timeout time.Duration
	buffer  []byte
	// raw has the bytes of the current message that came outside TLS. It is nil or from package buffer.
	raw []byte
	// keepsCutBlocks passes on what has arrived of a raw block when the connection fails.
	keepsCutBlocks bool
	// agreedTimeout is the [time.Duration] that both nodes apply, or 0 in protocol version 2.
	agreedTimeout atomic.Int64

	byteCount, linkMessageBytes atomic.Int64
	// eventCount counts what the reader has passed to the event loop.
	eventCount atomic.Uint64
	isWaiting  atomic.Bool
}

// readTimeoutSetter is a [Conn] that can apply a timeout to each read below its encryption.
type readTimeoutSetter interface{ SetReadTimeout(time.Duration) }

// repairPacketCounter is a [Conn] that counts the packets that arrived out of order or twice while a read waited.
type repairPacketCounter interface{ CountRepairPackets() int64 }

// getReadTimeout allows for a peer with a longer timeout, and therefore a longer heartbeat interval.
func (in *inbound) getReadTimeout() time.Duration {
	return max(in.timeout, time.Duration(in.agreedTimeout.Load()), 2*defaultHeartbeatInterval)
}

// setAgreedTimeout must not be called during a read.
func (in *inbound) setAgreedTimeout(timeout time.Duration) {
	in.agreedTimeout.Store(int64(timeout))
	if conn, ok := in.conn.(readTimeoutSetter); ok {
		conn.SetReadTimeout(in.getReadTimeout())
	}
}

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
	defer in.releaseRaw()
	for reader := bufio.NewReader(in); ctx.Err() == nil; {
		m, err := in.receiveMessage(reader)
		if m == nil {
			return err
		}
		if isLinkMessage(m) {
			in.linkMessageBytes.Add(int64(lengthBytes + len(in.buffer)))
		}
		if err := cmp.Or(handleMessage(m), err); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// receiveMessage reads and decodes the next frame. It returns raw bytes as a [blockMessage] or a
// [fragmentMessage]. With an error, the message is nil or the fragment that has arrived before it.
func (in *inbound) receiveMessage(reader *bufio.Reader) (m message, err error) {
	in.releaseRaw()
	if in.buffer, err = readFrame(reader, in.buffer); err != nil {
		return nil, err
	}
	m, err = decodeMessage(in.buffer)
	raw, isFragment := m.(rawFragmentMessage)
	if length, isBlock := m.(rawBlockMessage); isBlock {
		raw.length = int(length)
	} else if !isFragment {
		return m, err
	}
	if reader.Buffered() > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow a raw block frame in its TLS record", ErrProtocol, reader.Buffered())
	}
	in.raw = buffer.Acquire(raw.length)
	totalCount := 0
	for totalCount < raw.length && err == nil {
		var count int
		count, err = in.readWithTimeout(in.conn.ReadRaw, in.raw[totalCount:])
		totalCount += count
	}
	switch {
	case err == nil && !isFragment:
		return blockMessage(in.raw), nil
	case err == nil || in.keepsCutBlocks && totalCount > 0:
		return fragmentMessage{raw.offset, in.raw[:totalCount]}, err
	}
	return nil, err
}

func (in *inbound) releaseRaw() {
	buffer.Release(in.raw)
	in.raw = nil
}

// retainBytes returns data in memory from package buffer, which the caller releases. It copies unless data is the current raw block.
func (in *inbound) retainBytes(data []byte) []byte {
	if len(in.raw) == 0 || len(data) != len(in.raw) || &data[0] != &in.raw[0] {
		return append(buffer.Acquire(len(data))[:0], data...)
	}
	in.raw = nil
	return data
}

// countUsefulBytes returns the bytes that have arrived, without those of link messages.
func (in *inbound) countUsefulBytes() int64 {
	return in.byteCount.Load() - in.linkMessageBytes.Load()
}

// Read implements [io.Reader].
func (in *inbound) Read(data []byte) (int, error) { return in.readWithTimeout(in.conn.Read, data) }

// readWithTimeout calls read, which fails after the timeout passes in silence.
func (in *inbound) readWithTimeout(read func([]byte) (int, error), data []byte) (int, error) {
	if err := in.conn.SetReadDeadline(time.Now().Add(in.getReadTimeout())); err != nil {
		return 0, err
	}
	in.isWaiting.Store(true)
	count, err := read(data)
	in.isWaiting.Store(false)
	in.byteCount.Add(int64(count))
	return count, err
}
