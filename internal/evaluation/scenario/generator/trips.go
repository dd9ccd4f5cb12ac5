package generator

import (
	"math"

	"courier/internal/evaluation/scenario"
)

// dwellError is the deviation of the logarithm of a driver's estimate of the time until the departure.
const dwellError = 0.2

// announceTrips adds what each driver expects on arriving at a site, and before leaving it after a long stay.
// A driver knows the route and the mean travel times, and foresees no breakdown, layover, storm or loss.
func (g *generator) announceTrips(fixedNodes map[string]int, visits []visit) {
	for _, v := range visits {
		vehicle := g.Vehicles[g.scenario.Nodes[v.relay].Kind]
		site, next, travelHours := v.site, -1, -(minStopHours+maxStopHours)/2
		for i := 0; i < len(v.cycle) && next < 0; i++ {
			kilometres := math.Abs(g.SiteKilometres[v.cycle[i]] - g.SiteKilometres[site])
			travelHours += (minStopHours+maxStopHours)/2 + kilometres/vehicle.KilometresPerHour*(1+maxTravelFactor)/2
			if node, isFixed := fixedNodes[v.cycle[i]]; isFixed {
				next = node
			} else if i > 0 && i+1 < len(v.cycle) && v.cycle[i-1] == v.cycle[i+1] || i == 0 && v.cycle[1%len(v.cycle)] == v.site {
				travelHours += vehicle.MedianDwellHours // the route turns here
			}
			site = v.cycle[i]
		}
		if next < 0 {
			continue
		}
		dwellSeconds := (v.intendedDeparture - v.start) * v.random.deriveStream("trip").drawLogNormal(dwellError)
		g.addTrip(v.start, v.relay, next, v.start+dwellSeconds, travelHours*scenario.Hour)
		if v.end-v.start > scenario.Hour {
			g.addTrip(v.end-departureLeadSeconds, v.relay, next, v.end, travelHours*scenario.Hour)
		}
	}
}

// addTrip adds an announcement, unless it is outside the run.
func (g *generator) addTrip(seconds float64, relay, next int, departureSeconds, travelSeconds float64) {
	if seconds >= 0 && seconds < g.endSeconds {
		g.scenario.Trips = append(g.scenario.Trips, scenario.Trip{
			TimeSeconds: math.RoundToEven(seconds), Node: relay, Next: next,
			DepartureSeconds: math.Ceil(departureSeconds), ArrivalSeconds: math.Ceil(departureSeconds + travelSeconds),
		})
	}
}
