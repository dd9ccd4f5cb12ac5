package contact

import (
	"math"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/node"
)

const frameUnloaded frameType = 49

// minAckWait keeps an ordinary commit from being announced to a driver.
const minAckWait = time.Second

// unloadedMessage says that the base has the payload of all answeredCount offers so far, and is verifying it.
type unloadedMessage struct {
	answeredCount int64
	// waitSeconds is the expected time until the last ack, or 0 if that is unknown.
	waitSeconds int64
}

func (unloadedMessage) requiresVersion3() {}

func (m unloadedMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(b, byte(frameUnloaded)), m.answeredCount), m.waitSeconds)
}

func readUnloaded(d *wire.Decoder) unloadedMessage {
	return unloadedMessage{int64(d.ReadBounded(math.MaxInt64)), int64(d.ReadBounded(math.MaxInt32))}
}

// ackWait is the base's account of the payload that one contact has in the [node.AckQueue].
type ackWait struct {
	// queue is nil except at the base.
	queue                 *node.AckQueue
	queuedBytes, position int64
	answeredCount         int64
	queuedAt              time.Time
}

func newAckWait(self *node.Node) ackWait {
	if self.Identity.Role != fleet.RoleBase {
		return ackWait{}
	}
	return ackWait{queue: &self.AckQueue}
}

// queueForAck follows the end of a request.
func (c *Contact) queueForAck(offer receivedOffer) {
	if c.ackWait.queue != nil {
		c.ackWait.queuedBytes += offer.requestedBytes
		c.ackWait.queuedAt = time.Now()
		c.ackWait.position = c.ackWait.queue.Add(c.ackWait.queuedAt, offer.requestedBytes)
	}
}

// updateAckQueue removes the payload that has been committed or acked.
func (c *Contact) updateAckQueue(now time.Time) {
	if c.ackWait.queuedBytes == 0 {
		return
	}
	var remainingBytes int64
	c.node.WithState(func(s *node.State) {
		for _, offer := range c.receiver.offers[c.receiver.committedCount:c.receiver.endedCount] {
			if !s.Ledger.IsSettled(offer.manifest.ID) {
				remainingBytes += offer.requestedBytes
			}
		}
	})
	c.finishAckWait(now, remainingBytes)
}

func (c *Contact) finishAckWait(now time.Time, remainingBytes int64) {
	if w := &c.ackWait; w.queuedBytes > remainingBytes {
		w.queue.Finish(now, w.queuedBytes-remainingBytes)
		w.queuedBytes = remainingBytes
	}
}

// announceUnloaded tells a peer that has nothing on its way how long its acks will take.
func (c *Contact) announceUnloaded(now time.Time) {
	c.updateAckQueue(now)
	w, r := &c.ackWait, &c.receiver
	isWaiting := w.queuedBytes > 0 && !r.expectsPayload() && len(r.unanswered) == 0 && now.Sub(w.queuedAt) >= minAckWait
	if isWaiting && c.options.Version != Version2 && !c.isLimited() {
		wait := w.queue.EstimateWait(now, w.position, w.queuedBytes)
		c.outbound.queueControl(unloadedMessage{w.answeredCount, int64(math.Ceil(wait.Seconds()))})
	}
}

// getUnloaded returns the base's latest announcement if it covers all that this side has to send.
func (s *sender) getUnloaded() (m unloadedMessage, isUnloaded bool) {
	if s.next == nil && len(s.offers) > 0 && s.answeredCount == len(s.offers) && s.unloaded.answeredCount == s.totalAnsweredCount {
		return s.unloaded, true
	}
	return unloadedMessage{}, false
}
