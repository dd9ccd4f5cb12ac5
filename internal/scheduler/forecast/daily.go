package forecast

import "math"

const (
	// An hour counts in full if it has restingShare of the mean number of visits, and as minActivity at least.
	restingShare = 0.7
	minActivity  = 0.1
)

// dailyCycle converts between hours and active hours, which pass slowly at the times of day at which the
// fleet rests. A replay in active hours waits for the morning wherever the night catches it.
type dailyCycle struct {
	// activeHours[h] is the active time from now until h hours later. A day has 24 of either kind.
	activeHours [hoursPerDay + 1]float32
	// strength is 0 if the fleet is equally active at all hours, and near 1 if it stops at some.
	strength float32
}

// fitDailyCycle measures the daily cycle and converts the model's times to active hours.
func (m *Model) fitDailyCycle() {
	const priorCount = 2
	var counts [hoursPerDay]float32
	for i := range m.events {
		counts[int(m.events[i].startHours+maxHistoryHours)%hoursPerDay]++
	}
	c, normalCount := &m.cycle, restingShare*float32(len(m.events))/hoursPerDay
	c.strength = 0
	for hour, count := range counts {
		activity := float32(1)
		if m.HistoryHours > hoursPerDay {
			activity = max(min((count+priorCount)/(normalCount+priorCount), 1), minActivity)
		}
		c.activeHours[hour+1] = c.activeHours[hour] + activity
		c.strength = max(c.strength, 1-activity)
	}
	for hour := range c.activeHours {
		c.activeHours[hour] *= hoursPerDay / c.activeHours[hoursPerDay]
	}
	for i := range m.events {
		e := &m.events[i]
		e.hourOfDay = e.startHours - hoursPerDay*float32(int(e.startHours/hoursPerDay))
		e.startHours, e.endHours = c.convertToActive(e.startHours), c.convertToActive(e.endHours)
	}
	for i := range m.Nodes {
		m.Nodes[i].reportHours = c.convertToActive(m.Nodes[i].reportHours)
	}
}

func splitDays(hours float32) (wholeDayHours, restHours float32) {
	wholeDayHours = hoursPerDay * float32(math.Floor(float64(hours)/hoursPerDay))
	return wholeDayHours, hours - wholeDayHours
}

func (c *dailyCycle) convertToActive(hours float32) float32 {
	wholeDayHours, restHours := splitDays(hours)
	hour := min(int(restHours), hoursPerDay-1)
	return wholeDayHours + c.activeHours[hour] + (restHours-float32(hour))*(c.activeHours[hour+1]-c.activeHours[hour])
}

func (c *dailyCycle) convertFromActive(activeHours float32) float32 {
	wholeDayHours, restHours := splitDays(activeHours)
	hour := min(int(restHours), hoursPerDay-1)
	for hour > 0 && c.activeHours[hour] > restHours {
		hour--
	}
	for hour < hoursPerDay-1 && c.activeHours[hour+1] < restHours {
		hour++
	}
	return wholeDayHours + float32(hour) + (restHours-c.activeHours[hour])/(c.activeHours[hour+1]-c.activeHours[hour])
}
