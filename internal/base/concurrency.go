package base

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A slotPool is a counting semaphore.
type slotPool chan struct{}

func (p slotPool) acquireSlot() { p <- struct{}{} }
func (p slotPool) releaseSlot() { <-p }

// A taskGroup runs a bounded number of goroutines. Unlike with a [sync.WaitGroup], a waiter is not
// delayed by the tasks that start after it.
type taskGroup struct {
	slots   slotPool
	mutex   sync.Mutex
	running map[chan struct{}]bool
}

func newTaskGroup(limit int) *taskGroup {
	return &taskGroup{slots: make(slotPool, limit), running: map[chan struct{}]bool{}}
}

// startTask blocks while the group is full.
func (g *taskGroup) startTask(task func()) {
	g.slots.acquireSlot()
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
		g.slots.releaseSlot()
	}()
}

func (g *taskGroup) waitForStarted() {
	g.mutex.Lock()
	started := slices.Collect(maps.Keys(g.running))
	g.mutex.Unlock()
	for _, done := range started {
		<-done
	}
}

// maxConcurrentOperations is also the number of fsyncs that can share one commit of the file system's journal.
const maxConcurrentOperations = 64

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
