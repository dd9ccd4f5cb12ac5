package contact

import (
	"time"

	"courier/internal/node"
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
	if c.retry.isDiskFull {
		capacity.Usage.UsedBytes = capacity.Usage.QuotaBytes
	} else {
		prefixes := c.receiver.sink.ListPrefixes()
		capacity.Prefixes = prefixes[:min(len(prefixes), maxAnnouncedPrefixes)]
	}
	c.sendMessage(capacity)
}

// retryState schedules the capacity message that makes the peer offer again what was not stored.
type retryState struct {
	deadline   time.Time // zero if no retry is due
	delay      time.Duration
	isDiskFull bool
}

func (r *retryState) scheduleAfter(delay time.Duration) {
	if deadline := time.Now().Add(delay); r.deadline.IsZero() || deadline.Before(r.deadline) {
		r.deadline = deadline
	}
}

// retryIfDue invites every peer to offer again, because another one may have been declined the
// pieces that this contact had reserved and failed to store.
func (c *Contact) retryIfDue(now time.Time) {
	if !c.retry.deadline.IsZero() && !now.Before(c.retry.deadline) {
		c.retry = retryState{delay: min(2*c.retry.delay, maxRetryDelay)}
		c.node.WithState((*node.State).NotifyCapacity)
	}
}
