package contact

import "time"

// Status is a snapshot of a contact.
type Status struct {
	// IsDone reports that neither side has more that is worth sending, and that both have made
	// everything durable.
	IsDone bool
	// IsDrained reports that everything read from the connection has been processed, and no commit is running.
	IsDrained bool
	// AwaitsReservation reports that this side is idle, except that another contact has reserved pieces that the peer offered.
	AwaitsReservation bool
	// IsUnloaded reports that the base has received all that this side has to send, and has yet to ack some of it.
	// AckWait is how long the base expects that to take, or 0 if it does not know.
	IsUnloaded bool
	AckWait    time.Duration
	// SentBytes and ReceivedBytes count all frames; the payload counts include only blocks.
	SentBytes, SentPayloadBytes         int64
	ReceivedBytes, ReceivedPayloadBytes int64
	// FirstBlockDelay is the time from [New] to the first received block, or 0 if none has arrived.
	FirstBlockDelay time.Duration
}

// snapshot is the protocol state after the latest event.
type snapshot struct {
	isDone, isDrained bool
	awaitsReservation bool
	eventCount        uint64
	nodeChanged       <-chan struct{}
	unloaded          unloadedMessage
	isUnloaded        bool
}

// GetStatus is safe for concurrent use. A contact stops being done at the instant that its node
// changes, before the event loop has noticed.
func (c *Contact) GetStatus() Status {
	status := Status{ReceivedPayloadBytes: c.payload.byteCount.Load(), FirstBlockDelay: time.Duration(c.payload.firstBlockNanos.Load())}
	status.SentBytes, status.ReceivedBytes = c.outbound.byteCount.Load(), c.inbound.byteCount.Load()
	status.SentPayloadBytes = min(c.streamer.sentBytes.Load(), status.SentBytes)
	if last := c.snapshot.Load(); last != nil {
		status.IsUnloaded, status.AckWait = last.isUnloaded, time.Duration(last.unloaded.waitSeconds)*time.Second
		select {
		case <-last.nodeChanged:
		default:
			status.IsDone, status.AwaitsReservation = last.isDone, last.awaitsReservation
			status.IsDrained = last.isDrained && c.inbound.isWaiting.Load() && c.inbound.eventCount.Load() == last.eventCount
		}
	}
	return status
}

// publishStatus tells the peer when this side is idle. The contact is done when both sides are idle
// and agree on the number of messages in each direction, so that none is on its way.
func (c *Contact) publishStatus() {
	counts := idleMessage{c.sentCount, c.receivedCount}
	awaitsHello := c.plan == nil || !c.peerSummary.IsReady() // Nothing is stored before the first comparison has ended.
	isDrained := awaitsHello || c.isNodeFlushed && !c.receiver.isCommitting && len(c.receiver.unanswered) == 0
	isIdle := isDrained && !awaitsHello && len(c.receiver.offers) == 0 && len(c.sender.offers) == 0 && c.sender.next == nil && !c.peerSummary.IsBacklogged && !c.isComparing()
	if len(c.sender.offers) > 0 {
		c.sourceWait = sourceWait{}
	}
	var awaitsPreparation, awaitsAcceptance bool
	if isIdle {
		awaitsPreparation, awaitsAcceptance = c.checkSourceWait(time.Now())
	}
	isIdle = isIdle && !awaitsPreparation && !c.turn.isRoundDeferred && !c.hasUnplannedChange()
	awaitsReservation := isIdle && c.hasConflict && !awaitsAcceptance
	isIdle = isIdle && !c.hasConflict
	// An acceptance can take hours, and adds nothing to what the peer knows.
	isExchanged := isIdle && c.peerIdle != nil && *c.peerIdle == idleMessage{c.receivedCount, c.sentCount}
	if isIdle && !awaitsAcceptance {
		c.sendIdle(counts)
	} else if (awaitsPreparation || awaitsAcceptance) && c.sentIdle == counts {
		c.sendIdle(idleMessage{}) // No peer has these counts after the hello, so it stops being done.
	}
	if isExchanged {
		c.node.WithState(c.resetShortContactsIfSamePeer)
	}
	if isExchanged && c.node.IsCatchingUp() && !c.ration.peerWithholds && c.isPeerInformed() {
		c.node.MarkCaughtUp()
	}
	isDone := isExchanged && !awaitsAcceptance
	unloaded, isUnloaded := c.sender.getUnloaded()
	c.snapshot.Store(&snapshot{isDone, isDrained, awaitsReservation, c.handledEventCount, c.nodeChanged, unloaded, isUnloaded})
	if isDone && c.options.OnDone != nil {
		c.options.OnDone()
	}
}

func (c *Contact) sendIdle(counts idleMessage) {
	if c.sentIdle != counts {
		c.sentIdle = counts
		c.outbound.queueControl(counts)
	}
}
