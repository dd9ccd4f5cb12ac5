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
// than this is requested and has not arrived, which a sender that respects its window never reaches.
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
	pendingBytes   int64 // the sum over offers
	// commitTime is when the latest commit began, and payloadBytesAtCommit what had been received.
	commitTime           time.Time
	payloadBytesAtCommit int64

	// writer stores the range that is arriving. It is nil before the range's first block, and after
	// an error, when the rest of the range is discarded.
	writer     piece.Writer
	blockCount int
}

type unansweredOffer struct {
	offerMessage
	// verified is closed once createPiece or err is set.
	verified    chan struct{}
	createPiece piece.CreateFunc
	err         error
}

type receivedOffer struct {
	manifest    *manifest.Manifest
	createPiece piece.CreateFunc
	admitted    piece.IndexSet
	// ranges have not ended yet.
	ranges []piece.Range
	// pendingBytes of payload have not arrived yet.
	pendingBytes int64
}

// handleOffer verifies the manifest in the background. For a tiny file that takes longer than all
// the work on its payload.
func (c *Contact) handleOffer(m offerMessage) error {
	r := &c.receiver
	if openCount := len(r.unanswered) + len(r.offers); r.sink == nil || openCount >= maxOpenOffers {
		return fmt.Errorf("%w: offer to a %s with %d open offers", ErrProtocol, c.node.Identity.Role, openCount)
	}
	offer := &unansweredOffer{offerMessage: m, verified: make(chan struct{})}
	r.unanswered = append(r.unanswered, offer)
	c.workers.Go(func() {
		defer close(offer.verified)
		if offer.err = m.manifest.Verify(c.node.Keyring); offer.err == nil {
			offer.createPiece = r.sink.PrepareFile(m.manifest)
		}
	})
	return nil
}

// watchVerification returns a channel that is ready when the oldest unanswered offer can be answered.
func (r *receiver) watchVerification() <-chan struct{} {
	if len(r.unanswered) == 0 {
		return nil
	}
	return r.unanswered[0].verified
}

func (c *Contact) answerVerifiedOffers() {
	for r := &c.receiver; ; r.unanswered = r.unanswered[1:] {
		select {
		case <-r.watchVerification():
			c.answerOffer(r.unanswered[0])
		default:
			return
		}
	}
}

// answerOffer requests the offered pieces that the scheduler admits, from where their prefixes end.
func (c *Contact) answerOffer(offer *unansweredOffer) {
	received := receivedOffer{manifest: offer.manifest, createPiece: offer.createPiece}
	if offer.err != nil {
		c.reportInvalidData(offer.err)
	} else if !c.backoff.isDiskFull && c.receiver.pendingBytes <= maxPendingBytes {
		received.admitted, received.ranges = c.admitRanges(offer.offerMessage)
		c.receiver.addPendingBytes(&received, streamRequest{offer.manifest.Header, received.ranges}.countBytes())
	}
	c.receiver.offers = append(c.receiver.offers, received)
	c.receiver.skipEndedOffers()
	c.sendMessage(requestMessage(received.ranges))
}

func (c *Contact) admitRanges(offer offerMessage) (admitted piece.IndexSet, ranges []piece.Range) {
	ranges = c.receiver.sink.ListResumable(offer.manifest.ID)
	usage := c.receiver.sink.GetUsage()
	c.node.WithState(func(s *node.State) {
		s.Scheduler.SetUsage(usage)
		admitted = c.plan.Admit(scheduler.Offer{
			Header: offer.manifest.Header, Indexes: offer.indexes, Count: offer.count, ManifestBytes: len(offer.manifest.Encoded),
		}, ranges)
	})
	ranges = slices.DeleteFunc(ranges, func(r piece.Range) bool { return !admitted.Contains(r.Index) })
	for index := range admitted.Subtract(piece.CollectIndexes(ranges)).All() {
		ranges = append(ranges, piece.Range{Index: index})
	}
	return admitted, ranges
}

func (r *receiver) addPendingBytes(offer *receivedOffer, byteCount int64) {
	offer.pendingBytes += byteCount
	r.pendingBytes += byteCount
}

func (r *receiver) skipEndedOffers() {
	for r.expectsPayload() && len(r.offers[r.endedCount].ranges) == 0 {
		r.endedCount++
	}
}

func (r *receiver) expectsPayload() bool { return r.endedCount < len(r.offers) }

// handlePayload applies a block, a signature or an abort to the oldest range that has not ended.
func (c *Contact) handlePayload(m message) error {
	r := &c.receiver
	if !r.expectsPayload() {
		return fmt.Errorf("%w: payload without a request", ErrProtocol)
	}
	offer := &r.offers[r.endedCount]
	header, stripe := offer.manifest.Header, offer.ranges[0].FirstStripe+r.blockCount

	switch m := m.(type) {
	case blockMessage:
		if stripe == header.StripeCount() || len(m) != header.SealedBlockSize(stripe) {
			return fmt.Errorf("%w: block of %d bytes at stripe %d of file %s", ErrProtocol, len(m), stripe, header.ID)
		}
		r.addPendingBytes(offer, -int64(len(m)))
		c.writeBlock(offer, m)
		return nil
	case signatureMessage:
		if stripe != header.StripeCount() {
			return fmt.Errorf("%w: signature at stripe %d of file %s", ErrProtocol, stripe, header.ID)
		}
		if r.writer != nil {
			c.checkWrite(r.writer.Finish(m))
		}
		offer.ranges = offer.ranges[1:]
	default:
		r.abortWriter()
		r.addPendingBytes(offer, -offer.pendingBytes)
		offer.ranges = nil
	}
	r.writer, r.blockCount = nil, 0
	r.skipEndedOffers()
	return nil
}

func (c *Contact) writeBlock(offer *receivedOffer, sealed []byte) {
	r := &c.receiver
	c.countReceivedBlock(len(sealed))
	if r.blockCount++; r.blockCount == 1 {
		if writer, err := offer.createPiece(offer.ranges[0]); c.checkWrite(err) {
			r.writer = writer
		}
	}
	if r.writer != nil && !c.checkWrite(r.writer.WriteBlock(sealed)) {
		r.abortWriter()
	}
}

func (r *receiver) abortWriter() {
	if r.writer != nil {
		r.writer.Abort()
		r.writer = nil
	}
}

// checkWrite reports whether err is nil. An error costs one piece and does not end the contact,
// which may be bringing the ack that frees the disk.
func (c *Contact) checkWrite(err error) bool {
	switch {
	case err == nil:
		return true
	case errors.Is(err, piece.ErrCorrupt):
		c.reportInvalidData(err)
	case errors.Is(err, piece.ErrQuotaExceeded), errors.Is(err, piece.ErrNotFound):
		c.logger.Debug("piece refused", "error", err)
	default:
		c.reportStoreResult(err)
	}
	return false
}
