package contact

import (
	"errors"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
	"courier/internal/transport/link"
)

// hangUpDelay lets both nodes react to what a done contact has brought, such as a request.
const hangUpDelay = 2 * time.Second

var (
	// ErrHungUp ends a done contact over a link that is dialed at intervals.
	ErrHungUp = errors.New("done, and hung up until the next dial")
	// errOverBudget ends the reading of a request whose retransmissions have reached the reserve.
	errOverBudget = errors.New("the link's budget is used up")
)

// fileBudget is the state by which a limited link decides which files it can afford. The event loop owns it.
type fileBudget struct {
	// peerPrefixes has the stripe count of each cut piece in the peer's latest capacity message.
	peerPrefixes map[piece.ID]int
	// firstDoneAt is zero until the contact has been done.
	firstDoneAt time.Time
}

// describePeer returns the peer for the scheduler.
func (c *Contact) describePeer() scheduler.Peer {
	peer := scheduler.Peer{ID: c.peer.ID, Role: c.peer.Role, Kind: c.peer.Kind}
	if c.isLimited() {
		peer.Limit = &scheduler.LinkLimit{MinPriority: c.options.Link.MinPriority, CanAfford: c.canAffordFile, HasRoom: c.hasRoomForFile}
	}
	return peer
}

// getFileBytes returns what the budget has left for further transfers.
func (c *Contact) getFileBytes() int64 {
	return c.options.Link.GetFileBytes() - link.AddOverhead(c.streamer.unsentBytes.Load()+c.outbound.countBackgroundBytes())
}

func (c *Contact) notePeerPrefixes(prefixes []piece.Prefix) {
	if c.isLimited() {
		c.budget.peerPrefixes = map[piece.ID]int{}
		for _, prefix := range prefixes {
			c.budget.peerPrefixes[prefix.ID] = prefix.StripeCount
		}
	}
}

// countUnsentBytes returns the payload of count pieces with these indexes, without what the peer has of cut ones.
func (c *Contact) countUnsentBytes(header manifest.Header, indexes piece.IndexSet, count int) int64 {
	sizeBytes := int64(count) * header.PieceBytes()
	if len(c.budget.peerPrefixes) > 0 {
		for index := range indexes.All() {
			sizeBytes -= header.SealedOffset(min(c.budget.peerPrefixes[piece.ID{File: header.ID, Index: index}], header.StripeCount()))
		}
	}
	for _, prefix := range c.streamer.getPeerBlocks() {
		if prefix.File == header.ID && indexes.Contains(prefix.Index) {
			sizeBytes -= int64(prefix.length)
		}
	}
	return max(sizeBytes, 0)
}

func (c *Contact) fitsBudget(header manifest.Header, indexes piece.IndexSet, count int, isUrgent bool) bool {
	neededBytes := link.EstimateTransferBytes(c.countUnsentBytes(header, indexes, count))
	if !isUrgent {
		neededBytes += c.options.Link.GetUrgentBytes()
	}
	return neededBytes <= c.getFileBytes()
}

// hasRoomForFile implements [scheduler.LinkLimit.HasRoom]. Any goroutine may call it.
func (c *Contact) hasRoomForFile() bool {
	return link.EstimateTransferBytes(0)+c.options.Link.GetUrgentBytes() <= c.options.Link.GetFileBytes()
}

// canAffordPieces takes the node's mutex.
func (c *Contact) canAffordPieces(header manifest.Header, indexes piece.IndexSet, count int) bool {
	if !c.isLimited() {
		return true
	}
	isUrgent := header.ID.IsPush() && isSmallPush(header)
	c.node.WithState(func(s *node.State) { isUrgent = isUrgent || s.Scheduler.IsUrgent(header.ID) })
	return c.fitsBudget(header, indexes, count, isUrgent)
}

// canAffordFile implements [scheduler.LinkLimit.CanAfford]. The caller holds the node's mutex.
func (c *Contact) canAffordFile(header manifest.Header, indexes piece.IndexSet, count int) bool {
	isUrgent := c.plan.Scheduler().IsUrgent(header.ID)
	canAfford := c.fitsBudget(header, indexes, count, isUrgent)
	if !canAfford && isUrgent && c.options.OnUnaffordable != nil {
		c.options.OnUnaffordable(header)
	}
	return canAfford
}

// limitRequest returns ranges, or nothing if the budget lacks room for them. A sender that keeps to the terms never
// causes that, because it leaves the whole reserve and counts overhead. One of [Version2] knows no terms, so its rule is applied here.
func (c *Contact) limitRequest(header manifest.Header, admitted piece.IndexSet, ranges []piece.Range) (piece.IndexSet, []piece.Range) {
	if !c.isLimited() || len(ranges) == 0 {
		return admitted, ranges
	}
	neededBytes := countRangeBytes(header, ranges)
	for _, prefix := range c.receiver.partialBlocks {
		if prefix.File == header.ID {
			neededBytes -= int64(prefix.length)
		}
	}
	if r := &c.receiver; r.expectsPayload() {
		neededBytes += max(r.pendingBytes-(c.payload.byteCount.Load()-r.payloadBytesAtRequestStart), 0)
	}
	roomBytes := c.options.Link.GetOverdraftBytes()
	if c.options.Version == Version2 {
		neededBytes, roomBytes = link.EstimateTransferBytes(neededBytes), c.options.Link.GetFileBytes()
		for _, offer := range c.receiver.offers {
			if offer.requestedBytes > 0 {
				neededBytes += link.EstimateTransferBytes(0)
			}
		}
		if isUrgent := header.Priority == manifest.PriorityUrgent || header.ID.IsPush() && isSmallPush(header); !isUrgent {
			roomBytes -= c.options.Link.GetUrgentBytes()
		}
	}
	if neededBytes <= roomBytes {
		return admitted, ranges
	}
	c.node.WithState(func(*node.State) { c.plan.Release(header, admitted) })
	return piece.IndexSet{}, nil
}

// isSmallPush reports whether a push is as small as settings. It then counts as urgent, and otherwise as bulk.
func isSmallPush(header manifest.Header) bool { return header.SizeBytes <= pushAllowanceBytes }

// permitsPush reports whether the link may carry a push.
func (c *Contact) permitsPush(header manifest.Header) bool {
	if isSmallPush(header) {
		return !c.isLimited() || c.options.Link.MinPriority.Permits(manifest.PriorityUrgent)
	}
	return !c.isLimited() || c.options.Link.MinPriority.Permits(manifest.PriorityBulk)
}

// checkHangUp returns [ErrHungUp] when the link's owner should end the contact.
func (c *Contact) checkHangUp(now time.Time) error {
	isDone := func() bool { return c.GetStatus().IsDone }
	switch session := c.options.Link; {
	case session == nil || !session.ShouldHangUp() || !isDone():
	case c.budget.firstDoneAt.IsZero():
		c.budget.firstDoneAt = now
	case now.Sub(c.budget.firstDoneAt) >= hangUpDelay && session.TryHangUp(isDone):
		return ErrHungUp
	}
	return nil
}
