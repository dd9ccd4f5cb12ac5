package contact

import (
	"slices"
	"sync/atomic"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/node"
	"courier/internal/scheduler"
	"courier/internal/scheduler/turns"
	"courier/internal/storage/concurrency"
)

const frameYield frameType = 48

// yieldDuration is how long a request to yield lasts. Its sender repeats it at each tick, and a link that has gone
// silent could not deliver its withdrawal.
const yieldDuration = 2 * tickInterval

// yieldMessage says whether its receiver must suspend its copies to other relays, which would slow the sender's contacts.
type yieldMessage bool

func (yieldMessage) requiresVersion3() {}

func (m yieldMessage) appendTo(b []byte) []byte {
	return wire.AppendBool(append(b, byte(frameYield)), bool(m))
}

// turnState is the contact's part in the node's [turns.Arbiter].
type turnState struct {
	// member is nil on a limited link, which never waits.
	member  *turns.Member
	changed concurrency.Signal
	// unofferedBytes have been planned, and unansweredBytes offered by the peer. expectedBytes is the total of
	// received payload at which all requests will have ended.
	unofferedBytes, unansweredBytes, expectedBytes atomic.Int64
	// isHolding is set while the oldest unanswered offer waits for a turn.
	isHolding    bool
	isYieldAsked bool
	// yieldDeadline is the end of the peer's request to yield, or zero.
	yieldDeadline time.Time
	// isRoundDeferred is set while records may be waiting for the next round, whose predecessor was at roundTime.
	isRoundDeferred bool
	roundTime       time.Time
}

func (c *Contact) joinTurns(s *node.State) {
	if !c.isLimited() {
		c.turn.member = c.plan.JoinTurns(c.getFlows, c.turn.changed.Notify)
		c.node.UpdateTurns(s)
	}
}

// leaveTurns follows the end of the link, so that the next contact can take over at once.
func (c *Contact) leaveTurns() {
	c.node.WithState(func(s *node.State) {
		c.returnUnsent()
		c.plan.LeaveTurns()
		c.node.UpdateTurns(s)
	})
}

// getFlows is safe for concurrent use.
func (c *Contact) getFlows() (out, in scheduler.Flow) {
	out = scheduler.Flow{WaitingBytes: c.turn.unofferedBytes.Load(), StartedBytes: c.streamer.unsentBytes.Load(), MovedBytes: c.streamer.sentBytes.Load()}
	in = scheduler.Flow{WaitingBytes: c.turn.unansweredBytes.Load(), MovedBytes: c.payload.byteCount.Load()}
	in.StartedBytes = max(c.turn.expectedBytes.Load()-in.MovedBytes, 0)
	return out, in
}

func (c *Contact) getTurn() turns.Turn {
	turn := turns.Turn{MayStartPrimary: true, MayStartSecondary: true}
	if c.turn.member != nil {
		c.node.WithState(func(s *node.State) {
			c.refreshTurn(s)
			turn = c.turn.member.GetTurn()
		})
	}
	return turn
}

func (c *Contact) refreshTurn(s *node.State) {
	if c.turn.member != nil && c.turn.member.IsOutdated() {
		c.node.UpdateTurns(s)
	}
}

// startNext gives the sender's next transfer its final form, if it has its turn.
func (c *Contact) startNext() (mayStart bool) {
	c.node.WithState(func(s *node.State) {
		c.refreshTurn(s)
		if next := c.sender.next; c.plan.MayStart(next.transfer) {
			next.transfer, mayStart = c.plan.StartTransfer(next.transfer), true
		}
	})
	return mayStart
}

// publishExpectedBytes follows each change of the receiver's requests.
func (c *Contact) publishExpectedBytes() {
	r := &c.receiver
	c.turn.expectedBytes.Store(r.payloadBytesAtRequestStart + r.pendingBytes)
}

// passTurn frees the slot of a contact that has received all that it requested, without waiting for the next periodic update.
func (c *Contact) passTurn() {
	if member := c.turn.member; member != nil && !c.receiver.expectsPayload() {
		c.node.WithState(func(s *node.State) {
			if member.HasSuccessor() {
				c.node.UpdateTurns(s)
			}
		})
	}
}

// mayAnswer reports whether the oldest unanswered offer has its turn. Answers keep the order of the offers, so an
// urgent one also releases those before it.
func (c *Contact) mayAnswer() (mayAnswer bool) {
	if c.getTurn().MayStartPrimary || c.node.Identity.Role != fleet.RoleBase {
		return true
	}
	c.node.WithState(func(s *node.State) {
		expedited := s.Ledger.Expedited()
		mayAnswer = slices.ContainsFunc(c.receiver.unanswered, func(offer *unansweredOffer) bool {
			return offer.manifest.Priority == manifest.PriorityUrgent || expedited.Contains(offer.manifest.ID)
		})
	})
	return mayAnswer
}

// applyTurn follows a change of the contact's turn.
func (c *Contact) applyTurn() {
	turn := c.getTurn()
	if turn.MustAbort {
		for _, offer := range c.sender.offers {
			if offer.request != nil && !offer.transfer.IsPrimary && !offer.transfer.Header.ID.IsPush() {
				offer.request.isPreempted.Store(true)
			}
		}
	}
	if turn.PeerMustYield != c.turn.isYieldAsked && c.options.Version != Version2 && c.peer.Role == fleet.RoleRelay {
		c.turn.isYieldAsked = turn.PeerMustYield
		c.outbound.queuePrompt(yieldMessage(turn.PeerMustYield))
	}
	c.turn.isHolding, c.needsUpdate = false, c.needsUpdate || c.turn.isRoundDeferred
	c.sendOffers()
}

// deferRound reports whether the gossip with another relay waits, for at most replanInterval. In a convoy each commit
// would otherwise cross every pair of relays. A confirmation needs its records at once. The caller holds the node's mutex.
func (c *Contact) deferRound(now time.Time) bool {
	t := &c.turn
	t.isRoundDeferred = t.member != nil && t.member.GetTurn().IsYielding && c.peer.Role == fleet.RoleRelay &&
		c.receiver.committedCount == 0 && now.Sub(t.roundTime) < replanInterval
	if !t.isRoundDeferred {
		t.roundTime = now
	}
	return t.isRoundDeferred
}

// handleYield ignores a relay, which could otherwise stop this node's copies.
func (c *Contact) handleYield(m yieldMessage) {
	if c.turn.member == nil || c.peer.Role == fleet.RoleRelay {
		return
	}
	if c.turn.yieldDeadline = (time.Time{}); m {
		c.turn.yieldDeadline = time.Now().Add(yieldDuration)
	}
	c.node.WithState(func(s *node.State) {
		c.turn.member.SetYield(bool(m))
		c.node.UpdateTurns(s)
	})
}

// renewYield repeats this side's request to yield, and ends the peer's if that was not repeated.
func (c *Contact) renewYield(now time.Time) {
	if c.turn.isYieldAsked {
		c.outbound.queuePrompt(yieldMessage(true))
	}
	if deadline := c.turn.yieldDeadline; !deadline.IsZero() && now.After(deadline) {
		c.handleYield(false)
	}
}
