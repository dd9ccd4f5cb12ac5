package contact

import (
	"fmt"
	"math"
	"sync"
	"time"

	"courier/internal/storage/concurrency"
)

// See journal/slow-links.md for the values.
const (
	// minFragmentBytes fills one packet together with its frame, a ping and a TLS record, also in a tunnel.
	minFragmentBytes   = 1300
	fragmentsPerWindow = 8
	pingsPerWindow     = 4
	// handshakeBytes is about what a TLS handshake carries, and the size of the first window on a slow link.
	handshakeBytes = 4000
	// handshakeRoundTrips counts TCP, TLS and the handshake messages.
	handshakeRoundTrips = 3
	// queueDelay, plus one round trip, is the time for which written bytes may wait in buffers. It
	// exceeds the round trip of a fast link by so much that the window never limits that.
	queueDelay = 500 * time.Millisecond
	// A full window hides changes of the base round trip. After this many target delays, it is therefore
	// drained for one round trip, which costs 1% of the link.
	targetsPerDrain = 40
	// startupFactor speeds up the growth until the link first shows a queue, so that TCP's own startup sets the pace.
	startupFactor = 2
	// maxFlightBytes keeps the arithmetic of a window within range.
	maxFlightBytes = 1 << 30
)

// flightWindow limits the bytes between this node's writer and the peer's reader to what the link
// delivers in the target delay, so that an urgent message never waits longer. It measures from end to end
// with pings, and therefore includes the buffers of both kernels, of a modem and of a TCP proxy.
// It is safe for concurrent use. A nil window, as in protocol version 2, limits nothing.
type flightWindow struct {
	// payloadMayProceed and gossipMayProceed are notified when a pong leaves the window open.
	payloadMayProceed, gossipMayProceed concurrency.Signal

	mutex     sync.Mutex
	sizeBytes int64
	// baseRoundTrip is that of an empty link.
	baseRoundTrip time.Duration
	// fullSince is when the samples last were far below the target delay, or the link was idle or drained.
	fullSince  time.Time
	isDraining bool
	hasQueued  bool
	// flightBytes were written and are not known to have arrived. No ping follows the last unpingedBytes of them.
	flightBytes, unpingedBytes int64
	// doubtfulBytes of those may have arrived, because the writer paused after them.
	doubtfulBytes int64
	// lastActivity is the time of the latest write or pong.
	lastActivity time.Time
	// pings are unanswered, oldest first.
	pings []sentPing
	// lastPong is the time of the latest pong, and wasStalled reports that no sample has followed the latest silence.
	lastPong   time.Time
	wasStalled bool
	// outagePingCount of the oldest pings were in flight during that silence.
	outagePingCount int
	// slowest is the slowest of the latest consecutive samples above the target delay, or zero.
	slowest delaySample
}

type sentPing struct {
	sentAt time.Time
	// flightBytes were in flight when the ping was written, and coveredBytes of them after the previous ping.
	flightBytes, coveredBytes, doubtfulBytes int64
	// endsDrain is set if the ping was written to a drained link.
	endsDrain bool
}

// delaySample says that the link needed roundTrip for flightBytes.
type delaySample struct {
	flightBytes int64
	roundTrip   time.Duration
}

// newFlightWindow takes its first estimate from the duration of the handshake, which is 0 if unknown.
func newFlightWindow(handshakeDuration time.Duration) *flightWindow {
	w := &flightWindow{
		payloadMayProceed: concurrency.NewSignal(), gossipMayProceed: concurrency.NewSignal(),
		sizeBytes: handshakeBytes, baseRoundTrip: handshakeDuration / handshakeRoundTrips,
	}
	if handshakeDuration > 0 {
		w.sizeBytes = max(w.sizeBytes, w.scaleToTarget(delaySample{handshakeBytes, handshakeDuration}))
	}
	return w
}

// getTargetDelay requires mutex. Twice the round trip lets the window double in each round trip until the link is full.
func (w *flightWindow) getTargetDelay() time.Duration { return 2*w.baseRoundTrip + queueDelay }

// scaleToTarget returns what the link of sample delivers in the target delay. It requires mutex.
func (w *flightWindow) scaleToTarget(sample delaySample) int64 {
	sizeBytes := float64(sample.flightBytes) * float64(w.getTargetDelay()) / float64(max(sample.roundTrip, time.Microsecond))
	return int64(min(max(sizeBytes, minFragmentBytes), maxFlightBytes))
}

func (w *flightWindow) getSizeBytes() int64 {
	if w == nil {
		return math.MaxInt32
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.sizeBytes
}

// getFragmentBytes returns the largest useful size of a write, in whole packets.
func (w *flightWindow) getFragmentBytes() int {
	if w == nil {
		return math.MaxInt32
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getFragmentBytesLocked()
}

func (w *flightWindow) getFragmentBytesLocked() int {
	if w.isDraining {
		return minFragmentBytes
	}
	return int(max(w.sizeBytes/fragmentsPerWindow/minFragmentBytes, 1) * minFragmentBytes)
}

// isOpen reports whether payload or background gossip may be written. If not, a pong will notify mayProceed.
func (w *flightWindow) isOpen(mayProceed concurrency.Signal) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-mayProceed:
	default:
	}
	return w.isOpenLocked()
}

