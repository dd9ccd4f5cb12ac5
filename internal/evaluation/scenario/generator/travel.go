package generator

import (
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	layoverProbability   = 1.0 / 25 // of a stop of 2 to 7 days at either end of a route
	breakdownProbability = 0.015    // of a delay of 1 to 5 days between two sites
	nightEndHour         = 5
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
}

// listRoundTrip returns the sites of route, out and back.
func listRoundTrip(route []string) []string {
	back := slices.Clone(route[1 : len(route)-1])
	slices.Reverse(back)
	return slices.Concat(route, back)
}

// generateVisits shuttles one vehicle of group along its route during life.
func (g *generator) generateVisits(group Group, homeRegion int, life interval) (visits []visit) {
	vehicle, route, region := g.Vehicles[group.Kind], group.Route, homeRegion
	roundTrip := listRoundTrip(route)
	medianDwellHours := vehicle.MedianDwellHours * g.random.drawLogNormal(0.4)
	index := g.random.drawIndex(len(roundTrip))
	for arrival := life.start; arrival < life.end; {
		site := roundTrip[index]
		if arrival >= group.ChangeDay*scenario.Day && slices.Contains(group.NewRoute, site) {
			route, group.NewRoute = group.NewRoute, nil
			roundTrip, index = listRoundTrip(route), slices.Index(route, site)
		}
		var departure float64
		if site == route[0] || site == route[len(route)-1] {
			departure = g.drawTerminalDeparture(arrival, medianDwellHours)
		} else {
			departure = arrival + g.random.drawUniform(0.35, 0.8)*scenario.Hour
		}
		departure = g.delayDeparture(group.Kind, departure)
		visits = append(visits, visit{interval: interval{arrival, min(departure, life.end)}, region: region, site: site})

		index = (index + 1) % len(roundTrip)
		kilometres := math.Abs(g.SiteKilometres[roundTrip[index]] - g.SiteKilometres[site])
		arrival = departure + kilometres/vehicle.KilometresPerHour*g.random.drawUniform(1, 1.5)*scenario.Hour
		if g.random.drawFraction() < breakdownProbability {
			arrival += g.random.drawUniform(1, 5) * scenario.Day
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

func getMidnight(seconds float64) float64 { return math.Floor(seconds/scenario.Day) * scenario.Day }

func (g *generator) drawTerminalDeparture(arrival, medianDwellHours float64) float64 {
	departure := arrival + max(0.5, medianDwellHours*g.random.drawLogNormal(0.7))*scenario.Hour
	if g.random.drawFraction() < layoverProbability {
		departure += g.random.drawUniform(2, 7) * scenario.Day
	}
	if departure-getMidnight(departure) < nightEndHour*scenario.Hour {
		departure += g.random.drawUniform(5, 8) * scenario.Hour
	}
	return departure
}

// delayDeparture postpones a departure until it is within the operating hours and outside every
// storm. Delayed vehicles leave within two hours, not all at once.
func (g *generator) delayDeparture(kind string, departure float64) float64 {
	const spreadHours = 2
	for previous := math.Inf(-1); departure > previous; {
		previous = departure
		for _, storm := range g.storms[kind] {
			if storm.contains(departure) {
				departure = storm.end + g.random.drawUniform(0, spreadHours)*scenario.Hour
			}
		}
		if hours := g.Vehicles[kind].OperatingHours; len(hours) > 0 {
			opening := getMidnight(departure-hours[0]*scenario.Hour) + hours[0]*scenario.Hour
			if openHours := hours[1] - hours[0]; departure > opening+openHours*scenario.Hour && departure < g.endSeconds {
				departure = opening + scenario.Day + g.random.drawUniform(0, min(spreadHours, openHours))*scenario.Hour
			}
		}
	}
	return departure
}

func (g *generator) generateStorms() {
	g.storms = map[string][]interval{}
	for _, weather := range g.Weather {
		for storm := (interval{}); storm.end < g.endSeconds; {
			storm.start = storm.end + g.random.drawExponential(1/(weather.MeanClearDays*scenario.Day))
			storm.end = storm.start + g.random.drawExponential(1/(weather.MeanStormDays*scenario.Day))
			for _, kind := range weather.Kinds {
				g.storms[kind] = append(g.storms[kind], storm)
			}
		}
	}
}
