package production

import (
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
)

const (
	// All requests together have about sharedSpanBytes on their way to the links. That is a whole run each for eight requests,
	// and shorter ones for more. A request that has no span may exceed it, up to maxTotalSpanBytes by more than one block.
	sharedSpanBytes   = 32 << 20
	maxTotalSpanBytes = 36 << 20
	// maxRequestSpanBytes lets one request read a span, seal two and send a fourth.
	maxRequestSpanBytes = 4 * maxRunBytes
	// maxWaitingSpanBytes applies until the link has taken a block. With the second span, a request that is next keeps the disk.
	maxWaitingSpanBytes = 2 * maxRunBytes
	maxRequestSpanCount = 16
)

// spanMemory divides one budget among the requests of all contacts. A request never waits for another, whose link may
// have stalled. It is safe for concurrent use.
type spanMemory struct {
	account *buffer.Account

	mutex        sync.Mutex
	requestCount int
	usedBytes    int
}

// A spanAccount is the part of one request. Its fields are guarded by spanMemory.mutex.
type spanAccount struct {
	memory                *spanMemory
	released              sync.Cond
	usedBytes, limitBytes int
	spanCount             int
}

func (m *spanMemory) openAccount() *spanAccount {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestCount++
	return &spanAccount{memory: m, released: sync.Cond{L: &m.mutex}, limitBytes: maxWaitingSpanBytes}
}

func (a *spanAccount) close() {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	a.memory.requestCount--
}

// reserveSpan returns the largest size of the request's next span, which is at least one block. If the request must first
// release a span, it calls beforeWait and waits for that.
func (a *spanAccount) reserveSpan(header manifest.Header, beforeWait func()) (sizeBytes int) {
	m := a.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for {
		sizeBytes = int(min(header.BlockOffset(header.K, 0), maxRunBytes))
		sizeBytes = max(min(sizeBytes, sharedSpanBytes/m.requestCount, maxTotalSpanBytes-m.usedBytes), header.BlockSize(0))
		if a.spanCount == 0 || a.spanCount < maxRequestSpanCount && a.usedBytes+sizeBytes <= a.limitBytes && m.usedBytes+sizeBytes <= sharedSpanBytes {
			break
		}
		beforeWait()
		a.released.Wait()
	}
	a.spanCount++
	a.usedBytes += sizeBytes
	m.usedBytes += sizeBytes
	m.account.Charge(int64(sizeBytes))
	return sizeBytes
}

// resizeSpan changes a reservation to the size that the span really has.
func (a *spanAccount) resizeSpan(reservedBytes, sizeBytes int) {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	a.usedBytes += sizeBytes - reservedBytes
	a.memory.usedBytes += sizeBytes - reservedBytes
	a.memory.account.Release(int64(reservedBytes - sizeBytes))
}

func (a *spanAccount) releaseSpan(sizeBytes int) {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	a.spanCount--
	a.usedBytes -= sizeBytes
	a.memory.usedBytes -= sizeBytes
	a.memory.account.Release(int64(sizeBytes))
	a.released.Signal()
}

func (a *spanAccount) startSending() {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	a.limitBytes = maxRequestSpanBytes
	a.released.Signal()
}
