package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// A taskGroup runs a bounded number of goroutines. Unlike with a [sync.WaitGroup], a waiter is not
// delayed by the tasks that start after it.
type taskGroup struct {
	slots   concurrency.Semaphore
	mutex   sync.Mutex
	running map[chan struct{}]bool
}

func newTaskGroup(limit int) *taskGroup {
	return &taskGroup{slots: concurrency.NewSemaphore(limit), running: map[chan struct{}]bool{}}
}

// startTask blocks while the group is full.
func (g *taskGroup) startTask(task func()) {
	g.slots.Acquire()
	done := make(chan struct{})
	g.mutex.Lock()
	g.running[done] = true
	g.mutex.Unlock()
	go func() {
		task()
		g.mutex.Lock()
		delete(g.running, done)
		g.mutex.Unlock()
		close(done)
		g.slots.Release()
	}()
}

func (g *taskGroup) countRunning() int { return len(g.slots) }

func (g *taskGroup) waitForStarted() {
	g.mutex.Lock()
	started := slices.Collect(maps.Keys(g.running))
	g.mutex.Unlock()
	for _, done := range started {
		<-done
	}
}

// maxConcurrentOperations is also the number of fsyncs that can share one commit of the file system's journal.
var maxConcurrentOperations = min(vfs.GetDescriptorShare(16), 64)

// runConcurrently returns the result of operation for each item.
func runConcurrently[T any](items []T, operation func(T) error) []error {
	errs := make([]error, len(items))
	var startedCount atomic.Int32
	var group sync.WaitGroup
	for range min(len(items), maxConcurrentOperations) {
		group.Go(func() {
			for i := startedCount.Add(1) - 1; int(i) < len(items); i = startedCount.Add(1) - 1 {
				errs[i] = operation(items[i])
			}
		})
	}
	group.Wait()
	return errs
}
