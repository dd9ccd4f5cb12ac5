package effort

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	checkInterval = time.Second
	saveInterval  = 10 * time.Second
	// An improvement reads and writes more than it saves. It gives way for busyDiskDelay once contacts have read for
	// maxReadShare of the time.
	maxReadShare  = 0.5
	busyDiskDelay = 10 * time.Second
)

// Options configures [OpenBacklog]. Every field is required.
type Options struct {
	FS vfs.FS
	// Path is the file that keeps the backlog across restarts.
	Path       string
	Logger     *slog.Logger
	CoderCount int
	// Improve stores a better payload for entry.ID, and returns what remains to be improved. Calls may overlap. After an
	// error the payload stays as it is, and is tried again only if the error is context.Canceled.
	// isLight selects the model for JPEG scans.
	Improve   func(ctx context.Context, entry Entry, isLight bool) ([]Entry, error)
	GetModels func() Models
	// GetReadTime returns for how long the disk has been busy with reads for contacts.
	GetReadTime func() time.Duration
}

// A Backlog improves the payloads that have not been offered. It is safe for concurrent use, and calls no function of
// [Options] on a goroutine of its caller, except in WaitForProgress.
type Backlog struct {
	options Options
	changed concurrency.Signal

	mutex sync.Mutex
	queue queue
	// running has a function that cancels each improvement in progress. runningChunks is the sum of their weights.
	running       map[manifest.FileID]context.CancelFunc
	runningChunks int
	pauseCount    int
	isActive      bool          // Run is in progress
	progressed    chan struct{} // closed and replaced whenever an entry is removed, or Run ends
}

// OpenBacklog returns the backlog of the previous run. It is empty if its file is missing or damaged.
func OpenBacklog(options Options) *Backlog {
	b := &Backlog{
		options: options, changed: concurrency.NewSignal(), progressed: make(chan struct{}),
		queue: queue{entries: map[manifest.FileID]Entry{}}, running: map[manifest.FileID]context.CancelFunc{},
	}
	body, _ := queueFormat.Read(options.FS, options.Path)
	for _, entry := range decodeEntries(body) {
		b.queue.addEntry(entry)
	}
	b.queue.isChanged = false
	return b
}

// AddEntries queues payloads that are durable and have not been offered.
func (b *Backlog) AddEntries(entries ...Entry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		b.queue.addEntry(entry)
		b.changed.Notify()
	}
}

// RemoveEntry gives up a payload that is about to be offered, or is settled. It ends an improvement of it.
func (b *Backlog) RemoveEntry(id manifest.FileID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue.contains(id) {
		b.queue.removeEntry(id)
		b.reportProgress()
	}
	if cancel := b.running[id]; cancel != nil {
		cancel()
	}
}

// Pause starts no improvement until resume is called.
func (b *Backlog) Pause() (resume func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pauseCount++
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.pauseCount--; b.pauseCount == 0 && len(b.queue.entries) > 0 {
			b.changed.Notify()
		}
	}
}

// IsPaused reports whether a call of [Backlog.Pause] is in effect.
func (b *Backlog) IsPaused() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pauseCount > 0
}

// IsRunning reports whether an improvement is in progress.
func (b *Backlog) IsRunning() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.running) > 0
}

// IsDue reports whether id waits for the [Fast] methods, or has them, while improvements are in progress.
func (b *Backlog) IsDue(id manifest.FileID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry, isFound := b.queue.entries[id]
	return isFound && entry.Method == Fast && len(b.running) > 0
}

// WaitForProgress reports whether an improvement was in progress or due, and if so waits until the backlog has shrunk.
func (b *Backlog) WaitForProgress(ctx context.Context) bool {
	for hasWaited := false; ; hasWaited = true {
		models := b.options.GetModels()
		b.mutex.Lock()
		_, take := b.queue.findNext(models)
		hasWork, progressed := b.isActive && (take != nil || len(b.running) > 0), b.progressed
		b.mutex.Unlock()
		if !hasWork {
			return hasWaited
		}
		select {
		case <-progressed:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(checkInterval): // The base may have been rolled back.
		}
	}
}

