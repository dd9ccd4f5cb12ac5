// Package backlog keeps the members of a station, which are the small files of a long backlog, and the bundles that carry
// them. Its memory grows with the spool files and the bundles, and the members themselves are rows of the version table.
//
// A member is pending from its commit until its ack or expiry. It then stays as a kept copy until all of its batch can go.
// A pending member waits, or is in exactly one offered bundle. A bundle that cannot go on is retired, and its pending
// members wait again.
//
// Whatever else a file can need, such as a repair, a resend or a higher priority, the backlog leaves to the store: it
// unbundles the batch, whose members then travel alone under their own IDs. docs/formats/station.md describes the files.
package backlog

import (
	"crypto/hpke"
	"iter"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/spool"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// SpoolSuffix ends the name of a spool file.
const SpoolSuffix = ".spool"

// Totals sums members, or a change of them.
type Totals struct {
	// Pending has the sizes of the payloads.
	Pending history.Total
	// KeptBytes is the payloads of the KeptBatchCount batches that have no pending member.
	KeptBytes      int64
	KeptBatchCount int
}

// Store is the station's store as the backlog sees it. It may call the methods of the backlog that only read.
type Store interface {
	// AddTotals reports a change.
	AddTotals(change Totals)
	// TakeOver makes the files of a spool file the store's own. It applies change in the same step.
	TakeOver(spoolName string, described directory.Directory, change Totals)
	// ReportUnreadable reports a spool file of which neither the table nor its directory can name the files.
	ReportUnreadable(spoolName string)

	// OfferBundle and WithdrawBundle start and end the time in which a bundle may be sent.
	OfferBundle(header manifest.Header)
	WithdrawBundle(id manifest.FileID)
}

// Options configures [Open]. Every field is required.
type Options struct {
	FS        vfs.FS
	TablePath string
	Logger    *slog.Logger
	Now       func() time.Time

	Self    fleet.NodeID
	Epoch   fleet.Epoch
	Signer  manifest.Signer
	BaseKey hpke.PublicKey
	// MinPieceBytes is the argument of [manifest.ChooseK].
	MinPieceBytes int64

	Store  Store
	Spools *spool.Directory
	// History has the settled members.
	History *history.History
}

// batch is the members of one spool file.
type batch struct {
	versions.Batch
	pending history.Total
	// carriers has the offered bundles with members of the batch. They need its spool file.
	carriers []*closedBundle
	// mergedInto is set when the batch leaves by a merge. It is guarded by Backlog.tableMutex.
	mergedInto *batch
}

func (b *batch) getIDs() custody.IDSet { return custody.NewIDRange(b.First, b.Count) }

func collectIDs(batches []*batch) custody.IDSet {
	var ids custody.IDSetBuilder
	for _, current := range batches {
		ids.AddRange(current.First, current.Count)
	}
	return ids.Build()
}

func (b *batch) getTotals() Totals {
	if b.pending.FileCount == 0 {
		return Totals{KeptBytes: b.PayloadBytes, KeptBatchCount: 1}
	}
	return Totals{Pending: b.pending}
}

func (t Totals) subtract(other Totals) Totals {
	return Totals{
		history.Total{
			FileCount: t.Pending.FileCount - other.Pending.FileCount, SizeBytes: t.Pending.SizeBytes - other.Pending.SizeBytes,
			SavedBytes: t.Pending.SavedBytes - other.Pending.SavedBytes,
		},
		t.KeptBytes - other.KeptBytes, t.KeptBatchCount - other.KeptBatchCount,
	}
}

// Backlog is safe for concurrent use.
type Backlog struct {
	options Options

	// Locks are taken in the order of their declaration. changeMutex serializes all changes except [Backlog.AddBatch].
	changeMutex sync.Mutex
	bundleCount uint32 // IDs issued in this epoch
	closedAt    map[bundling.Class]time.Time
	// removed has the batches that have left the backlog and still have rows.
	removed []*batch
	// syncedNumber is that of the newest batch at the last sync of the table.
	syncedNumber  int64
	scrub         scrubProgress
	mergeFailedAt time.Time

	tableMutex sync.RWMutex    // held for writing while the table is replaced
	table      *versions.Table // nil until it is needed

	mutex       sync.Mutex // No other lock is taken while it is held.
	batches     []*batch   // in the order of their IDs
	batchNumber int64      // the highest
	pending     custody.IDSet
	waiting     map[bundling.Class]custody.IDSet
	// kept has the members of the batches that have no pending one.
	kept    custody.IDSet
	bundles map[manifest.FileID]*closedBundle
	// offeredCounts counts the offered bundles by priority.
	offeredCounts [manifest.PriorityBulk + 1]int
	// rejected and held belong to [Backlog.SetRejected].
	rejected map[manifest.FileID]custody.IDSet
	held     custody.IDSet
	// unreadable has the batches that a rebuilt table lacks.
	unreadable []*batch
	// revision counts the changes of pending and of bundles.
	revision uint64
}

// findIndex returns the index of the first batch that does not end before id. It requires b.mutex.
func (b *Backlog) findIndex(id manifest.FileID) int {
	return sort.Search(len(b.batches), func(index int) bool { return b.batches[index].GetID(b.batches[index].Count-1).Compare(id) >= 0 })
}

// findBatch returns the batch of id, or nil. It requires b.mutex.
func (b *Backlog) findBatch(id manifest.FileID) *batch {
	if index := b.findIndex(id); index < len(b.batches) && b.batches[index].First.Compare(id) <= 0 {
		return b.batches[index]
	}
	return nil
}

// A run is consecutive members of one batch.
type run struct {
	*batch
	firstIndex, count int
}

// iterateRuns iterates over the members among ids in ascending order. It requires b.mutex.
func (b *Backlog) iterateRuns(ids custody.IDSet) iter.Seq[run] {
	return func(yield func(run) bool) {
		for first, last := range ids.Ranges() {
			for _, found := range b.batches[b.findIndex(first):] {
				if found.First.Compare(last) > 0 {
					break
				}
				start := int64(max(first.Sequence, found.First.Sequence)) - int64(found.First.Sequence)
				end := min(int64(last.Sequence)-int64(found.First.Sequence)+1, int64(found.Count))
				if !yield(run{found, int(start), int(end - start)}) {
					return
				}
			}
		}
	}
}

// listBatches returns the batches that have a member among ids, in ascending order.
func (b *Backlog) listBatches(ids custody.IDSet) (batches []*batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for r := range b.iterateRuns(ids) {
		if len(batches) == 0 || batches[len(batches)-1] != r.batch {
			batches = append(batches, r.batch)
		}
	}
	return batches
}

// AddBatch makes the entries of a durable spool file pending members, and returns their totals, which it does not report
// to the store. isAdded is false if they are not members, or if the table cannot take them.
func (b *Backlog) AddBatch(spoolName string, entries []directory.Entry) (_ Totals, isAdded bool) {
	summary, isBatch := versions.SummarizeBatch(spoolName, entries)
	if !isBatch {
		return Totals{}, false
	}
	added := newBatch(summary)
	if len(b.listBatches(added.getIDs())) > 0 { // It is a copy of a spool file.
		return Totals{}, false
	}
	totals := added.getTotals()
	err := b.useTable(func(table *versions.Table) error {
		b.mutex.Lock()
		b.batchNumber++
		added.Number = b.batchNumber
		b.mutex.Unlock()
		if err := table.InsertBatch(&added.Batch, entries); err != nil {
			return err
		}
		b.mutex.Lock() // within useTable, so that a rebuild has either the batch or none of its rows
		defer b.mutex.Unlock()
		b.batches = slices.Insert(b.batches, b.findIndex(added.First), added)
		b.pending = b.pending.Union(added.getIDs())
		b.waiting[added.Class] = b.waiting[added.Class].Union(added.getIDs())
		b.revision++
		return nil
	})
	if err != nil {
		b.options.Logger.Warn("the version table cannot take new files, which travel alone instead", "spool", spoolName, "error", err)
	}
	return totals, err == nil
}

func newBatch(summary versions.Batch) *batch {
	return &batch{Batch: summary, pending: history.Total{FileCount: summary.Count, SizeBytes: summary.PayloadBytes, SavedBytes: summary.SavedBytes}}
}

// removeBatches takes batches out of memory, and queues the deletion of their rows. It requires b.changeMutex.
func (b *Backlog) removeBatches(batches []*batch) {
	if len(batches) == 0 {
		return
	}
	isRemoved := make(map[*batch]bool, len(batches))
	for _, removed := range batches {
		isRemoved[removed] = true
	}
	ids := collectIDs(batches)
	b.removed = append(b.removed, batches...)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batches = slices.DeleteFunc(b.batches, func(other *batch) bool { return isRemoved[other] })
	b.kept = b.kept.Subtract(ids)
	b.removePending(ids)
}

// removePending requires b.mutex.
func (b *Backlog) removePending(ids custody.IDSet) {
	b.pending = b.pending.Subtract(ids)
	for class, waiting := range b.waiting {
		b.waiting[class] = waiting.Subtract(ids)
	}
	b.revision++
}

// GetPendingIDs returns the pending members.
func (b *Backlog) GetPendingIDs() custody.IDSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pending
}

// GetRevision returns a number that changes whenever the pending members or the bundles do.
func (b *Backlog) GetRevision() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.revision
}

// IsEmpty reports whether there is no member, pending or settled.
func (b *Backlog) IsEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.batches) == 0
}

// Contains reports whether id is a member, pending or settled, or a bundle.
func (b *Backlog) Contains(id manifest.FileID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.bundles[id] != nil || b.findBatch(id) != nil
}
