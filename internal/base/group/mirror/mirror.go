package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"courier/internal/base/group"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// checkpointInterval bounds the time for which an applied command is durable only in the log.
	checkpointInterval = 250 * time.Millisecond
	retryInterval      = 200 * time.Millisecond
	maxRetryInterval   = 2 * time.Second
	// The content of lookAheadCount of the next lookAheadDistance commands is fetched while an earlier one is applied.
	lookAheadCount    = 16
	lookAheadDistance = 256
	// FirstIndex is the index of the command that stands for what the first member had when its group was founded.
	FirstIndex = 1
)

// errNoSource reports that no reachable member has what this one needs.
var errNoSource = errors.New("no reachable member of the base group can supply it")

// A Peer is another member that is reachable.
type Peer struct {
	ID group.MemberID
	// CompleteIndex is [Progress.CompleteIndex].
	CompleteIndex uint64
	// IsSource reports that it has applied the commands of its present leader, and so can export its directories.
	IsLeader, IsSource bool
	// IsResponsive reports that a request will probably not stall.
	IsResponsive bool
}

// Peers is the network.
type Peers interface {
	ListPeers() []Peer
	// Request returns what [Mirror.Serve] writes at another member. Reading fails if that becomes unreachable.
	Request(ctx context.Context, to group.MemberID, request []byte) (io.ReadCloser, error)
}

// Options configures [Open].
type Options struct {
	FS     vfs.FS
	Layout Layout
	Peers  Peers
	Logger *slog.Logger
	// HasHook makes a leader keep no second link to a delivered file, because programs such as gzip refuse those.
	HasHook bool
	// MinFreeBytes is the least free space that [Mirror.GetSpace] relies on while pinned content awaits its release.
	MinFreeBytes int64
	// ReadDigests, unless nil, visits the SHA-256 of each delivered file that this member's directories record.
	ReadDigests func(visit func([sha256.Size]byte)) error
	// OnProgress is called whenever [Mirror.GetProgress] may have changed. It must not block.
	OnProgress func()
	// OnApply, which only tests set, precedes the changes of the command index, or those of a copy of the directories up to it.
	OnApply func(index uint64, isCopy bool)
}

// Progress is how far a member's directories have got.
type Progress struct {
	group.Progress
	// IsCurrent reports that the directories have every command of [Mirror.Enqueue].
	IsCurrent bool
	IsCopying bool
	// FileCount counts the deliveries that the member has got.
	FileCount int64
	// PinnedBytes is the content that the member keeps for the others.
	PinnedBytes int64
	// Err is the unresolved failure of the member's disk, or nil.
	Err error
}

// Mirror applies the commands of a group to one member's directories. It is safe for concurrent use.
type Mirror struct {
	fs          vfs.FS
	layout      *Layout
	options     Options
	work        concurrency.Signal
	fetches     singleflight.Group
	tasks       sync.WaitGroup
	directories durableDirectories
	// unstagedFiles counts up to maxUnstagedCount.
	unstagedFiles *semaphore.Weighted
	stagingSlots  concurrency.Semaphore
	// lookAheadIndex is the last command whose fetch has started. Only the goroutine that applies commands accesses it.
	lookAheadIndex    uint64
	runningLookAheads atomic.Int64
	// placeMutex is held while something may be set aside, so that it is not a directory which another goroutine has just made.
	placeMutex sync.RWMutex

	// applyMutex is held while the directories change, and guards the fields below. It is taken before mutex.
	applyMutex sync.Mutex
	changes    *changeLog
	step       *step
	exports    map[uint64]*export

	mutex sync.Mutex
	// queue has the commands after durable.index, of which the first appliedCount have led to applied.
	queue            []group.Command
	appliedCount     int
	durable, applied checkpoint
	err              error
	// requiredIndex is the command that a copy of the directories must reach. queue may have gaps up to droppedIndex.
	requiredIndex, droppedIndex uint64
	copiedCount                 int64
	waiters                     map[serial]waiter
	contents                    contentTable
}

// Found makes the directories of layout, which have fileCount delivered files, the first state of a new group.
func Found(fileSystem vfs.FS, layout Layout, fileCount int64) error {
	// The intents of an earlier group may be those of files that a restored tree lacks.
	if err := cmp.Or(vfs.RemoveIfExists(fileSystem, layout.IntentPath), fileSystem.SyncDirectory(filepath.Dir(layout.IntentPath)), removeContents(fileSystem, &layout)); err != nil {
		return err
	}
	return writeChangeLog(fileSystem, &layout, checkpoint{index: FirstIndex, floorIndex: FirstIndex, fileCount: fileCount})
}

// TreeOrigin says how far the content areas and the change log of a member that has lost its log can be trusted.
type TreeOrigin int

