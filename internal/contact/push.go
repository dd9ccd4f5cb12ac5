package contact

import (
	"errors"
	"slices"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
)

const (
	// While data is waiting, pushes get pushAllowanceBytes of a contact and one pushShareDivisor-th of
	// its payload, so that settings reach a node whose contacts are always full.
	pushAllowanceBytes = 64 << 10
	pushShareDivisor   = 200
	// pushRetryInterval separates the offers of pieces that the peer has declined or failed to store.
	pushRetryInterval = time.Minute
)

// pieceSource and pieceSink are the parts of [piece.Source] and [piece.Sink] that move the pieces of one file.
type (
	pieceSource interface {
		GetManifest(id manifest.FileID) (*manifest.Manifest, error)
		ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error
	}
	pieceSink interface {
		ListResumable(id manifest.FileID) []piece.Range
		PrepareFile(m *manifest.Manifest) piece.CreateFunc
		Commit(awaitedFiles ...manifest.FileID) error
	}
)

// Pushes stores the pieces that travel from the base to other nodes, at a node of any role. They move
// in the same offers as data, one piece at a time. The methods with a [node.State] run under the
// node's mutex.
type Pushes interface {
	pieceSource
	pieceSink
	// PublishReport brings the node's own records about pushes up to date.
	PublishReport(s *node.State)
	// ListOffers returns an offer for each push that peer asks for, oldest first.
	ListOffers(s *node.State, peer fleet.NodeID) []scheduler.Transfer
	// Admit returns the range of the offer that this node requests, if any.
	Admit(s *node.State, offer scheduler.Offer, resumable []piece.Range) []piece.Range
}

// pushSender is the state of the pushes that leave this node.
type pushSender struct {
	// offers is the latest result of [Pushes.ListOffers].
	offers      []scheduler.Transfer
	isOfferOpen bool
	sentBytes   int64
	// offerCounts counts the offers of each push since countedSince.
	offerCounts  map[manifest.FileID]int
	countedSince time.Time
	// declinedIndexes has the pieces of each push's last offer that the peer has declined since countedSince.
	declinedIndexes map[manifest.FileID]piece.IndexSet
}

// getSource returns the store that sends a file.
func (c *Contact) getSource(id manifest.FileID) pieceSource {
	if id.IsPush() {
		return c.options.Pushes
	}
	return c.sender.source
}

// getSink returns the store that receives a file, or nil if this node has none.
func (c *Contact) getSink(id manifest.FileID) pieceSink {
	if id.IsPush() {
		return c.options.Pushes
	}
	return c.receiver.sink
}

// commitStores commits the stores that have received pieces, and waits for the outcome of files.
func (c *Contact) commitStores(files []manifest.FileID) (err error) {
	if slices.ContainsFunc(files, manifest.FileID.IsPush) {
		// The failure is in the push store's own warning. It must not hold back data.
		_ = c.options.Pushes.Commit()
	}
	if c.receiver.sink == nil {
		return nil
	}
	c.node.FlushBeforeCommit()
	return c.receiver.sink.Commit(slices.DeleteFunc(files, manifest.FileID.IsPush)...)
}

func (c *Contact) updatePushes(s *node.State) {
	if c.options.Pushes != nil {
		c.options.Pushes.PublishReport(s)
		c.pushSender.offers = c.options.Pushes.ListOffers(s, c.peer.ID)
	}
}

// offerPush offers one piece of a push, if no data needs the link in either direction or the piece is
// within the share of pushes.
func (c *Contact) offerPush() {
	p := &c.pushSender
	if len(p.offers) == 0 || p.isOfferOpen || len(c.sender.offers) >= maxOpenOffers {
		return
	}
	if time.Since(p.countedSince) >= pushRetryInterval {
		p.offerCounts, p.countedSince = map[manifest.FileID]int{}, time.Now()
		p.declinedIndexes = map[manifest.FileID]piece.IndexSet{}
	}
	shareBytes := pushAllowanceBytes + (c.payload.byteCount.Load()+c.streamer.sentBytes.Load())/pushShareDivisor
	for _, transfer := range p.offers {
		id := transfer.Header.ID
		isSuspended := p.offerCounts[id] >= maxPushOffers(transfer) || transfer.Indexes.Subtract(p.declinedIndexes[id]).IsEmpty()
		isSuspended = isSuspended || !c.permitsPush(transfer.Header) ||
			!c.canAffordPieces(transfer.Header, transfer.Indexes, min(transfer.Indexes.Len(), int(transfer.Header.K)))
		if isSuspended || c.isDataWaiting() && p.sentBytes+countOfferedBytes(transfer) > shareBytes {
			continue
		}
		p.offerCounts[id]++
		pushManifest, err := c.options.Pushes.GetManifest(id)
		if err == nil {
			p.isOfferOpen = true
			p.sentBytes += countOfferedBytes(transfer)
			c.queueOffer(sentOffer{transfer: transfer}, pushManifest)
			return
		}
		if !errors.Is(err, piece.ErrNotFound) {
			c.logger.Error("manifest is unreadable", "file", id, "error", err)
		}
	}
}

// maxPushOffers allows a second attempt for each piece.
func maxPushOffers(transfer scheduler.Transfer) int { return 2 * int(transfer.Header.K) }

func (c *Contact) isDataWaiting() bool {
	isData := func(offer receivedOffer) bool { return !offer.manifest.ID.IsPush() }
	return c.sender.next != nil || len(c.sender.offers) > 0 || c.sender.peerRank != noRank ||
		len(c.receiver.unanswered) > 0 || slices.ContainsFunc(c.receiver.offers, isData)
}

// admitPush returns the piece of a push that this node requests, if any.
func (c *Contact) admitPush(offer offerMessage) (admitted piece.IndexSet, ranges []piece.Range) {
	resumable := c.options.Pushes.ListResumable(offer.manifest.ID)
	c.node.WithState(func(s *node.State) {
		ranges = c.options.Pushes.Admit(s, scheduler.Offer{Header: offer.manifest.Header, Indexes: offer.indexes, Count: offer.count}, resumable)
	})
	return piece.CollectIndexes(ranges), ranges
}

// finishOffer reports that the peer has confirmed the open offer.
func (p *pushSender) finishOffer(offer sentOffer) {
	p.isOfferOpen, p.offers = false, nil
	if offer.request == nil {
		id := offer.transfer.Header.ID
		p.declinedIndexes[id] = offer.transfer.Indexes
		p.offerCounts[id]-- // It was no attempt to send a piece.
	}
}
