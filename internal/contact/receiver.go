package contact

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
)

// maxPendingBytes keeps a peer from reserving a whole quota. Offers are declined while more payload
// than this is in unfinished requests.
const maxPendingBytes = 4 * maxWindowBytes

// receiver is the state of the pieces that arrive at this node.
type receiver struct {
	sink piece.Sink // nil at a station

	// unanswered offers are being verified on other goroutines, oldest first.
	unanswered []*unansweredOffer
	// offers are not yet confirmed, oldest first. Of these the first endedCount expect no more
	// payload, and the first committedCount have been through a commit.
	offers         []receivedOffer
	endedCount     int
	committedCount int
	isCommitting   bool
	pendingBytes   int64 // of the offers that have not ended
	// payloadBytesAtRequestStart is what had been received when the latest request ended.
	payloadBytesAtRequestStart int64
	// partialBlocks is the list that the peer was last told.
	partialBlocks partialBlocksMessage
	// hasDeferredOffers is set from a refusal by maxPendingBytes until the peer is invited again.
	hasDeferredOffers bool
	// commitTime is when the latest commit began, and payloadBytesAtCommit what had been received.
	commitTime           time.Time
	payloadBytesAtCommit int64
	commitDuration       time.Duration // of the latest commit that has ended
}

type unansweredOffer struct {
	offerMessage
	// verified is closed once createPiece or err is set.
	verified    chan struct{}
	createPiece piece.CreateFunc
	err         error
}

func (o *unansweredOffer) countBytes() int64 { return int64(o.count) * o.manifest.PieceBytes() }

type receivedOffer struct {
	manifest *manifest.Manifest
	admitted piece.IndexSet
	// requestedBytes is the payload of the admitted pieces, less their prefixes.
	requestedBytes int64
	isAborted      bool
}

// handleOffer verifies the manifest in the background. For a tiny file that takes longer than all
// the work on its payload.
func (c *Contact) handleOffer(m offerMessage) error {
	r, sink := &c.receiver, c.getSink(m.manifest.ID)
	if openCount := len(r.unanswered) + len(r.offers); sink == nil || openCount >= maxOpenOffers {
		return fmt.Errorf("%w: offer to a %s with %d open offers", ErrProtocol, c.node.Identity.Role, openCount)
	}
	offer := &unansweredOffer{offerMessage: m, verified: make(chan struct{})}
	r.unanswered, c.turn.isHolding = append(r.unanswered, offer), false
	c.turn.unansweredBytes.Add(offer.countBytes())
	c.workers.Go(func() {
		defer close(offer.verified)
		if offer.err = m.manifest.Verify(c.node.Keyring); offer.err == nil {
			offer.createPiece = sink.PrepareFile(m.manifest)
		}
	})
	return nil
}

// watchVerification returns a channel that is ready when the oldest unanswered offer can be answered.
func (c *Contact) watchVerification() <-chan struct{} {
	if len(c.receiver.unanswered) == 0 || c.turn.isHolding {
		return nil
	}
	return c.receiver.unanswered[0].verified
}

func (c *Contact) answerVerifiedOffers() {
	for r := &c.receiver; ; r.unanswered = r.unanswered[1:] {
		select {
		case <-c.watchVerification():
			if c.turn.isHolding = !c.mayAnswer(); c.turn.isHolding {
				return
			}
			c.answerOffer(r.unanswered[0])
			c.publishExpectedBytes()
			c.turn.unansweredBytes.Add(-r.unanswered[0].countBytes())
		default:
			return
		}
	}
}

// answerOffer requests the offered pieces that the scheduler admits, from where their prefixes end.
func (c *Contact) answerOffer(offer *unansweredOffer) {
	r, header := &c.receiver, offer.manifest.Header
	received := receivedOffer{manifest: offer.manifest}
	var ranges []piece.Range
	switch {
	case offer.err != nil:
		c.reportInvalidData(offer.err)
	case header.ID.IsPush():
		if c.permitsPush(header) {
			received.admitted, ranges = c.admitPush(offer.offerMessage)
		}
	case c.backoff.isDiskFull: // the end of the backoff invites the offer again
	case !r.mayRequestMore(header.Priority):
		r.hasDeferredOffers = true
	default:
		received.admitted, ranges = c.admitRanges(offer.offerMessage)
	}
	if received.admitted, ranges = c.limitRequest(header, received.admitted, ranges); len(ranges) > 0 {
		received.requestedBytes = countRangeBytes(header, ranges)
		r.pendingBytes += received.requestedBytes
		c.payload.expected <- &expectedPayload{header, offer.createPiece, ranges} // it has room for all open offers
	}
	r.offers = append(r.offers, received)
	r.skipDeclinedOffers()
	c.ackWait.answeredCount++
	c.sendMessage(requestMessage(ranges))
}

