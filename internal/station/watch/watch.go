// Package watch offers the files of a directory to the station once they have stopped changing.
//
// It polls, because no event proves that a file is complete, and network file systems send none.
// It stores nothing: the station already knows the newest accepted version of every path.
package watch

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"courier/internal/clock"
	"courier/internal/config"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

const (
	minScanInterval = 100 * time.Millisecond
	maxScanInterval = 10 * time.Second
	// scanPauseFactor keeps the scans of a large tree to 5% of the time.
	scanPauseFactor = 19
)

// Station is the part of [stationstore.Station] that a watcher uses.
type Station interface {
	Accept(ctx context.Context, request stationstore.Request) (stationstore.Result, error)
	GetLatest(path string) (*stationstore.File, error)
}

// Options configures [New].
type Options struct {
	// Watch is validated, and its directory is absolute.
	config.Watch
	DefaultLossTolerance int
	// ExcludedDirectories are never entered. They are the node's own, with its keys and its spool.
	ExcludedDirectories []fs.FileInfo

	Station Station
	FS      vfs.FS
	Clock   clock.Source
	Logger  *slog.Logger
}

// State is why a file is not accepted.
type State string

// The states of a [File].
const (
	// StateChanging: the file has not stayed unchanged for its settle time, or is being copied.
	StateChanging State = "changing"
	// StateRefused: the station has no space. The file is offered again.
	StateRefused State = "refused"
	// StateFailed: reading, accepting or removing the file failed. It is tried again.
	StateFailed State = "failed"
	// StateIgnored: the path matches an ignore pattern, or is not a regular file.
	StateIgnored State = "ignored"
)

// File is a path in the watched directory that is not accepted in its present form.
type File struct {
	// Path is the name under which the file would be delivered.
	Path      string
	SizeBytes int64
	ModTime   time.Time
	State     State
	Reason    string
}

// Watcher watches one directory. Its exported methods are safe for concurrent use.
type Watcher struct {
	options     Options
	rules       []rule
	ignoreRules []rule

	// These fields belong to the scanning goroutine.
	scanNumber int
	hashSeed   maphash.Seed
	// finished has a hash of the path and attributes of each file that needs nothing more, which
	// saves a read of the history per file and scan. The value is the last scan that saw the file.
	finished map[uint64]int
	workers  sync.WaitGroup

	mutex        sync.Mutex
	files        map[string]*trackedFile // by relative path; every file that is not finished
	queue        workQueue
	urgentQueue  workQueue // separate, so that large files cannot occupy every worker
	directoryErr error
}

// New returns a watcher that starts with [Watcher.Run].
func New(options Options) (*Watcher, error) {
	lastRule := config.WatchRule{Priority: options.Priority, LossTolerance: cmp.Or(options.LossTolerance, &options.DefaultLossTolerance)}
	rules, rulesErr := parseRules(append(slices.Clone(options.Rules), lastRule))
	var ignored []config.WatchRule
	for _, pattern := range options.ListIgnorePatterns() {
		ignored = append(ignored, config.WatchRule{Pattern: pattern})
	}
	ignoreRules, ignoreErr := parseRules(ignored)
	if err := errors.Join(rulesErr, ignoreErr); err != nil {
		return nil, err
	}
	return &Watcher{
		options: options, rules: rules, ignoreRules: ignoreRules, hashSeed: maphash.MakeSeed(),
		finished: map[uint64]int{}, files: map[string]*trackedFile{},
	}, nil
}

// Run scans and offers files until ctx ends. It is called once.
func (w *Watcher) Run(ctx context.Context) {
	defer w.workers.Wait()
	interval := min(max(w.options.GetSettleTime()/4, minScanInterval), maxScanInterval)
	for {
		start := time.Now()
		w.scanTree(ctx)
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(interval, scanPauseFactor*time.Since(start))):
		}
	}
}

// ListFiles returns the files that are not accepted, in the order of their paths.
func (w *Watcher) ListFiles() []File {
	var files []File
	w.mutex.Lock()
	for _, tracked := range w.files {
		if tracked.State != "" {
			files = append(files, tracked.File)
		}
	}
	w.mutex.Unlock()
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return files
}

// Summary counts the results of [Watcher.ListFiles].
type Summary struct {
	Directory  string
	FileCounts map[State]int
	// OldestRefused is the earliest modification time of a refused file.
	OldestRefused time.Time
	// Err is why the last scan could not read the directory itself.
	Err error
}

// GetSummary returns the watcher's present state.
func (w *Watcher) GetSummary() Summary {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	summary := Summary{Directory: w.options.Directory, FileCounts: map[State]int{}, Err: w.directoryErr}
	for _, tracked := range w.files {
		if tracked.State != "" {
			summary.FileCounts[tracked.State]++
		}
		if tracked.State == StateRefused {
			if summary.OldestRefused.IsZero() || tracked.ModTime.Before(summary.OldestRefused) {
				summary.OldestRefused = tracked.ModTime
			}
		}
	}
	return summary
}
