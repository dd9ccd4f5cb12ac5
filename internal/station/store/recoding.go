package store

import (
	"sync"
	"time"

	"courier/internal/format/manifest"
)

// The limits of a recodingMeter's delay. See journal/jpeg-recoding.md.
const (
	maxRecodingDelay = 2 * time.Minute
	// A relay that has just arrived may soon leave. One that has stayed for long is likely to stay longer,
	// so the limit grows by 1/contactAgeDivisor of the time since the last arrival.
	contactRecodingDelay = 5 * time.Second
	contactAgeDivisor    = 5
)

// RecodingConditions is what decides, besides the station's load, whether JPEG files are recoded.
type RecodingConditions struct {
	// IsBaseCapable reports that the base is known to decode them.
	IsBaseCapable bool
	// IsBaseOutdated reports that the base is known to decode neither them nor chained deltas.
	IsBaseOutdated bool
	// IsConnected reports an open contact.
	IsConnected bool
}

// A recodingMeter bounds how far recoding has delayed acceptance. The delay grows while any file is being
// recoded, and shrinks at the same rate while none is. At its limit, recoding thus gets half of the time.
type recodingMeter struct {
	mutex       sync.Mutex
	activeCount int
	delay       time.Duration
	updatedAt   time.Time
}

// updateDelay adds countChange to the number of files that are being recoded, and returns the delay.
func (m *recodingMeter) updateDelay(countChange int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now() // Options.Now may step
	if elapsed := now.Sub(m.updatedAt); m.activeCount > 0 {
		m.delay += elapsed
	} else {
		m.delay = max(min(m.delay, 2*maxRecodingDelay)-elapsed, 0) // a paused process is no reason for a long fallback
	}
	m.updatedAt = now
	m.activeCount += countChange
	return m.delay
}

// A recodingDecision applies the policy to one acceptance.
type recodingDecision struct {
	station    *Station
	acceptance *acceptance
	isActive   bool // counted in Station.recoding
}

// mayRecode is a [compression.RecodingPolicy].
func (d *recodingDecision) mayRecode(chunkIndex int64) bool {
	s, a := d.station, d.acceptance
	if a.lost != nil { // the pieces on relays stay useful only if the payload is the same
		return chunkIndex < a.lost.secret.Encoding.RecodedChunkCount
	}
	isAllowed := s.recoding.updateDelay(0) < s.chooseRecodingDelay(a)
	d.setActive(isAllowed)
	return isAllowed
}

func (d *recodingDecision) setActive(isActive bool) {
	switch {
	case isActive && !d.isActive:
		d.station.recoding.updateDelay(1)
	case !isActive && d.isActive:
		d.station.recoding.updateDelay(-1)
	}
	d.isActive = isActive
}

// chooseRecodingDelay returns the delay from which a is not recoded.
func (s *Station) chooseRecodingDelay(a *acceptance) time.Duration {
	isPrefix := a.prefixID != manifest.FileID{} // it never crosses a link
	if s.options.GetRecodingConditions == nil || isPrefix || a.isReissue {
		return 0
	}
	switch conditions := s.options.GetRecodingConditions(); {
	case !conditions.IsBaseCapable:
		return 0
	case !conditions.IsConnected:
		return maxRecodingDelay
	case a.Priority == manifest.PriorityUrgent:
		return 0
	}
	contactAge := s.options.Now().Sub(*s.contactStartedAt.Load()).Abs()
	return min(contactRecodingDelay+contactAge/contactAgeDivisor, maxRecodingDelay)
}
