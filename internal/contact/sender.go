package contact

import (
	"errors"
	"fmt"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
)

const (
	// maxOpenOffers limits the offers in one direction that are not yet confirmed.
	maxOpenOffers = 4096
	// maxUnansweredOffers lets payload start while later offers are still being planned.
	maxUnansweredOffers = 256
)

// sender is the state of the pieces that leave this node.
type sender struct {
	// isInvited is set by the peer's first capacity message, which follows its acks and holdings.
	isInvited bool
	// next is planned but not yet offered, because the window is full or the peer outranks it.
	next *scheduler.Transfer
	// offers await confirmation, oldest first. The first answeredCount have had their request.
	offers        []sentOffer
	answeredCount int

	announcedRank, peerRank rankMessage
}

type sentOffer struct {
	transfer scheduler.Transfer
	admitted piece.IndexSet
}

func countOfferedBytes(transfer scheduler.Transfer) int64 {
	return int64(transfer.Count) * transfer.Header.PieceBytes()
}

func quantizeRank(transfer *scheduler.Transfer) rankMessage {
	if transfer == nil {
		return noRank
	}
	return rankMessage(scheduler.QuantizeRank(transfer.Rank))
}

// sendOffers offers transfers in rank order while the window has room and the peer has nothing
// better to use the shared radio for.
func (c *Contact) sendOffers() {
	s := &c.sender
	if !s.isInvited || c.streamer.source == nil {
		return
	}
	for c.planNext() && quantizeRank(s.next) >= s.peerRank && c.isWindowOpen() {
		c.sendOffer(*s.next)
		s.next = nil
	}
	if rank := quantizeRank(s.next); rank != s.announcedRank && c.receiver.sink != nil {
		s.announcedRank = rank
		c.sendMessage(rank)
	}
}

func (c *Contact) isWindowOpen() bool {
	openCount := len(c.sender.offers)
	return c.streamer.unsentBytes.Load() < c.streamer.windowBytes &&
		openCount < maxOpenOffers && openCount-c.sender.answeredCount < maxUnansweredOffers
}

// planNext reports whether there is a next transfer, and plans one if necessary.
func (c *Contact) planNext() bool {
	if c.sender.next == nil {
		c.node.WithState(func(s *node.State) {
			if transfer, ok := c.plan.PlanTransfer(s.Now()); ok {
				c.sender.next = &transfer
			}
		})
	}
	return c.sender.next != nil
}

func (c *Contact) sendOffer(transfer scheduler.Transfer) {
	fileManifest, err := c.streamer.source.GetManifest(transfer.Header.ID)
	if err != nil {
		if !errors.Is(err, piece.ErrNotFound) {
			c.logger.Error("manifest is unreadable", "file", transfer.Header.ID, "error", err)
		}
		c.node.WithState(func(*node.State) { c.plan.FinishTransfer(transfer, piece.IndexSet{}) })
		return
	}
	if manifestBytes := len(fileManifest.Encoded); manifestBytes > scheduler.TypicalManifestBytes {
		c.node.WithState(func(s *node.State) { s.Scheduler.SetManifestBytes(fileManifest.ID, manifestBytes) })
	}
	c.sender.offers = append(c.sender.offers, sentOffer{transfer: transfer})
	c.streamer.unsentBytes.Add(countOfferedBytes(transfer))
	c.sendMessage(offerMessage{fileManifest, transfer.Indexes, transfer.Count})
}

func (c *Contact) handleCapacity(capacity capacityMessage) {
	c.sender.isInvited = true
	c.node.WithState(func(*node.State) { c.plan.UpdatePeer(scheduler.PeerState(capacity)) })
}

func (c *Contact) handleRequest(ranges requestMessage) error {
	s := &c.sender
	if s.answeredCount == len(s.offers) {
		return fmt.Errorf("%w: request without an offer", ErrProtocol)
	}
	offer := &s.offers[s.answeredCount]
	s.answeredCount++
	transfer := offer.transfer
	for i, r := range ranges {
		if i >= transfer.Count || !transfer.Indexes.Subtract(offer.admitted).Contains(r.Index) ||
			r.FirstStripe >= transfer.Header.StripeCount() {
			return fmt.Errorf("%w: range %+v of file %s was not offered", ErrProtocol, r, transfer.Header.ID)
		}
		offer.admitted.Add(r.Index)
	}
	request := streamRequest{transfer.Header, ranges}
	c.streamer.releaseWindow(countOfferedBytes(transfer) - request.countBytes())
	if len(ranges) == 0 {
		return nil
	}
	select {
	case c.streamer.requests <- request:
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
			c.plan.FinishTransfer(offer.transfer, offer.admitted)
		}
	})
	s.offers = slices.Delete(s.offers, 0, count)
	s.answeredCount -= count
	return nil
}
