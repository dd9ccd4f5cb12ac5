package contact

import (
	"time"

	"courier/internal/node"
	"courier/internal/storage/concurrency"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
	// maxAnnouncedPrefixes keeps a capacity message small. Unannounced prefixes are still resumed
	// when their piece is offered.
	maxAnnouncedPrefixes = 4096
)

func (c *Contact) sendCapacity() {
	capacity := capacityMessage{Usage: c.receiver.sink.GetUsage()}
	if c.backoff.isDiskFull {
		capacity.Usage.UsedBytes = capacity.Usage.QuotaBytes
	} else {
		prefixes := c.receiver.sink.ListPrefixes()
		capacity.Prefixes = prefixes[:min(len(prefixes), maxAnnouncedPrefixes)]
	}
	c.sendMessage(capacity)
}

// writeBackoff delays the offers that follow a failed write, which would otherwise repeat at link speed.
type writeBackoff struct {
	deadline   time.Time // zero unless a write has failed
	delays     concurrency.Backoff
	isDiskFull bool
}

func (b *writeBackoff) start() {
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(b.delays.NextDelay())
	}
}

func (c *Contact) endBackoffIfDue(now time.Time) {
	if !c.backoff.deadline.IsZero() && !now.Before(c.backoff.deadline) {
		c.backoff = writeBackoff{delays: c.backoff.delays}
		c.needsUpdate = true
		c.node.WithState(func(*node.State) { c.plan.AllowRetry() })
	}
}
