package statuspage

import (
	"context"
	"sync"
	"time"

	"courier/internal/api"
)

const (
	// maxUncachedFiles is the number of pending and delivered files up to which each request computes its page.
	maxUncachedFiles = 20_000
	// A result is reused for cacheFactor times as long as it took, up to maxCacheTime, because the process may have been paused meanwhile.
	cacheFactor  = 20
	maxCacheTime = 2 * time.Minute
	// maxStaleTime is how long after that a result is still shown while the next is being computed.
	maxStaleTime = time.Minute
	// refreshTimeout is how long a request waits for a newer result.
	refreshTimeout = 300 * time.Millisecond
)

// background runs the computations that outlast their requests.
type background struct {
	ctx   context.Context
	mutex sync.Mutex // orders the start of a task and the end of ctx
	group sync.WaitGroup
}

// start does nothing once ctx has ended.
func (b *background) start(task func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.ctx.Err() == nil {
		b.group.Go(task)
	}
}

// A cache keeps a slow computation from delaying a page, and open pages from taking more than a small share of one core.
type cache[T any] struct {
	mutex     sync.Mutex
	value     *T
	expiresAt time.Time
	refreshed chan struct{} // nil unless a refresh is running
}

// getValue returns nil while a large node has no recent result.
func (c *cache[T]) getValue(ctx context.Context, tasks *background, status *api.Status, compute func(context.Context) *T) *T {
	if status.PendingFiles+status.DeliveredFiles <= maxUncachedFiles && !status.IsCounting {
		return compute(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startedAt := time.Now(); c.refreshed == nil && !startedAt.Before(c.expiresAt) {
		if c.refreshed = make(chan struct{}); startedAt.Sub(c.expiresAt) > maxStaleTime {
			c.value = nil
		}
		tasks.start(func() {
			value := compute(tasks.ctx)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			close(c.refreshed)
			c.value, c.expiresAt, c.refreshed = value, time.Now().Add(min(cacheFactor*time.Since(startedAt), maxCacheTime)), nil
		})
		refreshed := c.refreshed
		c.mutex.Unlock()
		select {
		case <-refreshed:
		case <-time.After(refreshTimeout):
		}
		c.mutex.Lock()
	}
	return c.value
}
