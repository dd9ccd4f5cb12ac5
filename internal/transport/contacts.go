package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"courier/internal/fleet"
)

// ErrReplaced is the cause with which a contact is canceled when its peer connects again.
var ErrReplaced = errors.New("replaced by a new connection")

// contact is an admitted connection and the state of its Handle call.
type contact struct {
	conn       *Conn
	instance   instanceID
	isOutgoing bool
	isExplicit bool

	// The remaining fields are set by [contactTable.admit].
	admitTime    time.Time
	ctx          context.Context
	cancel       context.CancelCauseFunc
	previousDone <-chan struct{} // done of the contact that this one replaces, or nil
	started      chan struct{}
	done         chan struct{}
}

func (c *contact) isLive() bool { return c.ctx.Err() == nil && !c.conn.monitor.isSilent() }

// contactTable decides which connection of each peer is the current one.
type contactTable struct {
	self   fleet.NodeID
	limit  int
	clones *cloneDetector

	mutex    sync.Mutex
	current  map[fleet.NodeID]*contact
	claims   map[fleet.NodeID]time.Time // start of the outgoing handshake that is in progress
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

// claimPeer selects one of the dial attempts that reach peer at the same time, for example over
// IPv4 and IPv6. A claim lasts until releasePeer, or SilenceTimeout if its link goes silent.
func (t *contactTable) claimPeer(peer fleet.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.needsContactLocked(peer) || time.Since(t.claims[peer]) < SilenceTimeout {
		return false
	}
	t.claims[peer] = time.Now()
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
	case previous.instance == candidate.instance && t.losesTieBreak(candidate, previous):
		return errDuplicate
	}
	candidate.admitTime = time.Now()
	candidate.ctx, candidate.cancel = context.WithCancelCause(parent)
	candidate.started, candidate.done = make(chan struct{}), make(chan struct{})
	if previous != nil {
		previous.cancel(ErrReplaced)
		candidate.previousDone = previous.done
	}
	t.current[peer.ID] = candidate
	t.running.Add(1)
	return nil
}

// losesTieBreak handles two nodes that dial each other at the same time. They may see the two
// connections in opposite orders, so both keep the one that the lower node ID dialed.
func (t *contactTable) losesTieBreak(candidate, previous *contact) bool {
	isDialedByLowerID := func(c *contact) bool { return c.isOutgoing == (t.self < c.conn.Peer.ID) }
	return !candidate.isExplicit && time.Since(previous.admitTime) < SilenceTimeout &&
		isDialedByLowerID(previous) && !isDialedByLowerID(candidate)
}

func (t *contactTable) remove(ended *contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := ended.conn.Peer.ID; t.current[peer] == ended {
		delete(t.current, peer)
	}
	close(ended.done)
	t.running.Done()
}

// close refuses further contacts and waits until all admitted ones are removed.
func (t *contactTable) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	t.running.Wait()
}
