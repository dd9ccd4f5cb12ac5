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

// rateLimiter is a [Conn] that can limit the rate of its socket. The rate 0 removes the limit.
type rateLimiter interface{ LimitRate(bytesPerSecond int64) }

// startupHold is that one limit. The reading goroutine owns it.
type startupHold struct {
	// The window has been full, and has not grown by a quarter beyond plateauBytes, since plateauStart. A hold
	// before that would leave BBR with too low a rate.
	plateauBytes int64
	plateauStart time.Time
	// end is zero before the hold.
	end    time.Time
	isOver bool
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

// update follows a pong. It calls conn at the start and at the end of the hold.
func (h *startupHold) update(now time.Time, window windowState, conn rateLimiter) {
	switch {
	case h.isOver:
	case !h.end.IsZero():
		if h.isOver = now.After(h.end); h.isOver {
			conn.LimitRate(0)
		}
	case window.sizeBytes > h.plateauBytes*5/4 || window.fullSince.After(h.plateauStart) || window.baseRoundTrip < minHeldRoundTrip:
		h.plateauBytes, h.plateauStart = window.sizeBytes, now
	case now.Sub(h.plateauStart) >= targetsBeforeHold*window.targetDelay:
		h.end = now.Add(targetsPerHold * window.targetDelay)
		conn.LimitRate(int64(float64(max(window.sizeBytes, h.plateauBytes)) / window.targetDelay.Seconds() * heldRatePercent / 100))
	}
}
