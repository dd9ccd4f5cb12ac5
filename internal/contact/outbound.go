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
	// writeBytes is the size of a write.
	writeBytes = 64 << 10
	// writeStallFactor is the multiple of the timeout within which a write must progress. On a slow
	// link the kernel accepts bytes only in long intervals, and the reader notices a dead link anyway.
	writeStallFactor = 60
	// maxQueuedMessages bounds the memory that a peer can occupy by not reading.
	maxQueuedMessages = 4 * maxOpenOffers
	// maxBackgroundMessages is the queue length from which no more hints of third nodes are added.
	maxBackgroundMessages = 128
	// maxOpeningDelay is how long control messages wait for the hints that open a contact.
	maxOpeningDelay = time.Second
)

// outbound writes frames to a connection. Its own goroutine writes the queued messages, and takes
// turns with the [stream] that writes payload. Control messages go ahead of background gossip, and
// unlike that they do not wait for the window.
// Queueing a message never blocks, so that two peers that both write always keep reading.
type outbound struct {
	conn    Conn
	timeout time.Duration
	window  *flightWindow
	queued  concurrency.Signal

	// writeTurn guards conn and writeErr. Unlike a mutex, it serves its waiters in order.
	writeTurn concurrency.Semaphore
	writeErr  error

	mutex sync.Mutex
	// prompt messages precede the control messages, which wait for the first openingCount background messages.
	prompt, control []message
	background      []recordBatch
	backgroundBytes int64
	openingCount    int
	// heartbeatInterval is the one that the peer has been told, or is about to be told.
	heartbeatInterval time.Duration

	byteCount atomic.Int64
}

func newOutbound(conn Conn, timeout time.Duration) *outbound {
	return &outbound{
		conn: conn, timeout: timeout, queued: concurrency.NewSignal(), writeTurn: concurrency.NewSemaphore(1),
		heartbeatInterval: min(timeout/4, defaultHeartbeatInterval),
	}
}

// updateQueues calls update with the mutex held, and wakes the writer.
func (out *outbound) updateQueues(update func()) {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	update()
	out.queued.Notify()
}

func (out *outbound) queuePrompt(m message) {
	out.updateQueues(func() { out.prompt = append(out.prompt, m) })
}

func (out *outbound) queueControl(messages ...message) {
	if len(messages) > 0 {
		out.updateQueues(func() { out.control = append(out.control, messages...) })
	}
}

// promoteControl makes the queued control messages precede all later messages.
func (out *outbound) promoteControl() {
	out.updateQueues(func() { out.prompt, out.control = append(out.prompt, out.control...), nil })
}

func (out *outbound) queueBackground(messages ...recordBatch) {
	if len(messages) > 0 {
		out.updateQueues(func() { out.appendBackground(messages) })
	}
}

// queueOpening is queueBackground for messages that also precede later control messages, if the link
// carries them within maxOpeningDelay.
func (out *outbound) queueOpening(messages ...recordBatch) {
	if len(messages) == 0 {
		return
	}
	out.promoteControl()
	out.updateQueues(func() {
		out.appendBackground(messages)
		out.openingCount = len(out.background)
	})
	time.AfterFunc(maxOpeningDelay, func() { out.updateQueues(func() { out.openingCount = 0 }) })
}

// announceTimeout tells the peer of a new heartbeat interval, before the first pause of that length.
func (out *outbound) announceTimeout(m timeoutMessage) {
	out.updateQueues(func() { out.prompt, out.heartbeatInterval = append(out.prompt, m), computeHeartbeatInterval(m.applied) })
}

func (out *outbound) checkBacklog() error {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	if count := len(out.prompt) + len(out.control) + len(out.background); count > maxQueuedMessages {
		return fmt.Errorf("%w: %d messages are unread", ErrStalled, count)
	}
	return nil
}

// countBackgroundBytes returns the size of the queued background records.
func (out *outbound) countBackgroundBytes() int64 {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	return out.backgroundBytes
}

// appendBackground requires mutex.
func (out *outbound) appendBackground(messages []recordBatch) {
	for _, m := range messages {
		out.background, out.backgroundBytes = append(out.background, m), out.backgroundBytes+m.countBytes()
	}
}

func (out *outbound) isBackgroundFull() bool {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	return len(out.background) >= maxBackgroundMessages
}

// takeMessages dequeues the prompt and control messages that are due, and one fragment of the background
// if the window is open or mayExceedWindow is set.
func (out *outbound) takeMessages(mayExceedWindow bool) (messages []message, heartbeatInterval time.Duration) {
	out.mutex.Lock()
	defer out.mutex.Unlock()
	messages, out.prompt = out.prompt, nil
	if out.openingCount == 0 {
		messages, out.control = append(messages, out.control...), nil
	}
	if len(out.background) > 0 && (mayExceedWindow || out.window == nil || out.window.isOpen(out.window.gossipMayProceed)) {
		taken, rest := out.background[0].split(out.window.getFragmentBytes())
		out.backgroundBytes -= taken.countBytes()
		if messages, out.background[0] = append(messages, taken), rest; len(rest.records) == 0 {
			out.background, out.openingCount = slices.Delete(out.background, 0, 1), max(out.openingCount-1, 0)
		}
		out.queued.Notify()
	}
	return messages, out.heartbeatInterval
}

// run writes the queued messages until ctx ends or any write fails.
func (out *outbound) run(ctx context.Context) error {
	var windowOpened concurrency.Signal
	if out.window != nil {
		windowOpened = out.window.gossipMayProceed
	}
	heartbeat := time.NewTimer(defaultHeartbeatInterval)
	for {
		// A pong gives both the payload and the gossip a turn, whichever writes first.
		hasTurn := false
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-out.queued:
		case <-windowOpened:
			hasTurn = true
		case <-heartbeat.C:
			out.queuePrompt(heartbeatMessage{})
		}
		messages, heartbeatInterval := out.takeMessages(hasTurn)
		if err := out.writeMessages(messages); err != nil {
			return err
		}
		if len(messages) > 0 {
			heartbeat.Reset(heartbeatInterval)
		}
	}
}

func (out *outbound) writeMessages(messages []message) error {
	var w write
	for _, m := range messages {
		if _, isPing := m.(pingMessage); isPing {
			w.forcesPing = true
			continue
		}
		start := len(w.frames)
		if w.frames = appendFrame(w.frames, m); isLinkMessage(m) {
			w.uncountedBytes += len(w.frames) - start
		}
	}
	return out.writeInTurn(w)
}

// write is one turn on the connection.
type write struct {
	// The last of frames announces raw, if that is not empty.
	frames, raw []byte
	// uncountedBytes of frames are link messages, which would otherwise cause pings on an idle link.
	uncountedBytes int
	forcesPing     bool
}

// writeInTurn writes w, and a ping if one is due. It is safe for concurrent use. The first error is
// permanent, because it may have cut a frame.
func (out *outbound) writeInTurn(w write) error {
	out.writeTurn.Acquire()
	defer out.writeTurn.Release()
	if out.writeErr != nil {
		return out.writeErr
	}
	var trailer []byte
	if out.window.noteWrite(time.Now(), len(w.frames)+len(w.raw)-w.uncountedBytes, w.forcesPing) {
		if len(w.raw) > 0 {
			trailer = appendFrame(nil, pingMessage{})
		} else {
			w.frames = appendFrame(w.frames, pingMessage{})
		}
	}
	if out.writeErr = out.writeFrames(w.frames, w.raw); out.writeErr == nil {
		out.writeErr = out.writeFrames(trailer, nil)
	}
	if out.writeErr != nil {
		out.queued.Notify()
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
