package generator

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	// A satellite at about 550 km is above 10 degrees of elevation within passDegrees of a site.
	passDegrees                      = 15
	minOrbitMinutes, maxOrbitMinutes = 94, 98
	orbitStepSeconds                 = 20
	// A ground station serves other customers too, so a satellite gets only this share of its passes there.
	bookedShare = 0.5
)

// The range of the downlink rates, and of the latitudes of gateways and of stations in degrees.
var (
	passMbitPerSecond = []float64{50, 400}
	gatewayLatitudes  = []float64{25, 70}
	stationLatitudes  = []float64{0, 60}
)

// groundSite is a fixed node with its position in radians.
type groundSite struct {
	node                int
	latitude, longitude float64
}

// orbit is circular. Its angles are in radians.
type orbit struct{ periodSeconds, inclination, ascendingNode, phase float64 }

// runOrbits adds the passes of the satellites. Their times are exactly as planned, but weather cancels some.
func (n *network) runOrbits() {
	r, satellites := n.random.deriveStream("orbits"), n.stations
	var sites []groundSite
	addSites := func(nodes []int, latitudes []float64) {
		for _, node := range nodes {
			latitude := drawChoice[float64](r, -1, 1) * r.drawUniform(latitudes[0], latitudes[1])
			sites = append(sites, groundSite{node, convertToRadians(latitude), r.drawUniform(0, 2*math.Pi)})
		}
	}
	addSites(n.hubs, gatewayLatitudes)
	if n.Network.Orbiting == orbitingRelays {
		addSites(n.stations, stationLatitudes)
		satellites = nil
		for index := range n.Network.VehicleCount {
			satellites = append(satellites, n.addNode(fmt.Sprintf("satellite-%03d", index+1), scenario.RoleRelay, scenario.KindSatellite, int64(n.RelayBytes)))
		}
	}
	for _, satellite := range satellites {
		periodSeconds := r.drawUniform(minOrbitMinutes, maxOrbitMinutes) * scenario.Minute
		o := orbit{periodSeconds, convertToRadians(drawChoice[float64](r, 60, 82, 98)), r.drawUniform(0, 2*math.Pi), r.drawUniform(0, 2*math.Pi)}
		mbitPerSecond := r.drawLogUniform(passMbitPerSecond)
		for _, site := range sites {
			for _, pass := range o.listPasses(site, n.endSeconds) {
				if slices.Contains(n.hubs, site.node) && !r.drawEvent(bookedShare) {
					continue
				}
				n.planned = n.appendContact(n.planned, pass, site.node, satellite, mbitPerSecond)
				if !r.drawEvent(n.Network.CancelledShare) {
					n.scenario.Contacts = n.appendContact(n.scenario.Contacts, pass, site.node, satellite, mbitPerSecond*r.drawUniform(0.7, 1.15))
				}
			}
		}
	}
}

func convertToRadians(degrees float64) float64 { return degrees * math.Pi / 180 }

// measureAngle returns the angle at the centre of the Earth between the satellite and site.
func (o orbit) measureAngle(site groundSite, seconds float64) float64 {
	sinAnomaly, cosAnomaly := math.Sincos(o.phase + 2*math.Pi*seconds/o.periodSeconds)
	sinLongitude, cosLongitude := math.Sincos(site.longitude - o.ascendingNode + 2*math.Pi*seconds/scenario.Day)
	equatorial := cosAnomaly*cosLongitude + sinAnomaly*math.Cos(o.inclination)*sinLongitude
	return math.Acos(min(max(equatorial*math.Cos(site.latitude)+sinAnomaly*math.Sin(o.inclination)*math.Sin(site.latitude), -1), 1))
}

// listPasses returns the periods before endSeconds in which the satellite is in range of site.
func (o orbit) listPasses(site groundSite, endSeconds float64) (passes []interval) {
	maxRadiansPerSecond := 2*math.Pi/o.periodSeconds + 2*math.Pi/scenario.Day
	for seconds := 0.0; seconds < endSeconds; seconds += orbitStepSeconds {
		switch excess := o.measureAngle(site, seconds) - convertToRadians(passDegrees); {
		case excess > 0:
			seconds += math.Floor(excess / maxRadiansPerSecond)
		case len(passes) > 0 && passes[len(passes)-1].end == seconds:
			passes[len(passes)-1].end += orbitStepSeconds
		default:
			passes = append(passes, interval{seconds, seconds + orbitStepSeconds})
		}
	}
	return passes
}
