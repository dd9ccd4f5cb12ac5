// Package delivery gives verified files their places in the output tree, records them in the history exactly once,
// and answers every later question about them. It knows nothing of pieces.
//
// A batch is delivered under [Registry.LockTree] by [Registry.PlanBatch], [Registry.PublishBatch], [Registry.MarkRenamed]
// and [Registry.LogRenamed]. Package placement makes the decisions.
package delivery

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"courier/internal/base/store/idfile"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// Staging is the owner of the files that are on their way to delivery.
type Staging interface {
	// LogIntents durably records that each of batch is about to be renamed, or else sets its error.
	LogIntents(batch []*Delivery)
	// FinishLogging reports the result of [Registry.LogRenamed] for batch. Without an error, it may be acked.
	FinishLogging(batch []*Delivery, err error)
	// FinishImport reports the files that have entered the history from imported rows.
	FinishImport(custody.IDSet)
	// ResumeDeferred reports that a pin has ended, or else that one has timed out.
	ResumeDeferred(isUnpinned bool)
}

// Options configures [New].
type Options struct {
	FS      vfs.FS
	Layout  tree.Layout
	Tree    *tree.Tree
	Staging Staging
	// CompareRuns is [custody.Ledger.CompareRuns].
	CompareRuns func(station fleet.NodeID, a, b fleet.Epoch) int
	Restore     RestoreState
	// GetRestoredAt, if not nil, returns when the base last noticed a restore.
	GetRestoredAt func() time.Time
	Logger        *slog.Logger
}

// Registry has the delivered files. It is safe for concurrent use.
type Registry struct {
	options  Options
	fs       vfs.FS
	layout   tree.Layout
	tree     *tree.Tree
	lifetime context.Context
	history  *history.History
	// Events is notified when a file may need the hook.
	Events concurrency.Signal

	displaced          idfile.Set
	pruned             idfile.Set
	prunedAbsent       idfile.Set // versions that were absent during a pruning
	redundant          idfile.Set // files that a newer one contained before their hook had run
	movedBeforeUpgrade idfile.Set // see [Registry.MayBeUploadedByEarlierRelease]
	onEarlierDisk      idfile.Set // files that were delivered before the present output disk was installed
	stubs              stubLog
	undecided          undecidedState
	imports            importState
	resends            resendRequests
	editedVersions     sync.Map // the IDs for which mayBeEdited was true

	treeMutex treeLock    // held while the output tree, the history or the intents change
	renamed   []*Delivery // not yet durably in the history; guarded by treeMutex

	mutex         sync.Mutex    // guards the fields below; taken after every other lock
	delivered     custody.IDSet // the durable part of the history
	pins          []*pin        // one for each run of the hook
	hook          hookProgress
	conflictCount int
}

// New returns a registry that must be opened with [Registry.Load]. The end of lifetime cancels its reads.
func New(lifetime context.Context, options Options) *Registry {
	r := &Registry{options: options, fs: options.FS, layout: options.Layout, tree: options.Tree, lifetime: lifetime, Events: concurrency.NewSignal()}
	r.undecided.staged, r.undecided.needsReview, r.imports.exports = map[manifest.FileID]*Delivery{}, true, map[exportKey]importedExports{}
	return r
}

// Load opens the history and the records beside it.
func (r *Registry) Load() error {
	hadDeliveryLog := !r.tree.IsAbsent(r.layout.GetDeliveryLogPath())
	if err := errors.Join(r.openHistory(), r.loadLocations(), r.loadResendRequests()); err != nil {
		return err
	}
	if !hadDeliveryLog {
		if err := r.recordNewOutputDisk(); err != nil {
			return err
		}
	}
	if err := errors.Join(r.openRows(false), r.loadUndecided()); err != nil {
		return err
	}
	r.reportDelivered(r.history.CollectIDs())
	return nil
}

// LocateIDFile returns a set of files that has one replica beside each replica of the history.
func (r *Registry) LocateIDFile(name string) idfile.File {
	return idfile.Locate(r.fs, name, r.layout.ListHistoryDirectories()...)
}

// History returns the record of deliveries, for reading.
func (r *Registry) History() *history.History { return r.history }

// LockTree keeps every other goroutine from changing the output tree and the history.
func (r *Registry) LockTree() { r.treeMutex.Lock() }

// UnlockTree reverses [Registry.LockTree].
func (r *Registry) UnlockTree() { r.treeMutex.Unlock() }

// ListDelivered returns the files that are durably in the history.
func (r *Registry) ListDelivered() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.delivered
}

// CountConflicts returns the number of files that could not take their path since the start.
func (r *Registry) CountConflicts() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.conflictCount
}

// Maintain repairs the history, and continues the removals that are due.
func (r *Registry) Maintain() (err error) {
	r.RemoveRedundantVersions()
	if rows := r.imports.rows.Load(); rows != nil {
		err = rows.Maintain()
	}
	return errors.Join(err, r.history.Maintain(), r.pruned.SaveChanges())
}

// Close is valid after a failed Load too.
func (r *Registry) Close() (err error) {
	if r.history != nil {
		err = r.history.Close()
	}
	if rows := r.imports.rows.Load(); rows != nil {
		err = errors.Join(err, rows.Close())
	}
	return errors.Join(err, r.stubs.closeReplicas())
}
