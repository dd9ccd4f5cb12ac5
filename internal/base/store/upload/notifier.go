// Package upload runs the delivery hook for each delivered file, and records which files it has archived.
package upload

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/idfile"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// SaveInterval bounds the notifications that a crash repeats, for files that the hook has left in place.
	SaveInterval         = time.Second
	minNotificationRetry = time.Second
	MaxNotificationRetry = time.Minute
	// MaxConsecutiveFailures pauses the retries, so a broken hook does not run for every pending file each minute.
	MaxConsecutiveFailures = 8
)

// Options configures [New].
type Options struct {
	FS         vfs.FS
	Layout     tree.Layout
	Tree       *tree.Tree
	Deliveries *delivery.Registry
	Restore    delivery.RestoreState
	Now        func() fleet.Time
	Logger     *slog.Logger
	// GetAvailableBytes returns the free space of the output disk beyond the reserves.
	GetAvailableBytes func() int64
	Hook
}

// Hook describes the delivery hook.
type Hook struct {
	// Notify, if not nil, is called for each durably delivered file until it succeeds, also across
	// restarts. It delays only a delivery that would move or replace that file.
	Notify func(context.Context, Notification) error
	// Concurrency limits the calls of Notify that overlap. Zero selects 1.
	Concurrency int
	// Direct is set if Notify is the built-in uploader.
	Direct *Direct
	// ReportArchival, if not nil, receives the results of Notify at the start and whenever they may have changed.
	ReportArchival func(custody.Archival)
	// IsArchivalRequired is [custody.Archival.IsRequired], which a replaced base learns from the fleet.
	IsArchivalRequired bool
}

// A Notifier follows the history and calls [Hook.Notify].
type Notifier struct {
	options    Options
	fs         vfs.FS
	layout     tree.Layout
	tree       *tree.Tree
	deliveries *delivery.Registry
	history    *history.History
	logger     *slog.Logger
	lifetime   context.Context
	status     atomic.Pointer[Status]

	refused           idfile.Set
	runEnded          concurrency.Signal
	archivalSaveMutex sync.Mutex // taken before mutex

	mutex sync.Mutex // guards the fields below, and is free during every slow step of a run
	runs  map[manifest.FileID]*run
	slotState
	markers      heldMarkers
	idleMonitors []*vfs.ChangeMonitor
	lastErr      error // since the last update of status
	file         idfile.File
	notified     custody.IDSet
	reported     custody.IDSet // notified at the last call of [Hook.ReportArchival]
	isSaved      bool
	// queued are the files that await their first run and whose priority is known. urgent and pass are among them.
	queued, urgent, pass custody.IDSet
	retries              retryQueue
	rescan               rescanState
	copies               uploadCopyState
	// changedDuringRun are the files that were changed and read during a run, and had their content again afterwards.
	changedDuringRun custody.IDSet
	// hasUnsavedRemoval reports an unsaved result that no repeat can restore, because the hook has removed the file.
	hasUnsavedRemoval bool
	// removedIDs are the files that the hook has removed since the last save.
	removedIDs []manifest.FileID
	archival   archivalProgress
}

// Status is the state of the hook that an operator monitors.
type Status struct {
	// Err is the latest unresolved error of [Hook.Notify], or nil.
	Err error
	// PendingCount counts the deliveries that were pending after the latest attempt.
	PendingCount int
}

// New returns a notifier that runs from [Notifier.Start] until lifetime ends.
func New(lifetime context.Context, options Options) *Notifier {
	options.Concurrency = max(options.Concurrency, 1)
	n := &Notifier{
		options: options, fs: options.FS, layout: options.Layout, tree: options.Tree, deliveries: options.Deliveries,
		logger: options.Logger, lifetime: lifetime, runEnded: concurrency.NewSignal(), runs: map[manifest.FileID]*run{},
	}
	n.status.Store(&Status{})
	return n
}

// GetStatus is safe for concurrent use.
func (n *Notifier) GetStatus() Status { return *n.status.Load() }