func (b *Backlog) reportProgress() {
	close(b.progressed)
	b.progressed = make(chan struct{})
	b.changed.Notify()
}

// Run improves payloads until ctx ends, and then saves the backlog.
func (b *Backlog) Run(ctx context.Context) {
	b.setActive(true)
	defer b.setActive(false)
	defer b.saveQueue()
	var improvements sync.WaitGroup
	defer improvements.Wait()
	meter, savedAt := diskMeter{getReadTime: b.options.GetReadTime}, time.Time{}
	for ticks := time.Tick(checkInterval); ctx.Err() == nil; {
		if meter.isBusy() {
			b.cancelImprovements()
		} else {
			b.startImprovements(ctx, &improvements)
		}
		select {
		case <-ctx.Done():
		case <-b.changed:
		case <-ticks:
			if time.Since(savedAt) >= saveInterval && b.saveQueue() {
				savedAt = time.Now()
			}
		}
	}
}

func (b *Backlog) setActive(isActive bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isActive = isActive
	b.reportProgress()
}

func (b *Backlog) cancelImprovements() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, cancel := range b.running {
		cancel()
	}
}

// startImprovements starts as few improvements as keep the coders busy, because an offer discards an unfinished one.
func (b *Backlog) startImprovements(ctx context.Context, improvements *sync.WaitGroup) {
	models := b.options.GetModels()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.pauseCount == 0 && b.runningChunks < b.options.CoderCount {
		entry, take := b.queue.findNext(models)
		if take == nil {
			return
		}
		take()
		isLight := entry.Method != Refining && models.prefersLight(b.queue.contentBytes[Recoding], b.options.CoderCount)
		chunkCount := int(min(max(entry.ContentBytes/compression.ChunkBytes, 1), int64(b.options.CoderCount)))
		improvementContext, cancel := context.WithCancel(ctx)
		b.running[entry.ID], b.runningChunks = cancel, b.runningChunks+chunkCount
		improvements.Go(func() {
			defer cancel()
			remaining, err := b.options.Improve(improvementContext, entry, isLight)
			b.finishImprovement(entry, chunkCount, remaining, err)
		})
	}
}

func (b *Backlog) finishImprovement(entry Entry, chunkCount int, remaining []Entry, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.running, entry.ID)
	b.runningChunks -= chunkCount
	switch {
	case !b.queue.contains(entry.ID):
		remaining = slices.DeleteFunc(remaining, func(other Entry) bool { return other.ID == entry.ID })
	case errors.Is(err, context.Canceled):
		remaining = []Entry{entry}
	case err != nil:
		b.options.Logger.Warn("a payload travels as it was accepted, because its compression failed", "file_id", entry.ID, "error", err)
	}
	b.queue.removeEntry(entry.ID)
	for _, next := range remaining {
		b.queue.addEntry(next)
	}
	b.reportProgress()
}

// saveQueue reports whether the queue had changed. A failure costs only bytes, and is not retried.
func (b *Backlog) saveQueue() (isChanged bool) {
	b.mutex.Lock()
	var entries []Entry
	if isChanged = b.queue.isChanged; isChanged {
		entries, b.queue.isChanged = slices.Collect(maps.Values(b.queue.entries)), false
	}
	b.mutex.Unlock()
	if isChanged {
		if err := queueFormat.Write(b.options.FS, b.options.Path, encodeEntries(entries)); err != nil {
			b.options.Logger.Debug("the backlog of compression is not saved", "error", err)
		}
	}
	return isChanged
}

// A diskMeter tells whether contacts need the disk.
type diskMeter struct {
	getReadTime          func() time.Duration
	readTime             time.Duration
	sampledAt, busyUntil time.Time
}

func (m *diskMeter) isBusy() bool {
	now := time.Now()
	if elapsed := now.Sub(m.sampledAt); elapsed >= checkInterval {
		readTime := m.getReadTime()
		if float64(readTime-m.readTime) > maxReadShare*float64(elapsed) {
			m.busyUntil = now.Add(busyDiskDelay)
		}
		m.sampledAt, m.readTime = now, readTime
	}
	return now.Before(m.busyUntil)
}
