package contact

import (
	"fmt"
	"time"
)

const (
	// defaultHeartbeatInterval is the longest interval of protocol version 2, and the one of the default timeout.
	defaultHeartbeatInterval = time.Second
	heartbeatsPerTimeout     = 10
	// maxAgreedTimeout limits what a peer can ask for.
	maxAgreedTimeout = time.Hour

	// On a link whose round trip exceeds slowRoundTrip, TCP needs longer than the default timeout to
	// recover from a short outage, and a new connection costs more than that wait.
	slowRoundTrip        = 250 * time.Millisecond
	roundTripsPerTimeout = 80
	maxDerivedTimeout    = 512 * time.Second
)

// deriveTimeout returns the timeout that a link with this round trip needs, or 0 if any suffices. It is a
// power of two, so that it rarely changes.
func deriveTimeout(roundTrip time.Duration) (timeout time.Duration) {
	if roundTrip <= slowRoundTrip {
		return 0
	}
	for timeout = time.Second; timeout < roundTripsPerTimeout*roundTrip && timeout < maxDerivedTimeout; {
		timeout *= 2
	}
	return timeout
}

// computeHeartbeatInterval returns the interval for a peer that waits for at least timeout.
func computeHeartbeatInterval(timeout time.Duration) time.Duration {
	return max(min(timeout/4, defaultHeartbeatInterval), timeout/heartbeatsPerTimeout)
}

// timeoutAgreement makes the longer of the two nodes' timeouts apply to both, and with it the longer
// heartbeat interval. After the start of the contact, the reading goroutine owns it.
type timeoutAgreement struct {
	own, peer timeoutMessage
}

// updateTimeout follows a change of the round trip or of the peer's timeouts.
func (c *Contact) updateTimeout() {
	a := &c.timeouts
	needed := max(c.options.Timeout, deriveTimeout(c.outbound.window.getState().baseRoundTrip))
	if c.options.Link != nil {
		needed = max(needed, c.options.Link.GetTimeout())
	}
	needed = min(needed, maxAgreedTimeout).Truncate(time.Millisecond)
	if own := (timeoutMessage{needed, max(needed, a.peer.needed)}); own != a.own {
		a.own = own
		c.outbound.announceTimeout(own)
	}
	// The peer keeps a long interval until it has heard that this node no longer needs it.
	c.inbound.setAgreedTimeout(max(a.own.applied, a.peer.applied))
}

// getTimeout returns the configured timeout, or the agreed one if that is longer.
func (c *Contact) getTimeout() time.Duration {
	return max(c.options.Timeout, time.Duration(c.inbound.agreedTimeout.Load()))
}

// handleLinkMessage handles, on the reading goroutine, a message about the link itself.
func (c *Contact) handleLinkMessage(m message) error {
	switch m := m.(type) {
	case pingMessage:
		c.outbound.queuePrompt(pongMessage{})
		return c.outbound.checkBacklog()
	case pongMessage:
		if err := c.outbound.window.notePong(time.Now()); err != nil {
			return err
		}
		if conn, isTunable := c.conn.(tunableConn); isTunable {
			c.socketTuner.update(time.Now(), c.outbound.window.getState(), conn)
		}
		if conn, canLimit := c.conn.(backoffConn); canLimit && c.options.Link == nil { // A budget would pay for each attempt.
			c.backoffLimit.update(c.outbound.window.getState(), c.getTimeout(), conn)
		}
		c.streamer.windowOpened.Notify() // The offer window grows with the flight window.
	case timeoutMessage:
		c.timeouts.peer = m
	}
	c.updateTimeout()
	return nil
}

// checkVersion refuses the frames that version 2 lacks.
func (c *Contact) checkVersion(m message) error {
	if _, isNew := m.(version3Message); isNew && c.options.Version == Version2 {
		return fmt.Errorf("%w: frame of type %d in version 2", ErrProtocol, m.appendTo(nil)[0])
	}
	return nil
}
