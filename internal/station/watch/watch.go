// Package watch offers the files of a directory to the station.
//
// Two definitions decide everything that it does:
//   - Identity. A file is accepted if its content was compared with the station's newest version of
//     its path, and its [vfs.Stamp] has not changed since.
//   - Completion. A file is finished if its stamp has lasted for the settle time and no process has
//     it open for writing. Silence is enough to send a file, but only a lease can justify its removal.
//
// It polls, because no event proves that a file is complete, and network file systems send none.
// journal/watched-directories.md has the alternatives.
package watch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	minScanInterval = 100 * time.Millisecond
	maxScanInterval = 10 * time.Second
	// scanPauseFactor keeps the scans of a large tree to 5% of the time.
	scanPauseFactor = 19
	// maxPauseIntervals limits the pause between two scans, in scan intervals.
	maxPauseIntervals = 30
)

// Station is the part of [stationstore.Station] that a watcher uses.
type Station interface {
	Accept(ctx context.Context, request stationstore.Request) (stationstore.Result, error)
	AcceptBurst(ctx context.Context, common stationstore.Request, files []stationstore.BurstFile) (isSlow bool)
	SelectNewPaths(paths []string) (isNew []bool, _ error)
	AcceptMarker(ctx context.Context, request stationstore.Request, members custody.IDSet) (stationstore.Result, error)
	ListUnannounced(ctx context.Context, markerPath string) (map[string]manifest.FileID, error)
	AcceptIncrement(ctx context.Context, request stationstore.Request) error
	EndTruncatedChain(ctx context.Context, request stationstore.Request, stamp vfs.Stamp, hasShrunk bool) error
	IsDisplaced(version *stationstore.File) (bool, error)
	HasLaterIncrement(version *stationstore.File) bool
	GetLatest(path string) (*stationstore.File, error)
	FindVersion(ctx context.Context, request stationstore.Request) (*stationstore.File, error)
	GetFile(id manifest.FileID) (*stationstore.File, error)
	ListQuietIDs() (members, settled custody.IDSet)
}

// Options configures [New]. Every field is required.
type Options struct {
	// Watch is validated, and its directory is absolute.
	config.Watch
	DefaultLossTolerance int
	// ExcludedDirectories are never entered. They are the node's own, with its keys and its spool.
	ExcludedDirectories config.OwnDirectories
	// StateDirectory exists, and receives the watcher's state file.
	StateDirectory string
	// GetRestoredAt returns when the station's store was found restored or replaced, or zero.
	GetRestoredAt func() time.Time
	// PrecedesRestore is [stationstore.Request.PrecedesRestore].
	PrecedesRestore func(manifest.FileID) bool
	// GetArchivedAt returns a time by which the base had archived a delivered file, or 0.
	GetArchivedAt func(manifest.FileID) fleet.Time
	// IsConnected reports whether a peer could take an increment now.
	IsConnected func() bool
	// ReportMissed, unless nil, receives each refused content that is gone. It must not call the watcher.
	ReportMissed func(File)
	// SaveReports, unless nil, makes those reports durable, before the state file forgets their files.
	SaveReports func()
	// NotifyActivity, unless nil, is called after a flag of [Activity] has changed.
	NotifyActivity func()
	// Removals is shared by the watchers of a station, whose directories may be nested.
	Removals *Removals

	Station Station
	FS      vfs.FS
	Clock   clock.Source
	Logger  *slog.Logger
}

// Watcher watches one directory. Its exported methods are safe for concurrent use.
type Watcher struct {
	options     Options
	rules       []rule
	ignoreRules []rule
	source      *TimeoutFS // for every access to the watched directory
	workers     sync.WaitGroup
	scanMutex   sync.Mutex       // held during a scan; taken before mutex
	closes      vfs.CloseMonitor // of the overwritten files; guarded by scanMutex
	increments  incrementRequests
	index       index
	overflow    overflowState

	// mutex guards the remaining fields. It is never held during an access to the watched directory.
	mutex sync.Mutex
	state
	scanNumber uint32
	// superseded has the version of each unchanged file whose path has a later version from another source.
	superseded map[fingerprint]*stationstore.File
	// unmounted has the relative paths of the mount points that the previous scan found unmounted.
	unmounted  map[string]bool
	clockSteps clockSteps
	// memoryBytes is the size of the files on memory-backed file systems at the last scan.
	memoryBytes   int64
	directoryErr  error
	scanStartedAt time.Time // zero between scans
	// scanWallTime is the wall time at which the last scan began, and scannedUntil that of the last one that ended.
	scanWallTime, scannedUntil time.Time
	wasIncomplete              bool // scan.isIncomplete of the last one that ended
	scanRequest, saveRequest   concurrency.Signal
	// growthBytesPerDay is the result of the growthMeter of the scan that began at growthMeasuredAt.
	growthBytesPerDay float64
	growthMeasuredAt  time.Time
	// reasonCount is the number of refusals since the last scan, and warningCount that of the logged failures.
	reasonCount, warningCount int
	activity                  activityState
	counted                   countedFiles
	// Each queue has its own workers, so that less important files cannot occupy them all.
	urgentQueue, queue, archiveQueue workQueue
}

