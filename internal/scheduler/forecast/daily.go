package forecast

import (
	"math"

	"courier/internal/fleet"
)

const hoursPerDay = 24

// splitDay returns the last midnight before hours, the hour of that day, and the elapsed part of that hour.
func splitDay(hours float64) (midnight float64, hour int, fraction float64) {
	midnight = hoursPerDay * math.Floor(hours/hoursPerDay)
	hour = min(max(int(hours-midnight), 0), hoursPerDay-1)
	return midnight, hour, hours - midnight - float64(hour)
}

// dailyObservations counts intervals between contacts by the hour of the day. It omits their whole days,
// so that a few breakdowns do not dominate the exposure.
type dailyObservations struct {
	startCounts, endCounts [hoursPerDay]float64
	// partialExposures corrects the exposure of the hours in which intervals start or end.
	partialExposures [hoursPerDay]float64
	midnightCount    float64
}

func (o *dailyObservations) addInterval(start, end fleet.Time) {
	_, startHour, startFraction := splitDay(subtractHours(start, 0))
	_, endHour, endFraction := splitDay(subtractHours(end, 0))
	o.startCounts[startHour]++
	o.endCounts[endHour]++
	o.partialExposures[startHour] -= startFraction
	o.partialExposures[endHour] += endFraction
	if float64(endHour)+endFraction < float64(startHour)+startFraction {
		o.midnightCount++
	}
}

// dailyClock maps real time to operational time, which advances in proportion to the rate of contacts at
// each hour of the day. A hazard in operational time therefore pauses while vehicles do not move.
// Element i is the operational time at hour i. Both times are hours since the epoch, and agree at midnight.
type dailyClock [hoursPerDay + 1]float64

var uniformClock = func() *dailyClock {
	var c dailyClock
	for hour := range c {
		c[hour] = float64(hour)
	}
	return &c
}()

// fitClock returns the posterior mean of each hour's relative rate, with a gamma prior.
func (o *dailyObservations) fitClock(prior *dailyClock) *dailyClock {
	var exposures [hoursPerDay]float64
	var totalCount, totalExposure float64
	openCount := o.midnightCount
	for hour, count := range o.endCounts {
		openCount += o.startCounts[hour] - count
		exposures[hour] = openCount + o.partialExposures[hour]
		totalCount, totalExposure = totalCount+count, totalExposure+exposures[hour]
	}
	var c dailyClock
	for hour, count := range o.endCounts {
		expectedCount := totalCount * exposures[hour] / max(totalExposure, 1)
		c[hour+1] = c[hour] + (count+priorHourlyCount*(prior[hour+1]-prior[hour]))/(expectedCount+priorHourlyCount)
	}
	for hour := range c {
		c[hour] *= hoursPerDay / c[hoursPerDay]
	}
	return &c
}

func (c *dailyClock) convertToOperational(realHours float64) float64 {
	midnight, hour, fraction := splitDay(realHours)
	return midnight + c[hour] + fraction*(c[hour+1]-c[hour])
}

// convertToReal is the inverse of convertToOperational. operationalHours must be finite.
func (c *dailyClock) convertToReal(operationalHours float64) float64 {
	midnight, hour, _ := splitDay(operationalHours)
	target := operationalHours - midnight
	for hour > 0 && c[hour] > target {
		hour--
	}
	for hour < hoursPerDay-1 && c[hour+1] <= target {
		hour++
	}
	return midnight + float64(hour) + (target-c[hour])/(c[hour+1]-c[hour])
}
