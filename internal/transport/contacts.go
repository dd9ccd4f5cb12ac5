package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/transport/link"
)

// ErrReplaced is the cause with which a contact is canceled when its peer connects again.
var ErrReplaced = errors.New("replaced by a new connection")

// contact is an admitted connection and the state of its Handle call.
type contact struct {
	conn       *Conn
	instance   instanceID
	isExplicit bool

	// The remaining fields are set by [contactTable.admit].
	admitTime         time.Time
	ctx               context.Context
	cancel            context.CancelCauseFunc
	previousReleased  <-chan struct{} // of the contact that this one replaces, or nil
	started, released chan struct{}
}

func (c *contact) isLive() bool { return c.ctx.Err() == nil && !c.conn.monitor.isSilent() }

// contactTable decides which connection of each peer is the current one.
type contactTable struct {
	self   fleet.NodeID
	limit  int
	clones *cloneDetector

	mutex    sync.Mutex
	current  map[fleet.NodeID]*contact
	claims   map[fleet.NodeID]time.Time // expiry of the outgoing handshake that is in progress
	isClosed bool
	running  sync.WaitGroup
}

func newContactTable(self fleet.NodeID, limit int) *contactTable {
	return &contactTable{
		self: self, limit: limit, clones: newCloneDetector(),
		current: map[fleet.NodeID]*contact{}, claims: map[fleet.NodeID]time.Time{},
	}
}

// needsContact reports whether peer lacks a live contact and the table has room for one.
func (t *contactTable) needsContact(peer fleet.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.needsContactLocked(peer)
}

func (t *contactTable) needsContactLocked(peer fleet.NodeID) bool {
	if current := t.current[peer]; current != nil {
		return !current.isLive()
	}
	return len(t.current) < t.limit
}

// getTimeUntilSilence is that of the contact with peer, or 0 if there is none.
func (t *contactTable) getTimeUntilSilence(peer fleet.NodeID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.current[peer]; current != nil {
		return current.conn.monitor.getTimeUntilSilence()
	}
	return 0
}

// needsLink reports whether the peer of l lacks a live contact, or has one over a link with stricter limits.
func (t *contactTable) needsLink(l *link.Link) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := l.GetPeer()
	if t.needsContactLocked(peer) {
		return true
	}
	current := t.current[peer]
	return current != nil && current.conn.getLimits().IsStricterThan(l.Limits) && (current.conn.link == nil || current.conn.link.Address != l.Address)
}

// isConnectedElsewhere reports whether peer has a contact whose other end is not at address, and whether that
// has limits. Only on loopback do the ports of one host lead to different machines.
func (t *contactTable) isConnectedElsewhere(peer fleet.NodeID, address netip.AddrPort) (isElsewhere, isLimited bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current[peer]
	if current == nil {
		return false, false
	}
	remote := getRemoteAddress(current.conn.TCP)
	isElsewhere = remote.Addr() != address.Addr() || current.conn.isOutgoing() && remote.Addr().IsLoopback() && remote.Port() != address.Port()
	return isElsewhere, current.conn.getLimits().IsRestrictive()
}

// claimPeer selects one of the dial attempts that reach a peer at the same time, for example over
// IPv4 and IPv6. A claim lasts until releasePeer, or until it expires because its link has gone silent.
func (t *contactTable) claimPeer(conn *Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer, now := conn.Peer.ID, time.Now()
	isLimited := t.current[peer] != nil && t.current[peer].conn.getLimits().IsRestrictive()
	if !t.needsContactLocked(peer) && !isLimited || now.Before(t.claims[peer]) {
		return false
	}
	t.claims[peer] = now.Add(MinSilenceTimeout + 2*now.Sub(conn.startTime))
	return true
}

func (t *contactTable) releasePeer(peer fleet.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.claims, peer)
}

// admit makes candidate the current contact of its peer and cancels the previous one. If it
// returns nil, the caller must eventually call remove.
func (t *contactTable) admit(parent context.Context, candidate *contact) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := candidate.conn.Peer
	previous := t.current[peer.ID]
	candidate.conn.HandshakeDuration = time.Since(candidate.conn.startTime)
	isClone := t.clones.observeInstance(peer, candidate.instance)
	switch {
	case t.isClosed:
		return errStopped
	case previous == nil && len(t.current) >= t.limit:
		return fmt.Errorf("%w: %d contacts", ErrTooManyContacts, t.limit)
	case previous == nil || !previous.isLive():
	case previous.instance != candidate.instance && isClone:
		// Two clones would otherwise replace each other's connection without end.
		return fmt.Errorf("node %q: %w", peer.Name, ErrClone)
	case previous.instance == candidate.instance && t.isRedundant(candidate, previous):
		return errDuplicate
	}
	candidate.admitTime = time.Now()
	candidate.ctx, candidate.cancel = context.WithCancelCause(parent)
	candidate.started, candidate.released = make(chan struct{}), make(chan struct{})
	candidate.conn.release = sync.OnceFunc(func() { t.release(candidate) })
	if previous != nil {
		previous.cancel(ErrReplaced)
		candidate.previousReleased = previous.released
	}
	t.current[peer.ID] = candidate
	t.running.Add(1)
	return nil
}

// isRedundant reports whether a live contact is better than a new connection from the same process.
func (t *contactTable) isRedundant(candidate, previous *contact) bool {
	candidateLimits, previousLimits := candidate.conn.getLimits(), previous.conn.getLimits()
	if candidate.isExplicit || previousLimits.IsStricterThan(candidateLimits) {
		return false
	}
	return candidateLimits.IsStricterThan(previousLimits) || t.losesTieBreak(candidate, previous)
}

// losesTieBreak handles two nodes that dial each other at the same time. They may see the two
// connections in opposite orders, so both keep the one that the lower node ID dialed.
func (t *contactTable) losesTieBreak(candidate, previous *contact) bool {
	isDialedByLowerID := func(c *contact) bool { return c.conn.isOutgoing() == (t.self < c.conn.Peer.ID) }
	return time.Since(previous.admitTime) < MinSilenceTimeout+2*candidate.conn.HandshakeDuration &&
		isDialedByLowerID(previous) && !isDialedByLowerID(candidate)
}

// release frees the entry of a contact for the next one with its peer.
func (t *contactTable) release(ended *contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := ended.conn.Peer.ID; t.current[peer] == ended {
		delete(t.current, peer)
	}
	close(ended.released)
}

func (t *contactTable) remove(ended *contact) {
	ended.conn.release()
	t.running.Done()
}

// close refuses further contacts and waits until all admitted ones are removed.
func (t *contactTable) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	t.running.Wait()
}
