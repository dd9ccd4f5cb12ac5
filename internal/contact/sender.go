package contact

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
)

const (
	// maxOpenOffers limits the offers in one direction that are not yet confirmed.
	maxOpenOffers = 4096
	// maxUnansweredOffers lets payload start while later offers are still being planned.
	maxUnansweredOffers = 256
	// initialUnansweredOffers is that limit at the start of a contact, which may be too short for more. Each answer raises it by 1.
	initialUnansweredOffers = 32
	// Up to maxPlannedCount transfers let others pass for maxCompressionWait. See journal/deferred-compression.md.
	maxPlannedCount    = 16
	maxCompressionWait = 5 * time.Second
)

// sender is the state of the pieces that leave this node.
type sender struct {
	source piece.Source // nil at the base
	// isInvited is set by the peer's first capacity message, which follows its acks and holdings.
	isInvited bool
	// next is planned but not yet offered, because the window is full or the peer outranks it.
	next *sentOffer
	// planned follow next, in the order of their planning. There are some only while one awaits its compression.
	planned []*sentOffer
	// offers await confirmation, oldest first. The first answeredCount have had their request.
	offers        []sentOffer
	answeredCount int
	// totalAnsweredCount includes the confirmed offers.
	totalAnsweredCount int64
	// preemptedUrgentCount is the urgentCount of the latest offer that has preempted before its answer.
	preemptedUrgentCount int
	unloaded             unloadedMessage

	announcedRank, peerRank rankMessage
}

type sentOffer struct {
	transfer scheduler.Transfer
	isUrgent bool
	// urgentCount is [scheduler.Scheduler.CountUrgentArrivals] at the time of planning.
	urgentCount int
	// precedesUrgent is set if the policy has put the transfer ahead of an urgent one.
	precedesUrgent       bool
	plannedAt, offeredAt time.Time
	// request is nil until the peer has requested a range.
	request *streamRequest
}

// getSentIndexes returns the indexes that the peer requested, without those that a preemption held back.
func (o sentOffer) getSentIndexes() piece.IndexSet {
	switch {
	case o.request == nil:
		return piece.IndexSet{}
	case o.request.isPreempted.Load():
		return piece.CollectIndexes(o.request.ranges[:o.request.finishedCount.Load()])
	}
	return piece.CollectIndexes(o.request.ranges)
}

func countOfferedBytes(transfer scheduler.Transfer) int64 {
	return int64(transfer.Count) * transfer.Header.PieceBytes()
}

func quantizeRank(offer *sentOffer) rankMessage {
	if offer == nil {
		return noRank
	}
	return rankMessage(scheduler.QuantizeRank(offer.transfer.Rank))
}

// sendOffers offers transfers in rank order while the window has room and the peer has nothing
// better to use the shared radio for.
func (c *Contact) sendOffers() {
	s := &c.sender
	if !s.isInvited || s.source == nil {
		return
	}
	for c.planNext() && quantizeRank(s.next) >= s.peerRank && c.isWindowOpen() && c.startNext() {
		offer := *s.next
		s.next = nil
		offer.precedesUrgent = c.planNext() && s.next.isUrgent && s.next.urgentCount == offer.urgentCount
		c.sendOffer(offer)
		c.turn.unofferedBytes.Add(-countOfferedBytes(offer.transfer))
	}
	if rank := quantizeRank(s.next); rank != s.announcedRank && c.receiver.sink != nil {
		s.announcedRank = rank
		c.sendMessage(rank)
	}
}

// isWindowOpen reports whether the next transfer may be offered. An urgent one does not wait for the
// payload of other files, which it will preempt.
func (c *Contact) isWindowOpen() bool {
	s := &c.sender
	openCount := len(s.offers)
	unansweredCount := int64(openCount - s.answeredCount)
	if openCount >= maxOpenOffers || unansweredCount >= min(initialUnansweredOffers+s.totalAnsweredCount, maxUnansweredOffers) {
		return false
	}
	if openCount > 0 && s.next.isUrgent && !s.offers[openCount-1].isUrgent && !s.offers[openCount-1].precedesUrgent {
		return true
	}
	next := s.next.transfer
	hasData := next.Indexes != next.Indexes.Subtract(piece.NewIndexRange(0, int(next.Header.K)))
	c.streamer.awaitsParity.Store(!hasData && next.Header.ID.Station == c.node.Identity.ID)
	// Offers do not wait for the flight window, so they must leave half of it to the payload.
	return c.streamer.unsentBytes.Load() < c.streamer.getWindowBytes() &&
		unansweredCount*scheduler.TypicalManifestBytes <= c.outbound.window.getSizeBytes()/2
}

// planNext reports whether there is a next transfer, and plans one if necessary. An offer would end the compression of its
// payload, so other first copies precede one that is about to shrink.
func (c *Contact) planNext() bool {
	s := &c.sender
	for s.next == nil {
		index := slices.IndexFunc(s.planned, func(offer *sentOffer) bool { return !s.awaitsCompression(offer) })
		switch lastIndex := len(s.planned) - 1; {
		case index < 0 && len(s.planned) < maxPlannedCount && c.planTransfer():
			continue
		case lastIndex < 0:
			return false
		case index < 0:
			index = lastIndex // The compression reaches it last.
		case index > 0 && !s.planned[index].transfer.IsPrimary:
			index--
		}
		s.next = s.planned[index]
		s.planned = slices.Delete(s.planned, index, index+1)
	}
	return true
}

