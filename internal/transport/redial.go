package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/identity"
	"courier/internal/storage/concurrency"
)

const (
	minRedialInterval = 125 * time.Millisecond
	maxRedialInterval = time.Second
	// redialConnectTimeout ends an attempt whose SYN is unanswered; a newer one is under way by then.
	redialConnectTimeout = 3 * time.Second
)

// redialAddress dials address whenever its node has no live contact, until ctx is canceled.
// Attempts overlap, so one that started while the link was down does not delay the next.
func (t *Transport) redialAddress(ctx context.Context, address string) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lastPeer atomic.Pointer[identity.Certificate] // the node that last answered at address
	backoff := concurrency.Backoff{Min: minRedialInterval, Max: maxRedialInterval}
	for {
		if peer := lastPeer.Load(); peer == nil || t.contacts.needsContact(peer.ID) {
			attempts.Go(func() {
				err := t.attemptContact(ctx, address, &lastPeer)
				if errors.Is(err, errSelf) { // one peer list can serve a whole fleet
					cancel()
				} else if err != nil {
					t.failures.report("outgoing connection failed", address, err)
				}
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(backoff.NextDelay()):
		}
	}
}

// attemptContact dials address, stores the node that answers in lastPeer, and starts a contact
// with it unless another connection has done so.
func (t *Transport) attemptContact(ctx context.Context, address string, lastPeer *atomic.Pointer[identity.Certificate]) error {
	conn, err := t.dialPeer(ctx, address, redialConnectTimeout)
	if err != nil {
		return err
	}
	lastPeer.Store(conn.Peer)
	if !t.contacts.claimPeer(conn.Peer.ID) {
		return conn.TCP.Close()
	}
	defer t.contacts.releasePeer(conn.Peer.ID)
	return t.requestContact(ctx, conn, dialAutomatic)
}
