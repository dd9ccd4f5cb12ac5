package contact

import "time"

// BBR leaves its startup, in which it sends at almost three times the link's rate, only after three rounds
// in which data was waiting in the socket. On a long link the flight window never leaves any there, so BBR would
// overflow a short queue for the whole contact. Once the window is full, the socket is therefore held just below the
// link's rate for a few rounds. See journal/slow-links.md.
const (
	// minHeldRoundTrip is the round trip below which the window is so large that BBR needs no help.
	minHeldRoundTrip  = queueDelay / 4
	targetsBeforeHold = 2
	targetsPerHold    = 4
	heldRatePercent   = 90
)

// maxBBRRoundTrip is where BBR becomes worse than CUBIC: it stops for a round trip every 10 s to measure the link.
const maxBBRRoundTrip = 1200 * time.Millisecond

// tunableConn is a [Conn] that can change how its socket sends.
type tunableConn interface {
	// LimitRate removes the limit if bytesPerSecond is 0.
	LimitRate(bytesPerSecond int64)
	// SelectCubic selects BBR again if isCubic is false.
	SelectCubic(isCubic bool)
}

// socketTuner applies that hold once, or selects CUBIC instead. The reading goroutine owns it.
type socketTuner struct {
	// The window has been full, and has not grown by a quarter beyond plateauBytes, since plateauStart. A hold
	// before that would leave BBR with too low a rate.
	plateauBytes int64
	plateauStart time.Time
	// end is zero before the hold.
	end             time.Time
	isOver, isCubic bool
}

// windowState is a copy of some fields of a [flightWindow].
type windowState struct {
	sizeBytes                  int64
	baseRoundTrip, targetDelay time.Duration
	fullSince                  time.Time
}

func (w *flightWindow) getState() windowState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return windowState{w.sizeBytes, w.baseRoundTrip, w.getTargetDelay(), w.fullSince}
}

// update follows a pong.
func (t *socketTuner) update(now time.Time, window windowState, conn tunableConn) {
	switch {
	case t.isCubic && window.baseRoundTrip < maxBBRRoundTrip/2: // CUBIC would waste a fast link that loses packets.
		conn.SelectCubic(false)
		*t = socketTuner{}
	case t.isOver:
	case !t.end.IsZero():
		if t.isOver = now.After(t.end); t.isOver {
			conn.LimitRate(0)
		}
	case window.baseRoundTrip > maxBBRRoundTrip:
		conn.SelectCubic(true)
		t.isOver, t.isCubic = true, true
	case window.sizeBytes > t.plateauBytes*5/4 || window.fullSince.After(t.plateauStart) || window.baseRoundTrip < minHeldRoundTrip:
		t.plateauBytes, t.plateauStart = window.sizeBytes, now
	case now.Sub(t.plateauStart) >= targetsBeforeHold*window.targetDelay:
		t.end = now.Add(targetsPerHold * window.targetDelay)
		conn.LimitRate(int64(float64(max(window.sizeBytes, t.plateauBytes)) / window.targetDelay.Seconds() * heldRatePercent / 100))
	}
}

// backoffConn is a [Conn] that can bound the time between retransmissions.
type backoffConn interface {
	LimitRetransmissionTimeout(maxInterval, timeout time.Duration)
}

// A backoffLimit makes a link that keeps its connection through an outage resume soon after it. TCP doubles its wait at each
// attempt, so the link would otherwise idle for about as long again. The reading goroutine owns it.
type backoffLimit struct{ maxInterval, timeout time.Duration }

// update follows a pong. A fast link is dialed again instead, and its rate may fall too far for any limit.
func (b *backoffLimit) update(window windowState, contactTimeout time.Duration, conn backoffConn) {
	next := backoffLimit{(window.targetDelay * 3 / 2).Round(queueDelay), 2 * contactTimeout}
	if window.baseRoundTrip <= slowRoundTrip {
		if b.maxInterval == 0 {
			return
		}
		next.maxInterval = maxAgreedTimeout
	}
	if next != *b {
		*b = next
		conn.LimitRetransmissionTimeout(next.maxInterval, next.timeout)
	}
}
