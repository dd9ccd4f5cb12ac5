package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"courier/internal/identity"
	"courier/internal/storage/concurrency"
	"courier/internal/transport/link"
)

const (
	minRedialInterval = 125 * time.Millisecond
	maxRedialInterval = time.Second
	// maxStalledInterval separates the attempts at an address that accepts connections, but at which no
	// handshake has finished yet.
	maxStalledInterval   = 8 * time.Second
	maxStalledHandshakes = 10
	// roundTripsPerHandshake covers the transmission of a handshake, which is 30 times larger than a SYN.
	roundTripsPerHandshake = 8
	// An address whose node is connected by another one is checked for a new node after minProbeInterval,
	// and with no more than 1% of the link's time.
	minProbeInterval    = 30 * time.Second
	probeIntervalFactor = 100
)

// redialer dials one address whenever the node there has no live contact. Attempts overlap, so that one
// that started while the link was down does not delay the next. None starts while a handshake is
// progressing, because the handshakes would fill a slow link.
type redialer struct {
	transport *Transport
	address   string

	mutex sync.Mutex
	// isPatientDialRunning is set while an attempt waits for the answer to its SYN for connectTimeout.
	isPatientDialRunning bool
	handshakes           []*Conn // oldest first
	lastStart            time.Time
	// answer is that of the latest attempt, or nil if that has failed.
	answer *answer
	// handshakeDuration is that of the latest answer, or 0.
	handshakeDuration time.Duration
	// pausedUntil is set if the address belongs to a link.
	pausedUntil time.Time
}

// answer says which node an address has led to.
type answer struct {
	peer    *identity.Certificate
	address netip.AddrPort
	time    time.Time
}