// The origins.
const (
	// TreeForeign has never been this member's.
	TreeForeign TreeOrigin = iota
	// TreeCopied is from a copy of this member's files, which may lack any of them.
	TreeCopied
	// TreeOriginal is this member's, or an image of it.
	TreeOriginal
)

// Reset makes the next [Open] distrust the directories of layout, and compare them with another member's.
func Reset(fileSystem vfs.FS, layout Layout, origin TreeOrigin) error {
	if origin != TreeOriginal {
		if err := removeContents(fileSystem, &layout); err != nil {
			return err
		}
	}
	if origin == TreeForeign {
		return writeChangeLog(fileSystem, &layout, checkpoint{need: needsEverything})
	}
	log, c, err := openChangeLog(fileSystem, &layout)
	if err != nil {
		return err
	}
	if c.need, c.isImported = max(c.need, needsState), true; origin == TreeOriginal {
		return errors.Join(log.saveStep(nil, c), log.records.Close())
	}
	c.need = needsEverything
	return errors.Join(log.compact(c), log.records.Close()) // It forgets what an unfinished copy has placed.
}

// ReadLoggedIndex returns the last command that the directories have from the member's own log, or 0.
func ReadLoggedIndex(fileSystem vfs.FS, layout Layout) (uint64, error) {
	log, c, err := openChangeLog(fileSystem, &layout)
	if err != nil {
		return 0, err
	} else if c.isImported {
		c.index = 0
	}
	return c.index, log.records.Close()
}

// Open reads the member's checkpoint. The caller enqueues the later commands, and calls [Mirror.Run].
func Open(options Options) (*Mirror, error) {
	m := &Mirror{
		fs: options.FS, layout: &options.Layout, options: options, work: concurrency.NewSignal(), unstagedFiles: semaphore.NewWeighted(maxUnstagedCount),
		stagingSlots: concurrency.NewSemaphore(stagingSlotCount), step: newStep(), exports: map[uint64]*export{}, waiters: map[serial]waiter{},
	}
	var err error
	if m.changes, m.durable, err = openChangeLog(m.fs, m.layout); err != nil {
		return nil, err
	}
	m.applied = m.durable
	if err := m.loadContents(); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", m.layout.getContentDirectory(), err), m.changes.records.Close())
	}
	return m, nil
}

// Close requires every other call to have returned.
func (m *Mirror) Close() error {
	m.tasks.Wait()
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	err := m.finishStep()
	m.step.closeFiles()
	for _, file := range m.contents.blobs {
		if file != nil {
			_ = file.Close()
		}
	}
	return errors.Join(err, m.changes.records.Close())
}

// Enqueue adds committed commands. It skips those that it has.
func (m *Mirror) Enqueue(commands []group.Command) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, c := range commands {
		if c.Index > m.durable.index && (len(m.queue) == 0 || c.Index > m.queue[len(m.queue)-1].Index) {
			m.queue = append(m.queue, c)
			m.work.Notify()
		}
	}
}

// RequestState makes the mirror copy the effect of the commands up to index from another member.
func (m *Mirror) RequestState(index uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.requiredIndex <= m.durable.index { // Under load, a copy would never reach the newest request.
		m.requiredIndex = max(m.requiredIndex, index)
		m.work.Notify()
	}
}

// GetProgress does no I/O.
func (m *Mirror) GetProgress() Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := Progress{
		Progress:  group.Progress{DurableIndex: m.durable.index, CompleteIndex: m.durable.index},
		IsCopying: m.durable.need != needsNoCopy || m.requiredIndex > m.applied.index,
		FileCount: m.applied.fileCount + m.copiedCount, PinnedBytes: m.contents.pinnedBytes, Err: m.err,
	}
	if m.durable.need >= needsState {
		p.CompleteIndex = 0
	}
	if m.durable.need == needsEverything {
		p.FileCount = m.copiedCount
	}
	p.IsCurrent = !p.IsCopying && m.err == nil && m.appliedCount == len(m.queue)
	return p
}

// Run applies the commands until ctx ends. After a failure it repeats them from the last checkpoint.
func (m *Mirror) Run(ctx context.Context) {
	m.tasks.Go(func() { m.runReleases(ctx) })
	backoff := concurrency.Backoff{Min: retryInterval, Max: maxRetryInterval}
	for ctx.Err() == nil {
		hasWorked, err := m.advance(ctx)
		m.options.OnProgress()
		var requests <-chan struct{}
		var timeout <-chan time.Time
		switch {
		case errors.Is(err, errNoSource):
			timeout = time.After(retryInterval)
		case err != nil && ctx.Err() == nil:
			m.abandonStep(err)
			timeout = time.After(backoff.NextDelay())
		case hasWorked:
			continue
		default:
			backoff.Reset()
			if requests = m.work; m.hasOpenStep() {
				timeout = time.After(checkpointInterval)
			}
		}
		select {
		case <-ctx.Done():
		case <-requests:
		case <-timeout:
		}
	}
}