// ResetLostProgress announces every delivery again if the delivery log is lost and the index
// has no replica of the progress. It must run before the delivery log is restored.
func (n *Notifier) ResetLostProgress() error {
	file := n.deliveries.LocateIDFile(delivery.NotifiedFileName)
	exists, err := tree.ExistsAny(n.fs, append(file.Paths, n.layout.GetDeliveryLogPath())...)
	if exists || err != nil || n.options.Notify == nil {
		return err
	}
	return idfile.Locate(n.fs, delivery.NotifiedFileName, n.layout.IndexDirectory).SaveIDs(custody.IDSet{})
}

// Start resumes notifications, on a goroutine of workers. If the base has never had a hook, they start with the next delivery.
// If every replica of the progress is damaged or lost, they start with the first.
func (n *Notifier) Start(workers *sync.WaitGroup) error {
	n.history = n.deliveries.History()
	file := n.deliveries.LocateIDFile(delivery.NotifiedFileName)
	if n.options.Notify == nil {
		return n.reportMissingHook()
	}
	n.deliveries.RequireHook()
	notified, exists, err := file.LoadIDs()
	switch {
	case err != nil:
		return err
	case exists || n.options.IsArchivalRequired:
		err = file.RepairReplicas(notified)
	default:
		notified = n.deliveries.ListDelivered()
		err = file.SaveIDs(notified)
	}
	if err != nil {
		return err
	}
	n.file, n.notified, n.reported, n.isSaved = file, notified, notified, true
	if err := errors.Join(n.archival.openSets(n, notified, exists), n.loadUploadCopies(), n.refused.OpenFile(n.deliveries.LocateIDFile(refusedFileName))); err != nil {
		return err
	}
	workers.Go(func() { n.dispatchRuns(n.lifetime) })
	return nil
}

// saveProgress releases mutex meanwhile, so that the runs that end during one save share the next.
func (n *Notifier) saveProgress() (err error) {
	if n.isSaved {
		return nil
	}
	notified, hadUnsavedRemoval := n.notified, n.hasUnsavedRemoval
	archived, exempt := n.archival.archived, n.archival.exempt
	n.isSaved, n.hasUnsavedRemoval = true, false
	removedIDs := n.removedIDs
	n.withoutLock(func() {
		// These come first, because the hook does not run again for a notified file.
		if err = errors.Join(saveIfChanged(&n.archival.savedArchived, archived), saveIfChanged(&n.archival.savedExempt, exempt)); err == nil {
			n.reportRemovals(removedIDs)
			err = n.file.SaveIDs(notified)
		}
	})
	// Also after an error, because the stations then keep the results that a full disk refuses.
	n.reportArchival(custody.Archival{HasHook: true, Archived: archived, Exempt: exempt})
	if n.reported = notified; err != nil {
		n.isSaved, n.hasUnsavedRemoval = false, n.hasUnsavedRemoval || hadUnsavedRemoval
	} else {
		n.removedIDs = n.removedIDs[len(removedIDs):]
	}
	return err
}

func saveIfChanged(saved *idfile.Set, ids custody.IDSet) error {
	if ids.Equal(*saved.Load()) {
		return nil
	}
	return saved.AddIDs(ids)
}

func (n *Notifier) findPending() custody.IDSet {
	return n.deliveries.ListDelivered().Subtract(n.notified).Subtract(n.deliveries.ListUndecided())
}

// updateStatus keeps the latest error until nothing is pending.
func (n *Notifier) updateStatus() {
	n.archival.shareUploaded()
	status := Status{n.lastErr, int(n.findPending().Len())}
	isResolved := !n.hasOutage && n.retries.files.IsEmpty() && n.isSaved && (n.options.Direct != nil || n.findPending().Subtract(n.markers.files).IsEmpty())
	if status.Err == nil && status.PendingCount > 0 && !isResolved {
		status.Err = n.GetStatus().Err
	}
	if status.PendingCount == 0 && n.isSaved {
		status.Err = nil
	}
	n.lastErr = nil
	n.deliveries.SetNotified(n.notified.Intersect(n.reported))
	n.status.Store(&status)
}