func (w *flightWindow) isOpenLocked() bool {
	return w.flightBytes < w.sizeBytes && !w.isDraining || len(w.pings) == 0
}

// noteWrite counts bytes that are about to be written, and reports whether a ping must follow them.
func (w *flightWindow) noteWrite(now time.Time, byteCount int, forcesPing bool) (needsPing bool) {
	if w == nil || byteCount == 0 && !forcesPing {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch pause := now.Sub(w.lastActivity); {
	case len(w.pings) > 0:
	case pause > w.getTargetDelay():
		w.flightBytes, w.unpingedBytes, w.doubtfulBytes, w.fullSince = 0, 0, 0, now
	case pause > w.baseRoundTrip:
		w.doubtfulBytes = w.flightBytes
	}
	w.lastActivity = now
	w.flightBytes += int64(byteCount)
	w.unpingedBytes += int64(byteCount)
	isDue := w.unpingedBytes >= minFragmentBytes && (w.unpingedBytes >= w.sizeBytes/pingsPerWindow || w.isDraining)
	if !isDue && !forcesPing {
		return false
	}
	endsDrain := w.isDraining && len(w.pings) == 0 && w.flightBytes-int64(byteCount) < minFragmentBytes
	w.pings = append(w.pings, sentPing{now, w.flightBytes, w.unpingedBytes, w.doubtfulBytes, endsDrain})
	w.isDraining = w.isDraining && !endsDrain
	w.unpingedBytes = 0
	return true
}

// notePong ends the oldest ping.
func (w *flightWindow) notePong(now time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pings) == 0 {
		return fmt.Errorf("%w: pong without a ping", ErrProtocol)
	}
	if w.spansOutage(now) {
		w.flightBytes, w.lastActivity, w.pings = w.flightBytes-w.pings[0].coveredBytes, now, w.pings[1:]
		w.notifyIfOpen()
		return nil
	}
	ping := w.pings[0]
	w.pings = w.pings[1:]
	w.flightBytes, w.doubtfulBytes, w.lastActivity = w.flightBytes-ping.coveredBytes, 0, now
	sample := delaySample{ping.flightBytes, now.Sub(ping.sentAt)}
	if ping.endsDrain {
		w.baseRoundTrip = sample.roundTrip
	}
	w.applySample(sample, ping.doubtfulBytes)
	if target := w.getTargetDelay(); ping.endsDrain || w.fullSince.IsZero() || sample.roundTrip < target/2 {
		w.fullSince = now
	} else if now.Sub(w.fullSince) > targetsPerDrain*target {
		w.isDraining, w.fullSince = true, now
	}
	w.notifyIfOpen()
	return nil
}

func (w *flightWindow) notifyIfOpen() {
	if w.isOpenLocked() {
		w.payloadMayProceed.Notify()
		w.gossipMayProceed.Notify()
	}
}

// spansOutage reports whether the oldest ping, which is answered at now, has waited through a single silence. That says nothing
// about the link's rate. If the link has changed instead, another silence precedes the next usable sample. It requires mutex.
func (w *flightWindow) spansOutage(now time.Time) bool {
	isStalled := min(now.Sub(w.lastPong), now.Sub(w.pings[0].sentAt)) > 2*w.getTargetDelay()
	if isStalled {
		w.outagePingCount = 0
		if !w.wasStalled && w.hasQueued {
			w.outagePingCount = len(w.pings)
		}
	}
	isSkipped := w.outagePingCount > 0
	w.lastPong, w.wasStalled, w.outagePingCount = now, isStalled || isSkipped, max(w.outagePingCount-1, 0)
	return isSkipped
}

// applySample requires mutex. A quick sample never shrinks the window, because the writer may have had little to send.
func (w *flightWindow) applySample(sample delaySample, doubtfulBytes int64) {
	if w.baseRoundTrip == 0 || sample.roundTrip < w.baseRoundTrip {
		w.baseRoundTrip = sample.roundTrip
	}
	if sample.roundTrip <= w.getTargetDelay() {
		sample.flightBytes -= doubtfulBytes
		if w.hasQueued = w.hasQueued || sample.roundTrip > w.getTargetDelay()*3/4; !w.hasQueued && sample.roundTrip <= w.baseRoundTrip*9/8 {
			sample.flightBytes *= startupFactor
		}
		w.sizeBytes, w.slowest = max(w.sizeBytes, w.scaleToTarget(sample)), delaySample{}
		return
	}
	w.hasQueued = true
	// A delay that fewer bytes do not shorten is that of a longer path or of other traffic. If it was
	// an outage instead, the next sample lowers the base again, because little is in flight.
	isMinimal := sample.flightBytes < 2*minFragmentBytes
	isUnchanged := (sample.roundTrip - w.slowest.roundTrip).Abs() <= w.slowest.roundTrip/4
	if isMinimal || sample.flightBytes <= w.slowest.flightBytes/2 && isUnchanged {
		w.baseRoundTrip, w.slowest = sample.roundTrip, delaySample{}
	} else if sample.roundTrip > w.slowest.roundTrip {
		w.slowest = sample
	}
	w.sizeBytes = w.scaleToTarget(sample)
}

// measurePongDelay returns how long the oldest ping has been unanswered.
func (w *flightWindow) measurePongDelay(now time.Time) time.Duration {
	if w == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pings) == 0 {
		return 0
	}
	return now.Sub(w.pings[0].sentAt)
}
