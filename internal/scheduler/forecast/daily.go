package forecast

import (
	"math"

	"courier/internal/fleet"
)

const (
	hoursPerDay   = 24
	secondsPerDay = hoursPerDay * secondsPerHour
)

// hourCounts counts events by the hour of the day.
type hourCounts struct {
	startCounts, endCounts [hoursPerDay]float64
	fractions              [hoursPerDay]float64
	midnightCount          float64
}

func (o *hourCounts) addInterval(start, end fleet.Time) {
	from, to := getHourOfDay(start), getHourOfDay(end)
	o.startCounts[int(from)]++
	o.endCounts[int(to)]++
	o.fractions[int(from)] -= from - math.Floor(from)
	o.fractions[int(to)] += to - math.Floor(to)
	if to < from {
		o.midnightCount++
	}
}

func getHourOfDay(t fleet.Time) float64 {
	return float64((t%secondsPerDay+secondsPerDay)%secondsPerDay) / secondsPerHour
}

// dailyClock is a time change under which events are equally frequent throughout the day. Element i is
// the operational time at hour i. A day has 24 hours in both times.
type dailyClock [hoursPerDay + 1]float64

var uniformClock = func() (c dailyClock) {
	for hour := range c {
		c[hour] = float64(hour)
	}
	return c
}()

// fitClock returns the posterior mean under a Dirichlet prior.
func (counts *hourCounts) fitClock(prior *dailyClock) *dailyClock {
	var c dailyClock
	var exposures [hoursPerDay]float64
	openCount, totalCount, totalExposure := counts.midnightCount, 0.0, 1.0
	for hour, count := range counts.endCounts {
		openCount += counts.startCounts[hour] - count
		exposures[hour] = openCount + counts.fractions[hour]
		totalCount, totalExposure = totalCount+count, totalExposure+exposures[hour]
	}
	for hour, count := range counts.endCounts {
		c[hour+1] = c[hour] + (count+priorDepartureCount*(prior[hour+1]-prior[hour]))/(exposures[hour]*totalCount/totalExposure+priorDepartureCount)
	}
	for hour := range c {
		c[hour] *= hoursPerDay / c[hoursPerDay]
	}
	return &c
}

// convertToOperational returns the operational time at hours after a midnight.
func (c *dailyClock) convertToOperational(hours float64) float64 {
	midnight := hoursPerDay * math.Floor(hours/hoursPerDay)
	hour := min(max(int(hours-midnight), 0), hoursPerDay-1)
	return midnight + c[hour] + (hours-midnight-float64(hour))*(c[hour+1]-c[hour])
}

// measureHours returns the operational time from startHours to endHours, which count from one midnight.
// A nil clock measures real time.
func (c *dailyClock) measureHours(startHours, endHours float64) float64 {
	if c == nil {
		return endHours - startHours
	}
	return c.convertToOperational(endHours) - c.convertToOperational(startHours)
}

// addHours is the inverse of measureHours: it returns endHours.
func (c *dailyClock) addHours(startHours, operationalHours float64) float64 {
	if c == nil || math.IsInf(operationalHours, 1) {
		return startHours + operationalHours
	}
	end := c.convertToOperational(startHours) + operationalHours
	midnight, hour := hoursPerDay*math.Floor(end/hoursPerDay), 0
	for hour < hoursPerDay-1 && midnight+c[hour+1] <= end {
		hour++
	}
	return midnight + float64(hour) + (end-midnight-c[hour])/(c[hour+1]-c[hour])
}