func (c *Contact) admitRanges(offer offerMessage) (admitted piece.IndexSet, ranges []piece.Range) {
	ranges = c.receiver.sink.ListResumable(offer.manifest.ID)
	usage := c.receiver.sink.GetUsage()
	var eviction *piece.Eviction
	c.node.WithState(func(s *node.State) {
		s.Scheduler.SetUsage(usage)
		admitted = c.plan.Admit(scheduler.Offer{
			Header: offer.manifest.Header, Indexes: offer.indexes, Count: offer.count, ManifestBytes: len(offer.manifest.Encoded),
		}, ranges)
		eviction = c.plan.TakeEviction()
	})
	if eviction != nil { // the change of the node then invites the offer again
		c.reportStoreResult(c.receiver.sink.(piece.Evictor).EvictFiles(*eviction))
	}
	ranges = slices.DeleteFunc(ranges, func(r piece.Range) bool { return !admitted.Contains(r.Index) })
	for index := range admitted.Subtract(piece.CollectIndexes(ranges)).All() {
		ranges = append(ranges, piece.Range{Index: index})
	}
	if orderer, isOrderer := c.receiver.sink.(piece.RangeOrderer); isOrderer {
		orderer.OrderRanges(offer.manifest, ranges)
	}
	return admitted, ranges
}

// mayRequestMore applies maxPendingBytes. One large file alone does not reach the limit, so that an
// urgent file can preempt it.
func (r *receiver) mayRequestMore(priority manifest.Priority) bool {
	if r.pendingBytes <= maxPendingBytes {
		return true
	}
	last := r.offers[len(r.offers)-1]
	return r.pendingBytes == r.offers[r.endedCount].requestedBytes || priority == manifest.PriorityUrgent && last.manifest.Priority != priority
}

// inviteDeferredOffers asks for the offers that maxPendingBytes has refused, once the limit permits
// another request. The caller holds the node's mutex.
func (c *Contact) inviteDeferredOffers() {
	if r := &c.receiver; r.hasDeferredOffers && r.mayRequestMore(manifest.PriorityNormal) {
		r.hasDeferredOffers = false
		c.plan.AllowRetry()
	}
}

func (r *receiver) skipDeclinedOffers() {
	for r.expectsPayload() && r.offers[r.endedCount].admitted.IsEmpty() {
		r.endedCount++
	}
}

func (r *receiver) expectsPayload() bool { return r.endedCount < len(r.offers) }

// handlePayloadResult does not end the contact after an error of the store, because the contact may
// be bringing the ack that frees the disk.
func (c *Contact) handlePayloadResult(result payloadResult) {
	switch err := result.storeErr; {
	case err == nil:
	case errors.Is(err, piece.ErrCorrupt):
		c.reportInvalidData(err)
	case errors.Is(err, piece.ErrQuotaExceeded), errors.Is(err, piece.ErrNotFound):
		c.logger.Debug("piece refused", "error", err)
	case c.receiver.offers[c.receiver.endedCount].manifest.ID.IsPush():
		c.logger.Warn("piece of a push not stored", "error", err)
	default:
		c.reportStoreResult(err)
	}
	if result.partialBlocks != nil {
		c.announcePartialBlocks(result.partialBlocks)
	}
	if result.hasRequestEnded {
		c.queueForAck(c.receiver.offers[c.receiver.endedCount])
		c.receiver.endRequest(result.isAborted)
		c.receiver.payloadBytesAtRequestStart = result.totalBytes
		c.publishExpectedBytes()
		c.passTurn()
	}
}

func (c *Contact) announcePartialBlocks(blocks partialBlocksMessage) {
	c.receiver.partialBlocks = blocks
	c.sendMessage(blocks)
}

// endRequest notes that the oldest unfinished request expects no more payload.
func (r *receiver) endRequest(isAborted bool) {
	offer := &r.offers[r.endedCount]
	offer.isAborted = isAborted
	r.pendingBytes -= offer.requestedBytes
	r.endedCount++
	r.skipDeclinedOffers()
}