func (s *sender) awaitsCompression(offer *sentOffer) bool {
	compressor, isCompressor := s.source.(piece.Compressor)
	return isCompressor && offer.transfer.IsPrimary && !offer.isUrgent && time.Since(offer.plannedAt) < maxCompressionWait &&
		compressor.IsAboutToShrink(offer.transfer.Header.ID)
}

// planTransfer reports whether it has appended to planned.
func (c *Contact) planTransfer() (isPlanned bool) {
	var needed []*custody.Record
	c.node.WithState(func(s *node.State) {
		var transfer scheduler.Transfer
		if transfer, isPlanned = c.plan.PlanTransfer(s.Now()); isPlanned {
			needed = s.Ledger.ListBeforeOffer(c.peerSummary, transfer.Header.ID.Station)
			c.turn.unofferedBytes.Add(countOfferedBytes(transfer))
			c.sender.planned = append(c.sender.planned, &sentOffer{
				transfer: transfer, isUrgent: s.Scheduler.IsUrgent(transfer.Header.ID), urgentCount: s.Scheduler.CountUrgentArrivals(), plannedAt: time.Now(),
			})
		}
	})
	if len(needed) > 0 {
		c.sendRecords(needed, nil, false)
	}
	return isPlanned
}

// listUnoffered returns next and planned.
func (s *sender) listUnoffered() []*sentOffer {
	if s.next == nil {
		return s.planned
	}
	return append([]*sentOffer{s.next}, s.planned...)
}

func (c *Contact) sendOffer(offer sentOffer) {
	transfer := offer.transfer
	if prefetcher, isPrefetcher := c.sender.source.(piece.Prefetcher); isPrefetcher {
		prefetcher.PrefetchPieces(transfer.Header.ID, transfer.Indexes.TakeLowest(transfer.Count))
	}
	fileManifest, err := c.sender.source.GetManifest(transfer.Header.ID)
	// The offers since its planning may have used up the budget.
	if err != nil || !c.canAffordPieces(transfer.Header, transfer.Indexes, transfer.Count) {
		if err != nil && !errors.Is(err, piece.ErrNotFound) {
			c.logger.Error("manifest is unreadable", "file", transfer.Header.ID, "error", err)
		}
		c.node.WithState(func(*node.State) { c.plan.FinishTransfer(transfer, piece.IndexSet{}) })
		return
	}
	if manifestBytes := len(fileManifest.Encoded); manifestBytes > scheduler.TypicalManifestBytes {
		c.node.WithState(func(s *node.State) { s.Scheduler.SetManifestBytes(fileManifest.ID, manifestBytes) })
	}
	c.queueOffer(offer, fileManifest)
}

func (c *Contact) queueOffer(offer sentOffer, fileManifest *manifest.Manifest) {
	transfer := offer.transfer
	offer.offeredAt = time.Now()
	c.sender.offers = append(c.sender.offers, offer)
	c.streamer.unsentBytes.Add(countOfferedBytes(transfer))
	c.sendMessage(offerMessage{fileManifest, transfer.Indexes, transfer.Count})
	c.sender.preemptForArrival(c.outbound.window)
}

func (c *Contact) handleCapacity(capacity capacityMessage) {
	c.sender.isInvited = true
	c.notePeerPrefixes(capacity.Prefixes)
	capacity.Prefixes = c.streamer.getPeerBlocks().appendPieces(capacity.Prefixes)
	c.node.WithState(func(*node.State) { c.plan.UpdatePeer(scheduler.PeerState(capacity)) })
}

func (c *Contact) handleRequest(ranges requestMessage) error {
	s := &c.sender
	if s.answeredCount == len(s.offers) {
		return fmt.Errorf("%w: request without an offer", ErrProtocol)
	}
	offer := &s.offers[s.answeredCount]
	s.answeredCount++
	s.totalAnsweredCount++
	transfer := offer.transfer
	var admitted piece.IndexSet
	for i, r := range ranges {
		if i >= transfer.Count || !transfer.Indexes.Subtract(admitted).Contains(r.Index) ||
			r.FirstStripe >= transfer.Header.StripeCount() {
			return fmt.Errorf("%w: range %+v of file %s was not offered", ErrProtocol, r, transfer.Header.ID)
		}
		admitted.Add(r.Index)
	}
	c.streamer.releaseWindow(countOfferedBytes(transfer) - countRangeBytes(transfer.Header, ranges))
	if len(ranges) == 0 {
		return nil
	}
	offer.request = &streamRequest{source: c.getSource(transfer.Header.ID), header: transfer.Header, ranges: ranges}
	if !transfer.IsPrimary && !transfer.Header.ID.IsPush() && c.getTurn().MustAbort {
		offer.request.isPreempted.Store(true)
	}
	s.preemptIfSlow(s.answeredCount-1, c.outbound.window)
	select {
	case c.streamer.requests <- offer.request:
		return nil
	default:
		return fmt.Errorf("%w: offers were confirmed before their payload was sent", ErrProtocol)
	}
}

func (c *Contact) handleConfirm(count int) error {
	s := &c.sender
	if count > s.answeredCount {
		return fmt.Errorf("%w: %d offers confirmed, %d answered", ErrProtocol, count, s.answeredCount)
	}
	c.node.WithState(func(*node.State) {
		for _, offer := range s.offers[:count] {
			if offer.transfer.Header.ID.IsPush() {
				c.pushSender.finishOffer(offer)
			} else {
				c.plan.FinishTransfer(offer.transfer, offer.getSentIndexes())
				if offer.request != nil && offer.request.isPreempted.Load() {
					c.plan.ResumeTransfer(offer.transfer)
				}
			}
		}
	})
	s.offers = slices.Delete(s.offers, 0, count)
	s.answeredCount -= count
	return nil
}