// redialAddress runs a [redialer] until ctx is canceled, unless address is that of a link.
func (t *Transport) redialAddress(ctx context.Context, address string) {
	if t.options.Links.FindLink(address) != nil {
		return
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &redialer{transport: t, address: address}
	backoff := concurrency.Backoff{Min: minRedialInterval, Max: maxRedialInterval}
	attempt := func(timeout time.Duration, route *link.Link) {
		if err := r.attemptContact(ctx, timeout, route); errors.Is(err, errSelf) { // one peer list can serve a whole fleet
			cancel()
		} else if err != nil {
			t.failures.report("outgoing connection failed", address, err)
		}
	}
	for {
		// The owner of a link dials it, so the reserve is not spent here.
		if route := t.options.Links.FindRoute(address); route == nil || route.HasRoomForFiles() {
			if timeout, isDue := r.beginAttempt(time.Now()); isDue && route != nil {
				attempt(timeout, route) // Attempts that cost a budget do not overlap.
			} else if isDue {
				attempts.Go(func() { attempt(timeout, nil) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(r.limitDelay(backoff.NextDelay())):
		}
	}
}

// limitDelay ends delay when the contact falls silent, so that the next member of a base group is dialed at once.
func (r *redialer) limitDelay(delay time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.answer == nil {
		return delay
	}
	return min(delay, cmp.Or(r.transport.contacts.getTimeUntilSilence(r.answer.peer.ID), delay))
}

// beginAttempt reports whether to dial now, and with which timeout for the TCP connection. One attempt at a time
// waits for a long round trip. The others end before they would repeat their SYN.
func (r *redialer) beginAttempt(now time.Time) (timeout time.Duration, isDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.needsContact(now) || r.isHandshakeProgressing(now) {
		return 0, false
	}
	if stalledCount := len(r.handshakes); stalledCount > 0 && r.handshakeDuration == 0 &&
		now.Sub(r.lastStart) < min(maxRedialInterval<<min(stalledCount, 8), maxStalledInterval) {
		return 0, false
	}
	if r.lastStart = now; r.isPatientDialRunning {
		return maxRedialInterval * 9 / 10, true
	}
	r.isPatientDialRunning = true
	return connectTimeout, true
}

// needsContact requires mutex.
func (r *redialer) needsContact(now time.Time) bool {
	if now.Before(r.pausedUntil) {
		return false
	} else if r.answer == nil || r.transport.contacts.needsContact(r.answer.peer.ID) {
		return true
	}
	// The node may have moved, and left its address to another. This address may also be better than a limited link.
	isElsewhere, isLimited := r.transport.contacts.isConnectedElsewhere(r.answer.peer.ID, r.answer.address)
	return isElsewhere && (isLimited || now.Sub(r.answer.time) >= max(minProbeInterval, probeIntervalFactor*r.handshakeDuration))
}

// isHandshakeProgressing reports whether a handshake has received a byte recently, compared with how slow
// its link has shown itself to be. It requires mutex.
func (r *redialer) isHandshakeProgressing(now time.Time) bool {
	for _, conn := range r.handshakes {
		progressTime := conn.monitor.getLastReadTime(conn.connectTime)
		timeout := max(
			maxRedialInterval*9/10, 2*r.handshakeDuration,
			roundTripsPerHandshake*conn.connectTime.Sub(conn.startTime), 3*progressTime.Sub(conn.startTime))
		if now.Sub(progressTime) < timeout {
			return true
		}
	}
	return false
}

// attemptContact dials the address, and starts a contact with the node that answers unless another connection
// has done so. route is nil unless the address is known to lead over that link.
func (r *redialer) attemptContact(ctx context.Context, timeout time.Duration, route *link.Link) error {
	t := r.transport
	if route != nil {
		defer route.BeginDial()()
	}
	conn, err := dialSocket(ctx, r.address, timeout)
	defer r.chargeAttempt(route, conn, err)
	if !r.beginHandshake(conn, timeout, err) {
		return err
	}
	defer r.endHandshake(conn)
	if err := t.authenticatePeer(ctx, conn); err != nil {
		return err
	}
	r.noteAnswer(conn)
	if t.matchLink(ctx, conn); conn.link != nil {
		conn.link.NoteAlias(r.address)
		return conn.Close()
	}
	if !t.contacts.claimPeer(conn) {
		return conn.Close()
	}
	defer t.contacts.releasePeer(conn.Peer.ID)
	err = t.requestContact(ctx, conn, dialAutomatic)
	r.pause(conn.redialDelay)
	return err
}

// chargeAttempt counts an attempt that has taken a link without a session, and then pauses. conn is nil after dialErr.
func (r *redialer) chargeAttempt(route *link.Link, conn *Conn, dialErr error) {
	switch {
	case conn != nil && conn.Session != nil:
	case conn != nil && conn.link != nil:
		conn.link.Spend(conn.meter.getTotalBytes())
		r.pause(linkAliasDelay)
	case route == nil || r.transport.options.Links.FindRoute(r.address) == nil:
	case conn != nil:
		route.Spend(conn.meter.getTotalBytes())
		r.pause(route.GetRedialDelay())
	default:
		route.Spend(estimateDialBytes(r.address, dialErr))
		r.pause(route.GetRedialDelay())
	}
}

func (r *redialer) pause(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pausedUntil = time.Now().Add(duration)
}

// beginHandshake takes the result of a dial, and reports whether to continue with conn. If not, it closes it.
func (r *redialer) beginHandshake(conn *Conn, timeout time.Duration, dialErr error) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isPatientDialRunning = r.isPatientDialRunning && timeout != connectTimeout
	if dialErr != nil {
		// A dial that has started during an outage may fail after a later one has succeeded.
		if networkErr, _ := errors.AsType[net.Error](dialErr); networkErr == nil || !networkErr.Timeout() || r.isAnswerOlderThan(timeout) {
			r.answer = nil
		}
		return false
	}
	if now := time.Now(); r.isHandshakeProgressing(now) || !r.needsContact(now) {
		conn.Close()
		return false
	}
	if len(r.handshakes) >= maxStalledHandshakes {
		r.handshakes[1].Close() // On a slow link the oldest is the first to finish.
	}
	r.handshakes = append(r.handshakes, conn)
	return true
}

// isAnswerOlderThan requires mutex.
func (r *redialer) isAnswerOlderThan(age time.Duration) bool {
	return r.answer != nil && time.Since(r.answer.time) > age
}

// noteAnswer also ends the other handshakes, which have stalled.
func (r *redialer) noteAnswer(conn *Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answer, r.handshakeDuration = &answer{conn.Peer, getRemoteAddress(conn.TCP), time.Now()}, time.Since(conn.startTime)
	for _, other := range r.handshakes {
		if other != conn {
			other.Close()
		}
	}
}

func (r *redialer) endHandshake(conn *Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handshakes = slices.DeleteFunc(r.handshakes, func(other *Conn) bool { return other == conn })
}
