package simulator

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// transfer is an answered offer whose pieces cross the link one after another.
type transfer struct {
	link     *link
	sender   *endpoint
	file     *file
	offer    scheduler.Transfer
	admitted piece.IndexSet

	// The pieces that have not arrived: first resumed, then whole.
	resumed []piece.Range
	whole   piece.IndexSet
	// startSeconds is when the first of them starts, minus the link's overtakenSeconds.
	startSeconds float64
	// slowdown is the factor by which the devices of the ends prolong the transfer.
	slowdown float64
}

// fillQueue plans and admits transfers, from the end with the higher rank first, until the link is
// busy up to untilSeconds.
func (l *link) fillQueue(untilSeconds float64) {
	planOffer := func(e *endpoint) {
		if e.nextOffer, e.hasNextOffer = e.contact.PlanTransfer(e.getTime()); e.hasNextOffer {
			e.nextFile = e.store.findFile(e.nextOffer.Header.ID).file
			l.sendRecords(e, e.ledger.ListBeforeOffer(e.peerSummary, e.nextOffer.Header.ID.Station))
		}
	}
	for _, e := range l.listEnds() {
		if !e.hasNextOffer {
			planOffer(e)
		}
	}
	for l.busyUntilSeconds < untilSeconds {
		sender := l.selectSender()
		if !sender.hasNextOffer || !hasTurn(sender) {
			return
		}
		l.queueTransfer(sender, sender.contact.StartTransfer(sender.nextOffer))
		planOffer(sender)
	}
}

// selectSender returns the end whose next offer has the higher rank. Daemons compare only the binary
// exponents of ranks, and share the link when those are equal. The baselines, whose ranks are
// negative, get an exact comparison.
func (l *link) selectSender() *endpoint {
	a, b := &l.ends[0], &l.ends[1]
	if !a.hasNextOffer || b.hasNextOffer && b.nextOffer.Rank > a.nextOffer.Rank {
		a, b = b, a
	}
	if b.hasNextOffer && b.nextOffer.Rank > 0 && scheduler.QuantizeRank(a.nextOffer.Rank) == scheduler.QuantizeRank(b.nextOffer.Rank) {
		if b.tiedBytes < a.tiedBytes {
			a = b
		}
		a.tiedBytes += int64(a.nextOffer.Count) * a.nextOffer.Header.PieceBytes()
	}
	return a
}

// queueTransfer has the receiver answer offer, and reserves link time for what it admits.
func (l *link) queueTransfer(sender *endpoint, offer scheduler.Transfer) {
	f, receiver := sender.nextFile, sender.peer
	t := &transfer{link: l, sender: sender, file: f, offer: offer, slowdown: 1, resumed: receiver.store.listResumable(f)}
	resumable := piece.CollectIndexes(t.resumed)
	t.admitted = receiver.contact.Admit(scheduler.Offer{
		Header: f.header, Indexes: offer.Indexes, Count: offer.Count, ManifestBytes: scheduler.TypicalManifestBytes,
	}, t.resumed)
	receiver.applyEviction()
	if t.admitted.Len() > offer.Count || !t.admitted.Subtract(offer.Indexes).IsEmpty() {
		receiver.reportViolation("%s admitted pieces %v of %s from an offer of %d of %v", receiver.Name, t.admitted, f.Path, offer.Count, offer.Indexes)
	}
	if t.admitted.Len() < offer.Count {
		receiver.recordRefusal(t)
	}
	readable := sender.readPieces(f, t.admitted)
	t.whole = readable.Subtract(resumable)
	t.resumed = slices.DeleteFunc(t.resumed, func(r piece.Range) bool { return !readable.Contains(r.Index) })

	l.meter.spendBytes(estimateTransferBytes(f.header, t.admitted.Len()))
	controlBytes := int64(offerBytes + len(f.Path))
	l.countBytes(controlBytes, 0)
	l.busyUntilSeconds = max(l.busyUntilSeconds, l.getSeconds()) + float64(controlBytes)/l.BytesPerSecond()
	t.reserveDevices(t.getRemainingSeconds())
	t.startSeconds = l.busyUntilSeconds - l.overtakenSeconds
	l.busyUntilSeconds += t.getRemainingSeconds()
	l.queue = append(l.queue, t)
}

// readPieces returns those of indexes that the node can send. Reading reveals damaged pieces.
func (n *node) readPieces(f *file, indexes piece.IndexSet) piece.IndexSet {
	if damaged := n.store.damaged[f].Intersect(indexes); !damaged.IsEmpty() {
		n.discardPieces(f, damaged)
	}
	if n.role != fleet.RoleStation {
		return indexes.Intersect(n.store.getIndexes(f.header.ID))
	}
	if n.store.findFile(f.header.ID) != nil {
		return indexes
	}
	return piece.IndexSet{}
}

