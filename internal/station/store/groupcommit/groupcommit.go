// Package groupcommit lets concurrent callers share one commit.
package groupcommit

import (
	"sync"
	"time"

	"courier/internal/storage/concurrency"
)

// joinInterval is how long a group that is below its minimum waits for one more item.
const joinInterval = time.Millisecond

// Queue has one open group of items for each key. It is safe for concurrent use.
type Queue[Key comparable, Item any] struct {
	slots              concurrency.Semaphore
	maxCount, maxBytes int

	mutex       sync.Mutex
	open        map[Key]*group[Item]
	queuedCount int
}

type group[Item any] struct {
	items     []Item
	sizeBytes int
	done      chan struct{}
	err       error
}

// NewQueue returns a queue whose groups have up to maxCount items and maxBytes. Each commit takes one of slots.
func NewQueue[Key comparable, Item any](slots concurrency.Semaphore, maxCount, maxBytes int) *Queue[Key, Item] {
	return &Queue[Key, Item]{slots: slots, maxCount: maxCount, maxBytes: maxBytes, open: map[Key]*group[Item]{}}
}

// Join returns the result of the commit that has item. The first caller of a group runs its commit. Others join while it
// waits for a slot, and before that for as long as each millisecond adds one, up to minCount.
func (q *Queue[Key, Item]) Join(key Key, item Item, sizeBytes, minCount int, commit func([]Item) error) error {
	q.mutex.Lock()
	g := q.open[key]
	isFirst := g == nil || g.sizeBytes+sizeBytes > q.maxBytes || len(g.items) == q.maxCount
	if isFirst {
		g = &group[Item]{done: make(chan struct{})}
		q.open[key] = g
	}
	g.items, g.sizeBytes = append(g.items, item), g.sizeBytes+sizeBytes
	q.queuedCount++
	q.mutex.Unlock()

	if isFirst {
		q.waitForItems(g, minCount)
		q.slots.Acquire()
		q.mutex.Lock()
		if q.queuedCount -= len(g.items); q.open[key] == g {
			delete(q.open, key)
		}
		q.mutex.Unlock()
		g.err = commit(g.items)
		q.slots.Release()
		close(g.done)
	}
	<-g.done
	return g.err
}

func (q *Queue[Key, Item]) waitForItems(g *group[Item], minCount int) {
	for previousCount, count := 0, 1; count > previousCount && count < minCount; {
		time.Sleep(joinInterval)
		q.mutex.Lock()
		previousCount, count = count, len(g.items)
		q.mutex.Unlock()
	}
}

// CountQueued returns the number of items whose commit has not started.
func (q *Queue[Key, Item]) CountQueued() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedCount
}
