package contact

import (
	"context"
	"fmt"
	"time"

	"courier/internal/custody"
	"courier/internal/node"
)

// refusalDelay lets an outdated peer read the reason before the connection closes.
const refusalDelay = time.Second

// OutdatedPeerError ends the contact with a peer whose release precedes [custody.MinPeerRelease].
type OutdatedPeerError struct{ SoftwareVersion string }

func (e OutdatedPeerError) Error() string {
	return fmt.Sprintf("peer runs release %s, expected %s or later: upgrade it", e.SoftwareVersion, custody.MinPeerRelease)
}

// refuseOutdatedPeer returns an [OutdatedPeerError], or nil. All releases up to 0.4.0 negotiate [Version2], so only the
// peer's health report tells them apart. It precedes the peer's first capacity and offer, and thus all payload.
func (c *Contact) refuseOutdatedPeer(ctx context.Context) error {
	if c.options.Version != Version2 {
		return nil
	}
	var refusal OutdatedPeerError
	var isOutdated bool
	c.node.WithState(func(s *node.State) {
		refusal.SoftwareVersion, isOutdated = s.Ledger.FindOutdatedRelease(c.peer.ID, c.peerEpoch)
	})
	if !isOutdated {
		return nil
	}
	c.sendMessage(recordsMessage{custody.EncodeRefusal()})
	c.outbound.promoteControl()
	select {
	case <-time.After(refusalDelay):
	case <-ctx.Done():
	}
	return refusal
}
