package buffer

import (
	"context"
	"slices"
	"sync"
	"time"
)

// claimDuration is how long an account's peak demand keeps later accounts from that memory. It spans the gaps in periodic work.
const claimDuration = 3 * time.Second

// A Budget divides one amount of memory among accounts, of which the earlier opened have precedence. An account never waits
// for another, which may be stuck behind a link or a source: if it holds nothing, or stays within its floor, it gets memory even
// beyond the limit. It also claims what it lacked, and later accounts shrink by that as they finish their work.
// While it is in use, all others leave its floor free.
// It is safe for concurrent use.
type Budget struct {
	limitBytes int64

	mutex    sync.Mutex
	accounts []*Account
}

// NewBudget returns a budget without accounts.
func NewBudget(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// An Account counts the memory of one kind of work. A nil account grants everything.
type Account struct {
	budget               *Budget
	floorBytes, maxBytes int64

	// Guarded by budget.mutex.
	usedBytes, claimedBytes int64
	claimedAt               time.Time
	waiters                 []*waiter // oldest first
	releaseIdleMemory       func()
}

type waiter struct {
	minBytes, maxBytes int64
	granted            chan int64
}

// OpenAccount adds an account after all others.
func (b *Budget) OpenAccount(floorBytes, maxBytes int64) *Account {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	a := &Account{budget: b, floorBytes: floorBytes, maxBytes: maxBytes}
	b.accounts = append(b.accounts, a)
	return a
}

// GetMaxBytes returns the most that a holds, unless a single acquisition is larger.
func (a *Account) GetMaxBytes() int64 { return a.maxBytes }

// SetIdleReleaser names a function that releases memory which a keeps only for reuse. [Account.AcquireUpTo] of an earlier
// account calls it, without a lock, before it accepts less than its maximum or waits.
func (a *Account) SetIdleReleaser(releaseIdleMemory func()) {
	if a == nil {
		return
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.releaseIdleMemory = releaseIdleMemory
}

// listIdleReleasers returns those of the later accounts, if their memory keeps a from adding sizeBytes.
func (a *Account) listIdleReleasers(sizeBytes int64) (releasers []func()) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.countFreeBytes(time.Now()) >= min(sizeBytes, a.maxBytes-a.usedBytes) {
		return nil
	}
	for _, later := range a.budget.accounts[slices.Index(a.budget.accounts, a)+1:] {
		if later.releaseIdleMemory != nil {
			releasers = append(releasers, later.releaseIdleMemory)
		}
	}
	return releasers
}

// countFreeBytes returns how much a may add, which is negative if it should shrink. It requires budget.mutex.
func (a *Account) countFreeBytes(now time.Time) int64 {
	freeBytes, isEarlier := a.budget.limitBytes, true
	for _, other := range a.budget.accounts {
		isEarlier = isEarlier && other != a
		switch {
		case other == a || now.Sub(other.claimedAt) >= claimDuration:
			freeBytes -= other.usedBytes
		case isEarlier:
			freeBytes -= max(other.usedBytes, other.claimedBytes, other.floorBytes)
		default:
			freeBytes -= max(other.usedBytes, other.floorBytes)
		}
	}
	return min(max(freeBytes, a.floorBytes-a.usedBytes), a.maxBytes-a.usedBytes)
}

// grantBytes returns maxBytes if that is free, as much as is free but at least minBytes if a is empty, and otherwise -1. It
// requires budget.mutex.
func (a *Account) grantBytes(minBytes, maxBytes int64) int64 {
	now := time.Now()
	if demand := min(a.usedBytes+maxBytes, a.maxBytes); demand >= a.claimedBytes || now.Sub(a.claimedAt) >= claimDuration {
		a.claimedBytes, a.claimedAt = demand, now
	}
	sizeBytes := min(a.countFreeBytes(now), maxBytes)
	if sizeBytes < maxBytes && a.usedBytes > 0 {
		return -1
	}
	sizeBytes = max(sizeBytes, minBytes)
	a.usedBytes += sizeBytes
	return sizeBytes
}

// Acquire is [Account.AcquireUpTo] for a fixed size.
func (a *Account) Acquire(ctx context.Context, sizeBytes int64) error {
	_, err := a.AcquireUpTo(ctx, sizeBytes, sizeBytes)
	return err
}

// AcquireUpTo waits, in order, until maxBytes are free or a is empty. In the latter case it may return less, but at least minBytes.
func (a *Account) AcquireUpTo(ctx context.Context, minBytes, maxBytes int64) (sizeBytes int64, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	if a == nil {
		return maxBytes, nil
	}
	for _, releaseIdleMemory := range a.listIdleReleasers(maxBytes) {
		releaseIdleMemory()
	}
	w := &waiter{minBytes, maxBytes, make(chan int64, 1)}
	a.budget.mutex.Lock()
	a.waiters = append(a.waiters, w)
	a.serveWaiters()
	a.budget.mutex.Unlock()
	select {
	case sizeBytes = <-w.granted:
		return sizeBytes, nil
	case <-ctx.Done():
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if index := slices.Index(a.waiters, w); index >= 0 {
		a.waiters = slices.Delete(a.waiters, index, index+1)
	} else {
		a.usedBytes -= <-w.granted
	}
	a.serveWaiters()
	return 0, ctx.Err()
}

// serveWaiters requires budget.mutex.
func (a *Account) serveWaiters() {
	for len(a.waiters) > 0 {
		w := a.waiters[0]
		sizeBytes := a.grantBytes(w.minBytes, w.maxBytes)
		if sizeBytes < 0 {
			return
		}
		w.granted <- sizeBytes
		a.waiters[0], a.waiters = nil, a.waiters[1:]
	}
}

// TryAcquire is [Account.Acquire] without waiting.
func (a *Account) TryAcquire(sizeBytes int64) (isGranted bool) {
	if a == nil {
		return true
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.grantBytes(sizeBytes, sizeBytes) >= 0
}

// Charge counts memory without which its holder cannot continue.
func (a *Account) Charge(sizeBytes int64) {
	if a == nil {
		return
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.grantBytes(sizeBytes, sizeBytes) < 0 {
		a.usedBytes += sizeBytes
	}
}

// Release reverses any kind of acquisition.
func (a *Account) Release(sizeBytes int64) {
	if a == nil {
		return
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.usedBytes -= sizeBytes
	a.serveWaiters()
}

// ShouldShrink reports whether a holds memory that other accounts need.
func (a *Account) ShouldShrink() bool {
	if a == nil {
		return false
	}
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.countFreeBytes(time.Now()) < 0
}