// measurePiece returns the bytes on the link of a piece that starts at firstStripe.
func (t *transfer) measurePiece(firstStripe int) (controlBytes, payloadBytes int64) {
	if payloadBytes = t.file.pieceBytes; firstStripe > 0 {
		payloadBytes -= t.file.header.SealedOffset(firstStripe)
	}
	return pieceFramingBytes + frameBytes*int64(t.file.stripeCount-firstStripe), payloadBytes
}

func (t *transfer) getPieceSeconds(firstStripe int) float64 {
	controlBytes, payloadBytes := t.measurePiece(firstStripe)
	return t.slowdown * float64(controlBytes+payloadBytes) / t.link.BytesPerSecond()
}

// getRemainingSeconds returns the link time of the pieces that have not arrived.
func (t *transfer) getRemainingSeconds() float64 {
	seconds := float64(t.whole.Len()) * t.getPieceSeconds(0)
	for _, r := range t.resumed {
		seconds += t.getPieceSeconds(r.FirstStripe)
	}
	return seconds
}

// getElapsedSeconds returns the link time that the first missing piece has had.
func (t *transfer) getElapsedSeconds() float64 {
	return max(t.link.getSeconds()-t.link.overtakenSeconds-t.startSeconds, 0)
}

// receiveTransfers commits the pieces that have arrived, and removes and returns the transfers
// that have no more.
func (l *link) receiveTransfers() (finished []*transfer) {
	if len(l.queue) == 0 {
		return nil
	}
	finishedCount := 0
	for finishedCount < len(l.queue) && l.queue[finishedCount].receivePieces() {
		finishedCount++
	}
	finished, l.queue = l.queue[:finishedCount], l.queue[finishedCount:]
	for _, e := range l.listEnds() {
		e.commit()
	}
	return finished
}

// receivePieces stores the pieces that have arrived, and reports whether all have.
func (t *transfer) receivePieces() bool {
	var arrived piece.IndexSet
	for len(t.resumed) > 0 && t.transmitPieces(t.resumed[0].FirstStripe, 1) == 1 {
		arrived.Add(t.resumed[0].Index)
		t.resumed = t.resumed[1:]
	}
	if len(t.resumed) == 0 {
		arrived = arrived.Union(t.whole.TakeLowest(t.transmitPieces(0, t.whole.Len())))
		t.whole = t.whole.Subtract(arrived)
	}
	if !arrived.IsEmpty() {
		receiver, arrivalSeconds := t.sender.peer, t.startSeconds+t.link.overtakenSeconds
		receiver.conflictsAgedSeconds = arrivalSeconds
		receiver.receivePieces(t.file, arrived, arrivalSeconds)
	}
	return len(t.resumed) == 0 && t.whole.IsEmpty()
}

// transmitPieces accounts for up to maxCount pieces that start at firstStripe, and returns how many
// have arrived.
func (t *transfer) transmitPieces(firstStripe, maxCount int) int {
	pieceSeconds := t.getPieceSeconds(firstStripe)
	count := int64(min(t.getElapsedSeconds()/pieceSeconds, float64(maxCount)))
	t.startSeconds += float64(count) * pieceSeconds
	controlBytes, payloadBytes := t.measurePiece(firstStripe)
	t.countBytes(count*controlBytes, count*payloadBytes)
	return int(count)
}

// keepPrefix stores the complete blocks of the piece that a cut interrupts.
func (t *transfer) keepPrefix() {
	header, receiver := t.file.header, t.sender.peer
	var interrupted piece.Range
	if len(t.resumed) > 0 {
		interrupted = t.resumed[0]
	} else {
		interrupted.Index = slices.Collect(t.whole.All())[0]
	}
	t.sender.contact.NoteCutPiece(piece.ID{File: header.ID, Index: interrupted.Index})
	sentBytes := int64(t.getElapsedSeconds() * t.link.BytesPerSecond() / t.slowdown)
	t.countBytes(0, sentBytes)
	blockCount := int(sentBytes / int64(frameBytes+header.SealedBlockSize(0)))
	stripeCount := min(interrupted.FirstStripe+blockCount, header.StripeCount()-1)
	if stripeCount > 0 && receiver.fullDiskCount == 0 && !receiver.ledger.IsSettled(header.ID) {
		receiver.store.setPrefix(t.file, interrupted.Index, stripeCount)
	}
}

func (t *transfer) countBytes(controlBytes, payloadBytes int64) {
	t.link.countBytes(controlBytes, payloadBytes)
	t.sender.recordPayload(t, payloadBytes)
}

// confirm ends the transfer at both ends, after the receiver's holdings have reached the sender.
func (t *transfer) confirm() {
	t.sender.peer.contact.Release(t.file.header, t.admitted)
	t.sender.contact.FinishTransfer(t.offer, t.admitted)
	if t.sender.role == fleet.RoleStation {
		t.sender.checkProtection(t.file)
	}
}
