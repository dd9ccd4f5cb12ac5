package generator

import (
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	layoverProbability         = 1.0 / 25 // of a stop of 2 to 7 days at either end of a route
	breakdownProbability       = 0.015    // of a delay of 1 to 5 days between two sites
	nightEndHour               = 5
	minTerminalDwellHours      = 0.5
	meanLatenessSeconds        = 15 * scenario.Minute // of a departure by timetable
	minStopHours, maxStopHours = 0.35, 0.8            // at an intermediate site
	maxTravelFactor            = 1.5                  // of the time at full speed
)

// interval is a period in seconds, without its end.
type interval struct{ start, end float64 }

func (i interval) contains(seconds float64) bool { return i.start <= seconds && seconds < i.end }

func (i interval) overlaps(other interval) bool { return i.start < other.end && other.start < i.end }

// visit is the stay of a relay at a site.
type visit struct {
	interval
	relay, region int
	site          string
	// random determines the contacts of the visit.
	random *random
	// cycle is the sites that the vehicle visits after this one, in order, up to this one again.
	cycle []string
	// intendedDeparture is the departure without a layover or a storm, neither of which the driver foresees.
	intendedDeparture float64
}

// listRoundTrip returns the sites of route, out and back.
func listRoundTrip[T any](route []T) []T {
	back := slices.Clone(route[1 : len(route)-1])
	slices.Reverse(back)
	return slices.Concat(route, back)
}

// listCycle returns the sites that a vehicle of g visits, in order, before it is at the start of route again.
func (g Group) listCycle(route []string) []string {
	if g.IsCircuit {
		return route
	}
	return listRoundTrip(route)
}

// generateVisits moves one vehicle of group along its route during life.
func (g *generator) generateVisits(r *random, group Group, homeRegion int, life interval) (visits []visit) {
	vehicle, route, region := g.Vehicles[group.Kind], group.Route, homeRegion
	cycle := group.listCycle(route)
	medianDwellHours := vehicle.MedianDwellHours * r.drawLogNormal(0.4)
	index := r.IntN(len(cycle))
	for arrival := life.start; arrival < life.end; {
		site := cycle[index]
		if arrival >= group.ChangeDay*scenario.Day && slices.Contains(group.NewRoute, site) {
			route, group.NewRoute = group.NewRoute, nil
			cycle, index = group.listCycle(route), slices.Index(route, site)
		}
		var departure, layoverSeconds float64
		switch {
		case index == 0 && len(group.DepartureHours) > 0:
			departure = r.drawScheduledDeparture(arrival+minTerminalDwellHours*scenario.Hour, group.DepartureHours)
		case site == route[0] || site == route[len(route)-1]:
			departure, layoverSeconds = r.drawTerminalDeparture(arrival, medianDwellHours)
		default:
			departure = arrival + r.drawUniform(minStopHours, maxStopHours)*scenario.Hour
		}
		v := visit{region: region, site: site, cycle: slices.Concat(cycle[index+1:], cycle[:index+1]), intendedDeparture: departure - layoverSeconds}
		departure = r.delayDeparture(departure, g.storms[group.Kind], vehicle.OperatingHours)
		v.interval = interval{arrival, min(departure, life.end)}
		visits = append(visits, v)

		index = (index + 1) % len(cycle)
		kilometres := math.Abs(g.SiteKilometres[cycle[index]] - g.SiteKilometres[site])
		arrival = departure + kilometres/vehicle.KilometresPerHour*r.drawUniform(1, maxTravelFactor)*scenario.Hour
		if r.drawEvent(breakdownProbability) {
			arrival += r.drawUniform(1, 5) * scenario.Day
		}
		if index == 0 {
			arrival += group.ReturnDays * scenario.Day
		}
		if site == baseSite {
			arrival += g.ReturnSilenceDays * scenario.Day
			if group.IsShared && region == homeRegion {
				region = (homeRegion + 1) % g.StationCount
			} else {
				region = homeRegion
			}
		}
	}
	return visits
}

// getLastOccurrence returns the latest time up to seconds at which it was that hour of the day.
func getLastOccurrence(hour, seconds float64) float64 {
	return math.Floor((seconds-hour*scenario.Hour)/scenario.Day)*scenario.Day + hour*scenario.Hour
}

// drawScheduledDeparture returns a time shortly after the first of the hours of the day that follows readySeconds.
func (r *random) drawScheduledDeparture(readySeconds float64, hours []float64) float64 {
	departure := math.Inf(1)
	for _, hour := range hours {
		departure = min(departure, getLastOccurrence(hour, readySeconds)+scenario.Day)
	}
	return departure + r.drawExponential(meanLatenessSeconds)
}

// drawTerminalDeparture also returns the length of the layover that the departure includes.
func (r *random) drawTerminalDeparture(arrival, medianDwellHours float64) (departure, layoverSeconds float64) {
	departure = arrival + max(minTerminalDwellHours, medianDwellHours*r.drawLogNormal(0.7))*scenario.Hour
	if r.drawEvent(layoverProbability) {
		layoverSeconds = r.drawUniform(2, 7) * scenario.Day
	}
	departure += layoverSeconds
	if departure-getLastOccurrence(0, departure) < nightEndHour*scenario.Hour {
		departure += r.drawUniform(5, 8) * scenario.Hour
	}
	return departure, layoverSeconds
}

// delayDeparture postpones a departure until it is within the operating hours and outside every
// storm. Delayed vehicles leave within two hours, not all at once.
func (r *random) delayDeparture(departure float64, storms []interval, operatingHours []float64) float64 {
	const spreadHours = 2
	const toleranceSeconds = 1 // keeps rounding from excluding operating hours of zero length
	for previous := math.Inf(-1); departure > previous; {
		previous = departure
		for _, storm := range storms {
			if storm.contains(departure) {
				departure = storm.end + r.drawUniform(0, spreadHours)*scenario.Hour
			}
		}
		if len(operatingHours) > 0 {
			opening := getLastOccurrence(operatingHours[0], departure+toleranceSeconds)
			if openHours := operatingHours[1] - operatingHours[0]; departure > opening+openHours*scenario.Hour+toleranceSeconds {
				departure = opening + scenario.Day + r.drawUniform(0, min(spreadHours, openHours))*scenario.Hour
			}
		}
	}
	return departure
}

func (g *generator) generateStorms() {
	g.storms = map[string][]interval{}
	for index, weather := range g.Weather {
		r := g.random.deriveStream("weather", index)
		for storm := (interval{}); storm.end < g.endSeconds; {
			storm.start = storm.end + r.drawExponential(weather.MeanClearDays*scenario.Day)
			storm.end = storm.start + r.drawExponential(weather.MeanStormDays*scenario.Day)
			for _, kind := range weather.Kinds {
				g.storms[kind] = append(g.storms[kind], storm)
			}
		}
	}
}
