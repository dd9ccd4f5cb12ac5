package quota

import (
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	// IntakeWindow is the period over which the intake rate is averaged.
	IntakeWindow = 7 * 24 * time.Hour
	// minIntakePeriod keeps the first burst of files from being extrapolated.
	minIntakePeriod = 24 * time.Hour
)

// IntakeMeter sums the accepted bytes of each hour. The zero value is empty. It is not safe for concurrent use.
type IntakeMeter struct {
	bytesByHour map[time.Time]int64
	lastBulkAt  fleet.Time
}

// AddBytes records an acceptance.
func (m *IntakeMeter) AddBytes(acceptedAt fleet.Time, sizeBytes int64, priority manifest.Priority) {
	if m.bytesByHour == nil {
		m.bytesByHour = map[time.Time]int64{}
	}
	m.bytesByHour[acceptedAt.UTC().Truncate(time.Hour)] += sizeBytes
	if priority == manifest.PriorityBulk && sizeBytes > 0 { // An inquiry has no payload.
		m.lastBulkAt = max(m.lastBulkAt, acceptedAt)
	}
}

// HasBulk reports whether the window has a bulk file.
func (m *IntakeMeter) HasBulk(now time.Time) bool {
	return m.lastBulkAt != 0 && now.Sub(m.lastBulkAt.UTC()).Abs() <= IntakeWindow
}

// ComputeDailyRate averages from the first acceptance in the window, and forgets earlier hours.
func (m *IntakeMeter) ComputeDailyRate(now time.Time) float64 {
	var totalBytes int64
	period := minIntakePeriod
	for hour, sizeBytes := range m.bytesByHour {
		if age := now.Sub(hour); age > IntakeWindow {
			delete(m.bytesByHour, hour)
		} else {
			totalBytes += sizeBytes
			period = max(period, age)
		}
	}
	return float64(totalBytes) / period.Hours() * 24
}
