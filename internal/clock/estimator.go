package clock

import (
	"time"

	"courier/internal/fleet"
)

// Quality says where a [Reading] comes from. The values are part of the wire format.
type Quality uint8

// The qualities, from worst to best.
const (
	// QualityGuessed is the time of a relay that has had no better reading since it started.
	QualityGuessed Quality = iota
	// QualityDerived is a reference time plus the uptime of the relays that carried it.
	QualityDerived
	// QualityReference is the wall clock of a station or the base.
	QualityReference
)

// maxPlausibleDowntime separates a relay's working real-time clock from one that is set at random.
const maxPlausibleDowntime = fleet.Time(60 * 24 * time.Hour / time.Second)

// maxPlausibleTime is in the year 6325. It keeps sums and differences of times from overflowing.
const maxPlausibleTime fleet.Time = 1 << 37

// Reading is a node's estimate of the time.
type Reading struct {
	Time    fleet.Time
	Quality Quality
}

// Estimator keeps the time on a node whose wall clock may be absent. It is not safe for concurrent use.
type Estimator struct {
	source    Source
	quality   Quality
	startTime fleet.Time // the estimate at uptime zero
}

// NewEstimator returns the estimator of a node whose last stored time is savedTime, or 0. A relay
// starts from savedTime unless its wall clock is plausibly later.
func NewEstimator(source Source, role fleet.Role, savedTime fleet.Time) *Estimator {
	e := &Estimator{source: source, quality: QualityReference}
	if role == fleet.RoleRelay {
		guess := fleet.ConvertTime(source.Now())
		if savedTime != 0 && (guess < savedTime || guess > savedTime+maxPlausibleDowntime) {
			guess = savedTime
		}
		e.quality, e.startTime = QualityGuessed, guess-e.getUptime()
	}
	return e
}

// Read returns the current estimate.
func (e *Estimator) Read() Reading {
	if e.quality == QualityReference {
		return Reading{fleet.ConvertTime(e.source.Now()), e.quality}
	}
	return Reading{e.startTime + e.getUptime(), e.quality}
}

// Adjust adopts a peer's reading if it is better. Of two guesses the later is better, because a
// guess omits the time that the relay was switched off.
func (e *Estimator) Adjust(peer Reading) {
	if peer.Time < 0 || peer.Time > maxPlausibleTime {
		return
	}
	if peer.Quality > e.quality || e.quality == QualityGuessed && peer.Time > e.Read().Time {
		e.quality, e.startTime = min(peer.Quality, QualityDerived), peer.Time-e.getUptime()
	}
}

func (e *Estimator) getUptime() fleet.Time { return fleet.Time(e.source.Uptime() / time.Second) }
