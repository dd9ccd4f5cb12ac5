package contact

import (
	"time"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/node"
)

// maxFinishDelay is how long the next contact with the peer waits for the deliveries of this one.
const maxFinishDelay = time.Second

// finish keeps what arrived before the cut, and returns the contact's reservations.
func (c *Contact) finish() {
	c.snapshot.Store(nil)
	c.payload.interruptRange()
	c.options.PartialBlocks.put(c.peer.ID, c.payload.cutBlocks)
	if c.plan == nil {
		return
	}
	for len(c.events) > 0 {
		switch e := <-c.events; m := e.message.(type) {
		case recordsMessage:
			c.handleRecords(m)
		case nil:
			if e.payload.hasRequestEnded {
				c.receiver.endRequest(e.payload.isAborted)
			}
		}
	}
	c.leaveTurns()
	c.releaseUnreceived()
	c.waitForCommit()
	c.finishAckWait(time.Now(), 0)
	usage, status := c.node.Store.GetUsage(), c.GetStatus()
	c.node.WithState(func(s *node.State) {
		c.countShortContact(s)
		c.plan.End(s.Now(), status.SentBytes+status.ReceivedBytes)
		s.Scheduler.SetUsage(usage)
		s.Scheduler.Publish(s.Now())
		s.NotifyChange()
	})
	c.node.RequestFlush()
}

// returnUnsent requires the node's mutex, and that the streamer has ended.
func (c *Contact) returnUnsent() {
	for _, offer := range c.sender.listUnoffered() {
		c.plan.ReturnUnsent(offer.transfer, piece.IndexSet{})
	}
	hasFoundCut := false // Requests are streamed in order, so only the first unfinished range has begun.
	for _, offer := range c.sender.offers {
		var sent piece.IndexSet
		if request := offer.request; request != nil {
			finishedCount := int(request.finishedCount.Load())
			sent = piece.CollectIndexes(request.ranges[:finishedCount])
			if !hasFoundCut && finishedCount < len(request.ranges) && !request.isPreempted.Load() {
				hasFoundCut = true
				c.plan.NoteCutPiece(piece.ID{File: request.header.ID, Index: request.ranges[finishedCount].Index})
			}
		}
		c.plan.ReturnUnsent(offer.transfer, sent)
	}
}

// releaseUnreceived lets other contacts bring the requested pieces that have not arrived, while the commit waits for a busy disk.
// A relay can resume a cut piece only after that commit, so it keeps the reservations until then.
func (c *Contact) releaseUnreceived() {
	if c.node.Identity.Role != fleet.RoleBase {
		return
	}
	c.node.WithState(func(s *node.State) {
		for request := c.payload.current; request != nil || len(c.payload.expected) > 0; request = nil {
			if request == nil {
				request = <-c.payload.expected
			}
			c.plan.Release(request.header, piece.CollectIndexes(request.ranges))
		}
		s.NotifyChange()
	})
}

// waitForCommit commits all that has arrived. At the base that includes the delivery of complete files, which
// can take hours, so the peer's next contact is released before.
func (c *Contact) waitForCommit() {
	committed, files := make(chan struct{}), listOfferedFiles(c.receiver.offers)
	go func() {
		defer close(committed)
		c.workers.Wait()
		if len(files) > 0 {
			c.reportCommitError(c.commitStores(files))
		}
	}()
	select {
	case <-committed:
	case <-time.After(maxFinishDelay):
		c.releasePeer()
		<-committed
	}
}

// releasePeer commits without waiting for a delivery, and returns the reservations of the unfinished
// requests. Those of the others remain, so that the next contact does not request their files again.
func (c *Contact) releasePeer() {
	if c.options.OnRelease == nil {
		return
	}
	if c.node.Identity.Role == fleet.RoleBase { // See releaseUnreceived.
		c.options.OnRelease()
	}
	c.reportCommitError(c.commitStores(nil))
	c.node.WithState(func(s *node.State) {
		for index, offer := range c.receiver.offers {
			if index >= c.receiver.endedCount || offer.isAborted {
				c.plan.Release(offer.manifest.Header, offer.admitted)
			}
		}
		s.NotifyChange()
	})
	c.options.OnRelease()
}

func (c *Contact) reportCommitError(err error) {
	if err != nil {
		c.node.ReportResult(node.OperationReceive, err)
	}
}
