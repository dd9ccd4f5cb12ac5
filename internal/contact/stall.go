package contact

import (
	"fmt"
	"slices"
	"time"

	"courier/internal/fleet"
	"courier/internal/node"
)

// A peer that sends only heartbeats holds reservations that other contacts could use. These are the
// multiples of the timeout for which it may withhold requested payload, and a confirmation. The
// base confirms a file only after it has verified all of it. Any other byte resets the timers, so
// that a slow link is not taken for a stalled peer.
const (
	payloadStallFactor = 3
	confirmStallFactor = 60
)

// maxShortContactPeers bounds the length of [node.State.ShortContactPeers].
const maxShortContactPeers = 64

// stallTimer measures how long a counter has stood still while progress was expected.
type stallTimer struct {
	progress int64
	since    time.Time
}

func (t *stallTimer) measureStall(now time.Time, isExpected bool, progress int64) time.Duration {
	if !isExpected || progress != t.progress || t.since.IsZero() {
		t.progress, t.since = progress, now
	}
	return now.Sub(t.since)
}

func (c *Contact) checkProgress(now time.Time) error {
	timeout := c.getTimeout()
	progress := c.inbound.countUsefulBytes() + c.inbound.countRepairPackets()
	c.catalogues.invitationDelay = c.catalogues.invitationStall.measureStall(now, !c.sender.isInvited, progress)
	// While the reader is busy with this node's disk, the peer is not at fault.
	stall := c.payloadStall.measureStall(now, c.receiver.expectsPayload() && !c.payload.isWriting.Load(), progress)
	if stall > payloadStallFactor*timeout {
		return fmt.Errorf("%w: no payload for %s", ErrStalled, stall.Round(time.Second))
	}
	stall = c.confirmStall.measureStall(now, len(c.sender.offers) > 0, progress+c.streamer.sentBytes.Load())
	if stall > confirmStallFactor*timeout {
		return fmt.Errorf("%w: no confirmation for %s", ErrStalled, stall.Round(time.Second))
	}
	if stall = c.outbound.window.measurePongDelay(now); stall > confirmStallFactor*timeout {
		return fmt.Errorf("%w: no pong for %s", ErrStalled, stall.Round(time.Second))
	}
	return nil
}

// countShortContact notes whether the contact has ended without completing or continuing a block that it requested.
func (c *Contact) countShortContact(s *node.State) {
	if c.payload.hasProgressed {
		s.ShortContactCount, s.ShortContactPeers = 0, nil
	} else if c.receiver.expectsPayload() {
		s.ShortContactCount++
		peers := slices.DeleteFunc(s.ShortContactPeers, func(id fleet.NodeID) bool { return id == c.peer.ID })
		peers = append(peers, c.peer.ID)
		s.ShortContactPeers = peers[max(0, len(peers)-maxShortContactPeers):]
	}
}

// resetShortContactsIfSamePeer resets ShortContactCount if it includes a contact with the peer of this
// done contact. Other peers do not reset it: a relay alternates between a station and the base.
func (c *Contact) resetShortContactsIfSamePeer(s *node.State) {
	if slices.Contains(s.ShortContactPeers, c.peer.ID) {
		s.ShortContactCount, s.ShortContactPeers = 0, nil
	}
}

// ageConflictsIfDue counts, in timeouts, how long this link has been idle while another contact had
// reserved what the peer offered.
func (c *Contact) ageConflictsIfDue(now time.Time) {
	if !c.receiver.expectsPayload() && now.Sub(c.conflictsAgedAt) >= c.options.Timeout {
		c.conflictsAgedAt, c.needsUpdate = now, true
		c.node.WithState(func(*node.State) { c.plan.AgeConflicts() })
	}
}
