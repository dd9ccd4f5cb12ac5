// Package custody is what a node knows about the fleet: signed records that spread by gossip and
// merge in any order. It does no I/O and verifies no signature.
//
// A [Fact] is permanent, and only facts can make a node delete data. A [Hint] describes its author's
// present state; a wrong or stale hint costs time, never a file.
//
// Two ledgers synchronize by building a [Summary] of each other with [Ledger.BeginExchange], after which each sends
// the records that [Ledger.ListMissing] returns and passes what it receives to [Ledger.Merge].
package custody

import (
	"cmp"
	"iter"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Ledger holds the newest known records. It is not safe for concurrent use. Iteration order depends
// only on the calls made, so simulations are reproducible.
type Ledger struct {
	self   *author
	signer manifest.Signer

	facts              []*Record // ascending by kind and subject
	factKeys           []factKey // parallel to facts, so that a search reads no record
	delivered, settled growingSet
	archival           archivalIndex
	marks              map[fleet.NodeID]Mark
	ownRuns            []Run // the published RunOrder of this run; nil until DeclareRun
	// restoredEpochs is the argument of DeclareRun.
	restoredEpochs []fleet.Epoch

	authors    []*author // ascending by ID
	authorByID map[fleet.NodeID]*author
	index      authorIndex
	// requesters have had a baseRequest, and queriers a [PieceQuery]. Both ascend by ID.
	requesters, queriers []*author
	holders              map[Chunk]*chunkHolders
	inherited            map[hintKey]*Record   // the hints of earlier runs that this run has published again
	hasChangedRequest    map[fleet.NodeID]bool // by station, apart from marks
	requests             requestIndex
	oversized            []*Record
	successor            successorBase
	hintBytes            int // the memory of the other nodes' hints

	// hintCounts has the number of hints about each station that has any.
	hintCounts map[fleet.NodeID]int
	// fleetWideNodes are those whose certificates every node gets: the bases, and the nodes that were replaced.
	fleetWideNodes []fleet.NodeID
	knownRoster    rosterState
	// scopeRevision is positive, and increases when a contact may have come to concern another station.
	scopeRevision uint64
	// prunedAt is the time at which [Ledger.PruneHints] last acted.
	prunedAt fleet.Time
	// unsettledCount increases whenever files may have left [Ledger.Settled].
	unsettledCount uint64

	// FindRole returns the role in the certificate of node, or 0. It is set before the first merge.
	FindRole func(node fleet.NodeID) fleet.Role
	// IsEarlierRun, if not nil, reports whether this node's run a is known to precede its run b. Generations do
	// not show that, because they start again after the loss of a store.
	IsEarlierRun func(a, b fleet.Epoch) bool

	counter   uint64
	revision  uint64
	changes   changeLog
	conflicts conflictCounter
	watchers  []func(removed, added *Record)

	settledWatchers []func(added IDSet)
}

// NewLedger returns an empty ledger for one run of the node self. With a nil signer, its records
// have zero signatures.
func NewLedger(self fleet.NodeID, epoch fleet.Epoch, signer manifest.Signer) *Ledger {
	l := &Ledger{signer: signer, authorByID: map[fleet.NodeID]*author{}, holders: map[Chunk]*chunkHolders{}}
	l.index.byStation = map[fleet.NodeID][]*author{}
	l.inherited, l.hasChangedRequest = map[hintKey]*Record{}, map[fleet.NodeID]bool{}
	l.requests.byRecipient = map[fleet.NodeID]Request{}
	l.marks = map[fleet.NodeID]Mark{}
	l.changes.start, l.scopeRevision, l.hintCounts = 1, 1, map[fleet.NodeID]int{}
	l.FindRole = func(fleet.NodeID) fleet.Role { return 0 }
	l.self = l.ensureAuthor(self)
	l.self.incarnation = Incarnation{Generation: 1, Epoch: epoch}
	return l
}

// Revision increases with every change.
func (l *Ledger) Revision() uint64 { return l.revision }

// Watch calls watcher after each change, with the record that left the ledger, the record that
// entered it, or both. watcher must not modify the ledger.
func (l *Ledger) Watch(watcher func(removed, added *Record)) {
	l.watchers = append(l.watchers, watcher)
}

func (l *Ledger) notifyWatchers(removed, added *Record) {
	l.revision++
	l.indexOversized(removed, added)
	l.indexBaseRequests(cmp.Or(added, removed))
	for _, watcher := range l.watchers {
		watcher(removed, added)
	}
}

// HasExpiry reports whether an expiry names id, even if an ack does too.
func (l *Ledger) HasExpiry(id manifest.FileID) bool {
	containsID := func(record *Record) bool { return record.Body.(*Expiry).Files.Contains(id) }
	return slices.ContainsFunc(l.listFactsAbout(KindExpiry, id.Station), containsID) || slices.ContainsFunc(l.listFactsAbout(KindExpiry, 0), containsID)
}

// ListOvertakenExpiries returns the files that have both an expiry and an ack.
func (l *Ledger) ListOvertakenExpiries() (files IDSet) {
	for _, record := range l.listFacts(KindExpiry) {
		files = files.Union(record.Body.(*Expiry).Files)
	}
	return files.Intersect(l.delivered.IDSet)
}

// GetGeneration returns the generation in which this node publishes its hints.
func (l *Ledger) GetGeneration() uint64 { return l.self.incarnation.Generation }

// Records iterates over all records, in an order in which [Ledger.Merge] restores them.
func (l *Ledger) Records() iter.Seq[*Record] {
	urgent, other := l.ListMissing(NewSummary(fleet.Authority))
	return slices.Values(append(urgent, other...))
}

// Merge adds a record whose signature and authorization the caller has checked, and reports whether
// the ledger changed. Merging is commutative and idempotent.
func (l *Ledger) Merge(record *Record) bool {
	revision := l.revision
	switch body := record.Body.(type) {
	case Fact:
		l.mergeFact(record, body)
	case Hint:
		l.mergeHint(record, body)
	}
	return l.revision != revision
}
