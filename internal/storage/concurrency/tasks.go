package concurrency

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A TaskGroup runs a bounded number of goroutines. Unlike with a [sync.WaitGroup], a waiter is not
// delayed by the tasks that start after it.
type TaskGroup struct {
	slots   Semaphore
	mutex   sync.Mutex
	running map[chan struct{}]bool
}

func NewTaskGroup(limit int) *TaskGroup {
	return &TaskGroup{slots: NewSemaphore(limit), running: map[chan struct{}]bool{}}
}

// StartTask blocks while the group is full.
func (g *TaskGroup) StartTask(task func()) {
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

func (g *TaskGroup) CountRunning() int { return len(g.slots) }

func (g *TaskGroup) WaitForStarted() {
	g.mutex.Lock()
	started := slices.Collect(maps.Keys(g.running))
	g.mutex.Unlock()
	for _, done := range started {
		<-done
	}
}

// RunEach returns the result of operation for each item. At most limit calls overlap.
func RunEach[T any](limit int, items []T, operation func(T) error) []error {
	errs := make([]error, len(items))
	var startedCount atomic.Int32
	var group sync.WaitGroup
	for range min(len(items), limit) {
		group.Go(func() {
			for i := startedCount.Add(1) - 1; int(i) < len(items); i = startedCount.Add(1) - 1 {
				errs[i] = operation(items[i])
			}
		})
	}
	group.Wait()
	return errs
}
