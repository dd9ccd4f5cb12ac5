package contact

import (
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/storage/vfs"
)

const (
	// minCommitBytes keeps the holdings that follow each commit, up to 3 kB, near 1% of the payload.
	minCommitBytes = 256 << 10
	// minCommitInterval keeps fsyncs from interrupting the large writes of a fast link.
	minCommitInterval = 100 * time.Millisecond
	// checkpointInterval separates the commits within an offer, and so limits what a power loss costs.
	checkpointInterval = 300 * time.Millisecond
	// On a slow disk, commits begin commitIntervalFactor times their duration apart, but at most maxCommitInterval. Each
	// costs a hard disk five seeks and three cache flushes. See journal/long-runs.md.
	commitIntervalFactor = 20
	maxCommitInterval    = 4 * time.Second
)

type commitResult struct {
	offerCount int
	duration   time.Duration
	err        error
}

// isCommitDue reports whether the received payload should be committed now. While more is on its
// way a small group waits for it, at most until the next tick.
func (c *Contact) isCommitDue() bool {
	r := &c.receiver
	hasEndedOffers, interval := r.endedCount > r.committedCount, checkpointInterval
	switch {
	case r.isCommitting:
		return false
	case !r.expectsPayload():
		return hasEndedOffers
	case hasEndedOffers:
		interval = minCommitInterval
	}
	interval = max(interval, r.getCommitSpacing())
	return c.payload.byteCount.Load()-r.payloadBytesAtCommit >= minCommitBytes && time.Since(r.commitTime) >= interval
}

// isCheckpointDue is isCommitDue at a tick, which commits any amount: the finished pieces of an offer may take minutes.
func (c *Contact) isCheckpointDue() bool {
	r := &c.receiver
	return r.expectsPayload() && !r.isCommitting && time.Since(r.commitTime) >= r.getCommitSpacing()
}

func (r *receiver) getCommitSpacing() time.Duration {
	return min(commitIntervalFactor*r.commitDuration, maxCommitInterval)
}

// startCommit commits, in the background, the offers that have ended since the last commit began.
// The duration of one commit thus sets the size of the next group.
func (c *Contact) startCommit() {
	r := &c.receiver
	r.isCommitting, r.commitTime, r.payloadBytesAtCommit = true, time.Now(), c.payload.byteCount.Load()
	offerCount := r.endedCount - r.committedCount
	files := listOfferedFiles(r.offers[r.committedCount:r.endedCount])
	c.workers.Go(func() {
		start := time.Now()
		err := c.commitStores(files)
		c.commitResults <- commitResult{offerCount, time.Since(start), err}
	})
}

func listOfferedFiles(offers []receivedOffer) (ids []manifest.FileID) {
	for _, offer := range offers {
		ids = append(ids, offer.manifest.ID)
	}
	return ids
}

func (c *Contact) finishCommit(result commitResult) {
	c.needsUpdate = true
	c.receiver.isCommitting, c.receiver.commitDuration = false, result.duration
	c.receiver.committedCount += result.offerCount
	c.updateAckQueue(time.Now())
	if result.err != nil {
		c.reportStoreResult(result.err)
	}
}

func (c *Contact) reportStoreResult(err error) {
	c.node.ReportResult(node.OperationReceive, err)
	if err != nil && c.backoff.deadline.IsZero() && c.options.OnStoreError != nil {
		c.options.OnStoreError()
	}
	if vfs.IsNoSpace(err) && !c.backoff.isDiskFull {
		c.backoff.isDiskFull = true
		c.backoff.start()
		c.sendCapacity()
	}
}

// releaseCommitted returns the reservations of the committed offers to the scheduler, and reports
// whether all that they admitted was stored. The holdings have been published.
func (c *Contact) releaseCommitted(s *node.State) (isStored bool) {
	storedCount, failedCount := 0, 0
	for _, offer := range c.receiver.offers[:c.receiver.committedCount] {
		c.plan.Release(offer.manifest.Header, offer.admitted)
		switch id := offer.manifest.ID; {
		case offer.admitted.IsEmpty(), id.IsPush():
		case s.Ledger.Settled().Contains(id) || offer.admitted.Subtract(c.findOwnIndexes(s.Ledger, offer)).IsEmpty():
			storedCount++
		case offer.isAborted:
			c.backoff.start()
		default:
			failedCount++
			c.backoff.start()
		}
	}
	return storedCount > 0 && failedCount == 0
}

func (c *Contact) findOwnIndexes(ledger *custody.Ledger, offer receivedOffer) piece.IndexSet {
	chunk, offset := custody.LocateFile(offer.manifest.ID)
	if holdings := ledger.GetHoldings(c.node.Identity.ID, chunk); holdings != nil {
		return holdings.FindIndexes(offset)
	}
	return piece.IndexSet{}
}

// confirmCommitted must follow the records that show the outcome of the committed offers.
func (c *Contact) confirmCommitted() {
	r := &c.receiver
	if r.committedCount == 0 {
		return
	}
	c.sendMessage(confirmMessage(r.committedCount))
	r.offers = slices.Delete(r.offers, 0, r.committedCount)
	r.endedCount -= r.committedCount
	r.committedCount = 0
}