func (m *Mirror) hasOpenStep() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appliedCount > 0
}

// advance does the next piece of work, if there is any.
func (m *Mirror) advance(ctx context.Context) (hasWorked bool, err error) {
	if err := m.finishStepIfDue(); err != nil {
		return false, err
	}
	m.mutex.Lock()
	pending, need, requiredIndex, applied := m.queue[m.appliedCount:], m.durable.need, m.requiredIndex, m.applied
	hasGap := applied.index < m.droppedIndex
	m.mutex.Unlock()
	if need == needsNoCopy && !hasGap && len(pending) > 0 {
		m.lookAhead(ctx, pending)
		err := m.applyCommand(ctx, pending[0])
		switch {
		case errors.Is(err, errReleased):
			m.options.Logger.Info("a command cannot be applied from the log", "command", pending[0].Index, "reason", err)
			return true, m.importState(ctx, needsChanges, requiredIndex)
		case errors.Is(err, errLostFile):
			m.options.Logger.Warn("this member's files are compared with another member's", "reason", err)
			m.abandonStep(err)
			return true, m.saveNeed(needsState, 0)
		}
		return true, err
	}
	if need != needsNoCopy || requiredIndex > applied.index {
		return true, m.importState(ctx, max(need, needsChanges), requiredIndex)
	}
	return false, nil
}

func (m *Mirror) applyCommand(ctx context.Context, committed group.Command) error {
	index := committed.Index
	c, err := decodeCommand(committed.Data)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	operations := m.waiters[c.id].operations
	m.mutex.Unlock()
	if operations == nil && c.kind == commandInline {
		operations, err = m.layout.decodeOperations(c.body)
	} else if c.kind == commandSegment {
		if err = m.prepareSegment(ctx, c, index); err == nil && operations == nil {
			if operations, err = m.readOperations(c); err == nil {
				err = m.verifyStagedFiles(ctx, c.id, operations)
			}
		}
	}
	if err != nil {
		return err
	}
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	sources := m.getSources(c.id)
	if slices.ContainsFunc(operations, func(o *operation) bool { return m.step.touched.conflictsWith(m.layout, o) }) {
		if err := m.finishStep(); err != nil {
			return err
		}
	}
	if m.options.OnApply != nil {
		m.options.OnApply(index, false)
	}
	results, deliveryCount, err := m.applyOperations(index, c.id, operations, sources)
	if err != nil {
		return fmt.Errorf("apply command %d of the base group: %w", index, err)
	}
	m.markApplied(c, index, deliveryCount)
	if len(sources) > 0 && cmp.Or(results...) != nil { // The base may use a refused source's path again.
		if err := m.finishStep(); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if w, isAwaited := m.waiters[c.id]; isAwaited {
		delete(m.waiters, c.id)
		w.refusals <- results
	}
	return nil
}

func (m *Mirror) markApplied(c command, index uint64, deliveryCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appliedCount, m.applied.index, m.applied.fileCount = m.appliedCount+1, index, m.applied.fileCount+deliveryCount
	if m.applied.isImported = false; c.kind != commandBarrier {
		m.applied.last = c.id
		m.contents.markApplied(c.id, index)
	}
}

// lookAhead starts to fetch the content of pending. A delivery's turn repeats a failed fetch.
func (m *Mirror) lookAhead(ctx context.Context, pending []group.Command) {
	for _, next := range pending[:min(len(pending), lookAheadDistance)] {
		if next.Index <= m.lookAheadIndex {
			continue
		} else if m.runningLookAheads.Load() >= lookAheadCount {
			return
		}
		m.lookAheadIndex = next.Index
		if c, err := decodeCommand(next.Data); err == nil && c.hasContent() {
			m.runningLookAheads.Add(1)
			m.tasks.Go(func() {
				defer m.runningLookAheads.Add(-1)
				if c.kind == commandBarrier {
					_ = m.fetchAhead(ctx, blob{c.id, c.blobBytes, c.body}, rankFollowersFirst)
				} else {
					_ = m.prepareSegment(ctx, c, next.Index)
				}
			})
		}
	}
}

// Replay applies commands without a network, up to the first whose content the member lacks. It replaces [Mirror.Run].
func (m *Mirror) Replay(ctx context.Context, commands []group.Command) error {
	for m.Enqueue(commands); ; {
		if hasWorked, err := m.advance(ctx); errors.Is(err, errNoSource) {
			return nil
		} else if err != nil || !hasWorked {
			return err
		}
	}
}
