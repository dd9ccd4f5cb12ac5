package contact

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/concurrency"
)

const (
	// writeBytes must leave within the timeout, which makes a stalled peer an error.
	writeBytes = 64 << 10
	// maxQueuedMessages bounds the memory that a peer can occupy by not reading.
	maxQueuedMessages = 4 * maxOpenOffers
	// maxBackgroundMessages is the queue length from which no more hints of third nodes are added.
	maxBackgroundMessages = 128
)

// outbound writes frames to a connection. Control messages go first; background gossip and payload
// alternate in the remaining time. Queueing a message never blocks, so that two peers that both
// write always keep reading.
type outbound struct {
	conn    Conn
	timeout time.Duration
	queued  concurrency.Signal
	// streams has the payload frames of one request after another.
	streams   chan chan *frameBuffer
	onPayload func(byteCount int64)

	mutex      sync.Mutex
	control    []message
	background []message

	byteCount atomic.Int64
}

func (out *outbound) queueControl(messages ...message) { out.queueMessages(&out.control, messages) }

func (out *outbound) queueBackground(messages ...message) {
	out.queueMessages(&out.background, messages)
}

func (out *outbound) queueMessages(queue *[]message, messages []message) {
	if len(messages) == 0 {
		return
	}
	out.mutex.Lock()
	defer out.mutex.Unlock()
	*queue = append(*queue, messages...)
	out.queued.Notify()
}

func (out *outbound) checkBacklog() error {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	if count := len(out.control) + len(out.background); count > maxQueuedMessages {
		return fmt.Errorf("%w: %d messages are unread", ErrStalled, count)
	}
	return nil
}

func (out *outbound) isBackgroundFull() bool {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	return len(out.background) >= maxBackgroundMessages
}

// takeMessages dequeues all control messages and one background message.
func (out *outbound) takeMessages() []message {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	messages := out.control
	out.control = nil
	if len(out.background) > 0 {
		messages = append(messages, out.background[0])
		out.background = slices.Delete(out.background, 0, 1)
		out.queued.Notify()
	}
	return messages
}

func (out *outbound) run(ctx context.Context) error {
	heartbeatInterval := min(out.timeout/4, time.Second)
	heartbeat := time.NewTimer(heartbeatInterval)
	var stream chan *frameBuffer // nil between two requests
	for ctx.Err() == nil {
		var payload *frameBuffer
		nextStreams := out.streams
		if stream != nil {
			nextStreams = nil
		}
		select {
		case <-ctx.Done():
			continue
		case stream = <-nextStreams:
			continue
		case payload = <-stream:
			if payload == nil {
				stream = nil
				continue
			}
			out.onPayload(payload.payloadBytes)
		case <-out.queued:
		case <-heartbeat.C:
			out.queueControl(heartbeatMessage{})
		}
		frames := acquireFrameBuffer()
		for _, m := range out.takeMessages() {
			frames.data = appendFrame(frames.data, m)
		}
		if err := out.writeFrames(frames); err != nil {
			return err
		}
		if payload != nil {
			if err := out.writeFrames(payload); err != nil {
				return err
			}
		}
		heartbeat.Reset(heartbeatInterval)
	}
	return context.Cause(ctx)
}

func (out *outbound) writeFrames(frames *frameBuffer) error {
	defer frames.release()
	rawOffset := len(frames.data) - frames.rawBytes
	for chunk := range slices.Chunk(frames.data[:rawOffset], writeBytes) {
		if _, err := out.writeWithTimeout(out.conn.Write, chunk); err != nil {
			return err
		}
	}
	// Unlike a TLS write, a raw one can continue after a timeout, so it needs no chunks.
	for block := frames.data[rawOffset:]; len(block) > 0; {
		count, err := out.writeWithTimeout(out.conn.WriteRaw, block)
		if err != nil && (count < writeBytes || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		block = block[count:]
	}
	return nil
}

func (out *outbound) writeWithTimeout(write func([]byte) (int, error), data []byte) (int, error) {
	if err := out.conn.SetWriteDeadline(time.Now().Add(out.timeout)); err != nil {
		return 0, err
	}
	count, err := write(data)
	out.byteCount.Add(int64(count))
	return count, err
}
