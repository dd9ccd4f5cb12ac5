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

	"courier/internal/storage/concurrency"
)

const (
	// maxHeartbeatInterval is the same in every release.
	maxHeartbeatInterval = time.Second
	// writeBytes is the size of a write.
	writeBytes = 64 << 10
	// writeStallFactor is the multiple of the timeout within which a write must progress. On a slow
	// link the kernel accepts bytes only in long intervals, and the reader notices a dead link anyway.
	writeStallFactor = 60
	// maxQueuedMessages bounds the memory that a peer can occupy by not reading.
	maxQueuedMessages = 4 * maxOpenOffers
	// maxBackgroundMessages is the queue length from which no more hints of third nodes are added.
	maxBackgroundMessages = 128
)

// outbound writes frames to a connection. Its own goroutine writes the queued messages, and takes
// turns with the [stream] that writes payload. Control messages go ahead of background gossip.
// Queueing a message never blocks, so that two peers that both write always keep reading.
type outbound struct {
	conn    Conn
	timeout time.Duration
	queued  concurrency.Signal

	// writeTurn guards conn and writeErr. Unlike a mutex, it serves its waiters in order.
	writeTurn concurrency.Semaphore
	writeErr  error

	mutex      sync.Mutex
	control    []message
	background []message

	byteCount atomic.Int64
}

func newOutbound(conn Conn, timeout time.Duration) *outbound {
	return &outbound{conn: conn, timeout: timeout, queued: concurrency.NewSignal(), writeTurn: concurrency.NewSemaphore(1)}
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

// run writes the queued messages until ctx ends or any write fails.
func (out *outbound) run(ctx context.Context) error {
	heartbeatInterval := min(out.timeout/4, maxHeartbeatInterval)
	for heartbeat := time.NewTimer(heartbeatInterval); ; heartbeat.Reset(heartbeatInterval) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-out.queued:
		case <-heartbeat.C:
			out.queueControl(heartbeatMessage{})
		}
		var frames []byte
		for _, m := range out.takeMessages() {
			frames = appendFrame(frames, m)
		}
		if err := out.writeInTurn(frames, nil); err != nil {
			return err
		}
	}
}

// writeInTurn writes frames, and then the rawBlock that the last of them announces, if any. It is safe
// for concurrent use. The first error is permanent, because it may have cut a frame.
func (out *outbound) writeInTurn(frames, rawBlock []byte) error {
	out.writeTurn.Acquire()
	defer out.writeTurn.Release()
	if out.writeErr == nil {
		if out.writeErr = out.writeFrames(frames, rawBlock); out.writeErr != nil {
			out.queued.Notify()
		}
	}
	return out.writeErr
}

func (out *outbound) writeFrames(frames, rawBlock []byte) error {
	for chunk := range slices.Chunk(frames, writeBytes) {
		if _, err := out.writeWithTimeout(out.conn.Write, chunk); err != nil {
			return err
		}
	}
	// Unlike a TLS write, a raw one can continue after a timeout, so it needs no chunks.
	for len(rawBlock) > 0 {
		count, err := out.writeWithTimeout(out.conn.WriteRaw, rawBlock)
		if err != nil && (count == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		rawBlock = rawBlock[count:]
	}
	return nil
}

func (out *outbound) writeWithTimeout(write func([]byte) (int, error), data []byte) (int, error) {
	if err := out.conn.SetWriteDeadline(time.Now().Add(writeStallFactor * out.timeout)); err != nil {
		return 0, err
	}
	count, err := write(data)
	out.byteCount.Add(int64(count))
	return count, err
}
