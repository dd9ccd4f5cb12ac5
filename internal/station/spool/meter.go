package spool

import (
	"sync"
	"time"
)

// A WriteMeter forgets half of what it knows after each halfLifeBytes, and knows nothing before minMeteredBytes.
const (
	halfLifeBytes   = 512 << 20
	minMeteredBytes = 16 << 20
)

// A WriteMeter measures how fast a disk takes the full segments of all writers. The zero value is ready, and it is safe for
// concurrent use.
type WriteMeter struct {
	mutex       sync.Mutex
	activeCount int
	updatedAt   time.Time
	busyTime    time.Duration
	sizeBytes   int64
	totalTime   time.Duration // busyTime without its decay
}

// GetRate returns the bytes per second in which any write was in progress, or 0.
func (m *WriteMeter) GetRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sizeBytes < minMeteredBytes || m.busyTime == 0 {
		return 0
	}
	return float64(m.sizeBytes) / m.busyTime.Seconds()
}

// GetBusyTime returns for how long any write has been in progress.
func (m *WriteMeter) GetBusyTime() time.Duration {
	m.update(0, 0)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totalTime
}

// update adds countChange to the writes in progress, of which those that have ended wrote sizeBytes.
func (m *WriteMeter) update(countChange, sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.activeCount > 0 {
		m.busyTime, m.totalTime = m.busyTime+now.Sub(m.updatedAt), m.totalTime+now.Sub(m.updatedAt)
	}
	m.updatedAt, m.activeCount = now, m.activeCount+countChange
	if m.sizeBytes += int64(sizeBytes); m.sizeBytes >= 2*halfLifeBytes {
		m.sizeBytes, m.busyTime = m.sizeBytes/2, m.busyTime/2
	}
}