// New returns a watcher that starts with [Watcher.Run]. It does not access the watched directory.
func New(options Options) (*Watcher, error) {
	lastRule := config.WatchRule{Pattern: "*", Priority: options.Priority, LossTolerance: cmp.Or(options.LossTolerance, &options.DefaultLossTolerance)}
	rules, rulesErr := parseRules(&options.Watch, append(slices.Clone(options.Rules), lastRule))
	var ignored []config.WatchRule
	for _, pattern := range options.ListIgnorePatterns() {
		ignored = append(ignored, config.WatchRule{Pattern: pattern})
	}
	ignoreRules, ignoreErr := parseRules(&options.Watch, ignored)
	if err := errors.Join(rulesErr, ignoreErr); err != nil {
		return nil, err
	}
	w := &Watcher{
		options: options, rules: rules, ignoreRules: ignoreRules, source: NewTimeoutFS(options.FS), closes: options.FS.MonitorCloses(),
		superseded: map[fingerprint]*stationstore.File{}, unmounted: map[string]bool{},
		urgentQueue:  newWorkQueue(maxWorkerCount),
		queue:        newWorkQueue(maxWorkerCount),
		archiveQueue: newWorkQueue(maxArchiveWorkerCount),
	}
	w.increments.signal, w.scanRequest, w.saveRequest = concurrency.NewSignal(), concurrency.NewSignal(), concurrency.NewSignal()
	w.overflow.limits = defaultLimits
	w.loadState()
	w.loadIndex()
	w.activity.isLarge = len(w.index.directories) > 0
	w.observeClock()
	return w, nil
}

// Run scans and offers files until ctx ends. It is called once, and returns even if the watched file
// system does not respond.
func (w *Watcher) Run(ctx context.Context) {
	defer w.closeState()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { w.runIncrements(ctx) })
	group.Go(func() { w.runRefusalSaves(ctx) })
	context.AfterFunc(ctx, w.source.StopWaiting)
	var previousDuration time.Duration
	for {
		w.scanMutex.Lock()
		start, timeoutCount := time.Now(), w.source.timeoutCount.Load()
		w.scanTree(ctx)
		duration := time.Since(start) - w.overflow.lastWorkTime
		w.scanMutex.Unlock()
		if w.source.timeoutCount.Load() != timeoutCount { // a timeout says nothing about the size of the tree
			duration = 0
		}
		// Nor does one slow scan: the process may have been paused, or have waited for a disk.
		pause := min(max(scanPauseFactor*min(duration, previousDuration), w.getScanInterval()), maxPauseIntervals*w.getScanInterval())
		w.mutex.Lock()
		w.activity.scanDuration = min(duration, previousDuration)
		w.activity.isLarge = w.activity.isLarge && previousDuration == 0 && duration >= maxContactScanTime
		w.mutex.Unlock()
		previousDuration = duration
		select {
		case <-ctx.Done():
			return
		case <-time.After(w.choosePause(pause)):
		case <-w.scanRequest:
		}
	}
}

// ScanNow scans the directory, and returns when the work that is due has been done.
func (w *Watcher) ScanNow(ctx context.Context) {
	w.scanMutex.Lock()
	w.scanTree(ctx)
	w.workers.Wait()
	select {
	case <-w.saveRequest:
		w.syncState()
	default:
	}
	w.scanMutex.Unlock()
	if w.isIncrementDue() {
		w.FlushIncrements(ctx)
	}
}

// ScanAndDrain scans the directory, and returns when no file is queued for acceptance or ctx ends. Unlike
// [Watcher.ScanNow], it lets the periodic scans continue meanwhile.
func (w *Watcher) ScanAndDrain(ctx context.Context) {
	w.scanMutex.Lock()
	w.scanTree(ctx)
	w.scanMutex.Unlock()
	for ctx.Err() == nil && w.hasWorkers() {
		time.Sleep(drainPollInterval)
	}
}

const drainPollInterval = 50 * time.Millisecond

func (w *Watcher) hasWorkers() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.urgentQueue.workerCount+w.queue.workerCount+w.archiveQueue.workerCount > 0
}

func (w *Watcher) getScanInterval() time.Duration {
	return min(max(w.options.GetSettleTime()/4, minScanInterval), maxScanInterval)
}

func (w *Watcher) getSourcePath(relativePath string) string {
	return filepath.Join(w.options.Directory, relativePath)
}

func (w *Watcher) getDeliveredPath(relativePath string) string {
	return path.Join(w.options.GetPrefix(), relativePath)
}
