package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// maxStepFiles limits the descriptors of a step.
const maxStepFiles = 64

// A step is the commands since the last checkpoint. Their operations share one round of fsyncs, and a crash repeats all of them.
type step struct {
	startedAt time.Time
	// index and command are those of the command that is being applied.
	index   uint64
	command serial
	touched touchSet
	files   map[name]vfs.File

	mutex       sync.Mutex // guards the fields below while deliveries are applied concurrently
	directories map[string]bool
	changes     []change
}

func newStep() *step {
	return &step{touched: touchSet{}, files: map[name]vfs.File{}, directories: map[string]bool{}}
}

func (s *step) addDirectories(paths ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range paths {
		s.directories[path] = true
	}
}

func (s *step) addChange(n name, offset int64) {
	c := change{s.index, s.command, n, offset}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.changes) - 1; last < 0 || s.changes[last].name != c.name || s.changes[last].index != c.index || s.changes[last].offset > c.offset ||
		s.changes[last].offset == offsetRemoved { // A delivery follows the removal of its occupant.
		s.changes = append(s.changes, c)
	}
}

// syncAll ignores a directory that another program has removed.
func (s *step) syncAll(fileSystem vfs.FS) error {
	var tasks []func() error
	for _, n := range slices.Sorted(maps.Keys(s.files)) {
		tasks = append(tasks, s.files[n].Sync)
	}
	for _, path := range slices.Sorted(maps.Keys(s.directories)) {
		tasks = append(tasks, func() error { return ignoreAbsent(fileSystem.SyncDirectory(path)) })
	}
	return runConcurrently(tasks...)
}

func (s *step) closeFiles() {
	for _, file := range s.files {
		_ = file.Close() // It is synced, or will be written again.
	}
	clear(s.files)
}

func runConcurrently(tasks ...func() error) error {
	return cmp.Or(concurrency.RunEach(vfs.MaxConcurrentSyncs, tasks, func(task func() error) error { return task() })...)
}

// syncDirectories ignores one that is absent. paths may repeat.
func syncDirectories(fileSystem vfs.FS, paths []string) error {
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	return cmp.Or(concurrency.RunEach(vfs.MaxConcurrentSyncs, paths, func(path string) error { return ignoreAbsent(fileSystem.SyncDirectory(path)) })...)
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func ignoreAbsent(err error) error {
	if isAbsent(err) {
		return nil
	}
	return err
}

func (m *Mirror) finishStepIfDue() error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if time.Since(m.step.startedAt) < checkpointInterval && len(m.step.files) < maxStepFiles {
		return nil
	}
	return m.finishStep()
}

// finishStep makes the applied commands durable. It requires applyMutex.
func (m *Mirror) finishStep() error {
	m.mutex.Lock()
	applied, appliedCount, completeIndex := m.applied, m.appliedCount, m.contents.completeIndex
	m.mutex.Unlock()
	if appliedCount == 0 {
		return nil
	}
	err := m.step.syncAll(m.fs)
	if err == nil {
		err = m.changes.saveStep(m.step.changes, applied)
	}
	if err != nil {
		err = fmt.Errorf("make the commands of the base group durable: %w", err)
		m.resetStep(err) // After a failed fsync, the bytes must be written again.
		return err
	}
	m.step.closeFiles()
	m.step = newStep()
	if floorIndex, isDue := m.changes.planFloor(applied, completeIndex); isDue {
		applied.floorIndex = floorIndex
		_ = m.changes.compact(applied) // The next step tries again.
	}
	m.setCheckpoint(applied)
	return nil
}

// setCheckpoint follows the save of c. It requires applyMutex.
func (m *Mirror) setCheckpoint(c checkpoint) {
	defer m.options.OnProgress()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.err != nil {
		m.options.Logger.Info("this member applies the changes of the base group again")
	}
	for len(m.queue) > 0 && m.queue[0].Index <= c.index {
		m.queue = m.queue[1:]
	}
	for _, s := range slices.Backward(m.contents.pinned) {
		if s.index <= m.durable.index {
			break
		} else if s.index <= c.index {
			s.sources = nil
		}
	}
	m.durable, m.applied, m.appliedCount, m.copiedCount, m.err = c, c, 0, 0, nil
}

func (m *Mirror) abandonStep(cause error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.resetStep(cause)
}

// resetStep returns to the last checkpoint, as a crash would. It requires applyMutex.
func (m *Mirror) resetStep(cause error) {
	defer m.options.OnProgress()
	m.step.closeFiles()
	m.step = newStep()
	m.abortExports()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.err == nil {
		m.options.Logger.Error("this member cannot apply the changes of the base group", "error", cause)
	}
	m.applied, m.appliedCount, m.err = m.durable, 0, cause
	m.work.Notify()
}

// saveNeed durably records that the directories are about to differ from the checkpoint, or do.
func (m *Mirror) saveNeed(need copyNeed, attemptedIndex uint64) error {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if err := m.finishStep(); err != nil {
		return err
	}
	m.abortExports()
	c := m.getCheckpoint()
	if c.need >= need && c.attemptedIndex >= attemptedIndex {
		return nil
	}
	c.need, c.attemptedIndex = max(c.need, need), max(c.attemptedIndex, attemptedIndex)
	if err := m.changes.saveStep(nil, c); err != nil {
		return err
	}
	m.setCheckpoint(c)
	return nil
}

func (m *Mirror) getAppliedIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.applied.index
}

func (m *Mirror) getCheckpoint() checkpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durable
}
