package link

import (
	"math"
	"sync"
	"time"
)

const (
	// replyShareDivisor sets the part of each budget that only the lighter direction may spend.
	// Without it a fast sender would spend the budget before a slow host produced any confirmation.
	replyShareDivisor = 32
	// frameDuration bounds how long one transmission occupies a real-time medium.
	frameDuration = 2 * time.Millisecond
	// timerSlack is how much lateness of its own timers a real-time medium makes up for.
	timerSlack = 10 * time.Millisecond
)

// medium is the half-duplex capacity that both directions of a link share.
type medium struct {
	spec     Spec
	silenced chan struct{}
	silence  func()

	mutex          sync.Mutex
	granted        chan struct{} // closed and replaced by each grant
	remainingBytes int64
	replyBytes     int64    // the last part of remainingBytes, kept for the lighter direction
	sliceBytes     [2]int64 // sent since the last grant
	sentBytes      [2]int64
	blocked        [2]bool
	busyUntil      time.Time
}

func newMedium(spec Spec) *medium {
	m := &medium{spec: spec, silenced: make(chan struct{}), granted: make(chan struct{}), busyUntil: time.Now()}
	m.silence = sync.OnceFunc(func() { close(m.silenced) })
	return m
}

// Silence implements [Link].
func (m *medium) Silence() { m.silence() }

func (m *medium) isSilenced() bool {
	select {
	case <-m.silenced:
		return true
	default:
		return false
	}
}

// Grant implements [Link].
func (m *medium) Grant(budgetBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.blocked[0] && !m.blocked[1] {
		m.remainingBytes = 0
	}
	m.remainingBytes += budgetBytes
	m.replyBytes = budgetBytes / replyShareDivisor
	m.sliceBytes, m.blocked = [2]int64{}, [2]bool{}
	close(m.granted)
	m.granted = make(chan struct{})
}

func (m *medium) getState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return State{SentBytes: m.sentBytes, Blocked: m.blocked}
}

// spendBudget waits until sender may transmit and returns how many of sizeBytes it may.
// It returns 0 once the medium is silenced.
func (m *medium) spendBudget(sender, sizeBytes int) int {
	for !m.isSilenced() {
		allowedBytes, granted := m.trySpendBudget(sender, sizeBytes)
		if allowedBytes > 0 {
			return allowedBytes
		}
		select {
		case <-granted:
		case <-m.silenced:
		}
	}
	return 0
}

func (m *medium) trySpendBudget(sender, sizeBytes int) (int, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	availableBytes := m.remainingBytes
	if m.sliceBytes[sender] >= m.sliceBytes[1-sender] {
		availableBytes = max(0, availableBytes-m.replyBytes)
	}
	allowedBytes := min(availableBytes, int64(sizeBytes))
	m.blocked[sender] = allowedBytes == 0
	m.remainingBytes -= allowedBytes
	m.sliceBytes[sender] += allowedBytes
	m.sentBytes[sender] += allowedBytes
	return int(allowedBytes), m.granted
}

func (m *medium) getFrameBytes() int {
	return int(min(1+m.spec.BytesPerSecond*frameDuration.Seconds(), math.MaxInt32))
}

// reserveAirtime books a real-time medium for a frame of at most sizeBytes, and returns the frame's
// size and the end of its transmission.
func (m *medium) reserveAirtime(sender, sizeBytes int) (int, time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	frameBytes := min(sizeBytes, m.getFrameBytes())
	if earliest := time.Now().Add(-timerSlack); m.busyUntil.Before(earliest) {
		m.busyUntil = earliest
	}
	m.busyUntil = m.busyUntil.Add(time.Duration(float64(frameBytes) / m.spec.BytesPerSecond * float64(time.Second)))
	m.sentBytes[sender] += int64(frameBytes)
	return frameBytes, m.busyUntil
}

// sleepUntil returns true at deadline, or false as soon as the medium is silenced.
func (m *medium) sleepUntil(deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-m.silenced:
		}
	}
	return !m.isSilenced()
}
