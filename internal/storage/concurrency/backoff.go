package concurrency

import "time"

// Backoff yields retry delays that double from Min up to Max. It is not safe for concurrent use.
type Backoff struct {
	Min, Max time.Duration
	delay    time.Duration
}

// NextDelay records a failure and returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.delay = min(max(2*b.delay, b.Min), b.Max)
	return b.delay
}

// Reset records a success, after which the next delay is Min.
func (b *Backoff) Reset() { b.delay = 0 }
