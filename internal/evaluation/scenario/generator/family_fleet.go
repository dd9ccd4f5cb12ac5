package generator

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

// vehicleKind is grounded by storms of its groundingSeverity or more.
type vehicleKind struct {
	name              string
	kilometresPerHour float64
	groundingSeverity int
}

var vehicleKinds = []vehicleKind{{"drone", 70, 1}, {"snowmobile", 28, 2}, {"truck", 15, 3}}

// site is a location. The trunk is the line from the first station to the base.
type site struct {
	name       string
	kilometres float64
	isOnTrunk  bool
}

// stop is one element of a cyclic route.
type stop struct {
	site
	// legKilometres and legDelaySeconds lie between the previous stop and this one.
	legKilometres, legDelaySeconds float64
	windowCount                    int
	medianDwellSeconds             float64
}

// randomVehicle is a relay that travels.
type randomVehicle struct {
	node                            int
	kind                            vehicleKind
	mbitPerSecond, minWindowSeconds float64
	diskBytes                       int64
	// laterRoute replaces route at randomFleet.routeChangeSeconds.
	route, laterRoute []stop
	// departureHours is empty if the vehicle leaves when it is ready.
	departureHours []float64
	startSeconds   float64
	outage         interval
}

// randomFleet is the structure of one fleet of a [Family].
type randomFleet struct {
	complications
	random *random
	// stationShares divide the workload.
	stationShares []float64
	depots        []scenario.Node
	vehicles      []*randomVehicle

	storms                         map[string][]interval // by kind
	operatingHours                 []float64
	dwellSigma, routeChangeSeconds float64
}

// topology is how the routes of a fleet cover the trunk.
type topology int

const (
	topologyDirect  topology = iota // every shuttle meets the station and the base
	topologyMixed                   // some shuttles serve only a part of the trunk
	topologyStages                  // each shuttle serves one of several consecutive parts
	topologyCircuit                 // carriers return from the base by another way
)

// weightedRoute gets a number of vehicles in proportion to weight.
type weightedRoute struct {
	stops  []stop
	weight float64
}

func drawFleet(r *random, drawn complications) *randomFleet {
	f := &randomFleet{
		complications: drawn, random: r, stationShares: []float64{1},
		dwellSigma: r.drawUniform(0.15, 0.7), routeChangeSeconds: r.drawUniform(8, 14) * scenario.Day,
	}
	if r.drawEvent(0.5) {
		f.operatingHours = []float64{6, 19}
	}
	trunk := []site{{stationSite, 0, true}}
	for index, step := range r.drawSubset(8, r.drawInteger(1, 4)) {
		trunk = append(trunk, site{fmt.Sprint("site-", index), 10 * float64(step), true})
	}
	trunk = append(trunk, site{baseSite, 90, true})
	shape := drawChoice(r, topologyDirect, topologyMixed, topologyMixed, topologyStages, topologyCircuit, topologyCircuit)
	if f.hasSilentReturn {
		shape = topologyCircuit
	}
	spans := r.drawSpans(shape, len(trunk)-1)
	f.addDepots(trunk, spans)
	routes := f.drawRoutes(trunk, spans, shape)
	f.addVehicles(routes, shape != topologyStages && !f.hasSeveralStations && r.drawEvent(0.25))
	f.addLosses()
	f.addStorms()
	return f
}

// drawSubset returns count distinct numbers from 1 to maxNumber, in ascending order.
func (r *random) drawSubset(maxNumber, count int) []int {
	numbers := r.Perm(maxNumber)[:count]
	for i := range numbers {
		numbers[i]++
	}
	slices.Sort(numbers)
	return numbers
}

// drawSpans returns the first and last trunk index of each route.
func (r *random) drawSpans(shape topology, baseIndex int) (spans [][2]int) {
	if shape == topologyStages {
		previous := 0
		for _, index := range append(r.drawSubset(baseIndex-1, r.drawInteger(1, min(2, baseIndex-1))), baseIndex) {
			spans = append(spans, [2]int{previous, index})
			previous = index
		}
		return spans
	}
	spans = slices.Repeat([][2]int{{0, baseIndex}}, r.drawInteger(1, 3))
	if shape == topologyDirect {
		return spans
	}
	for range r.drawInteger(1, 2) {
		if index := r.drawInteger(1, baseIndex-1); r.drawEvent(2.0 / 3) {
			spans = append(spans, [2]int{0, index})
		} else if shape == topologyMixed { // on a circuit, no shuttle brings acks back
			spans = append(spans, [2]int{index, baseIndex})
		}
	}
	return spans
}

// addDepots puts a depot at most of the sites where a route ends, and at some others.
func (f *randomFleet) addDepots(trunk []site, spans [][2]int) {
	for index := 1; index < len(trunk)-1; index++ {
		probability, diskBytes := 0.2, int64(8e12)
		if slices.ContainsFunc(spans, func(span [2]int) bool { return slices.Contains(span[:], index) }) {
			probability = 0.85
		}
		if f.hasSmallFeeders {
			diskBytes = drawChoice[int64](f.random, 256e9, 512e9, 1e12)
		}
		if f.random.drawEvent(probability) {
			f.depots = append(f.depots, scenario.Node{Name: trunk[index].name, Role: scenario.RoleRelay, Kind: depotKind, DiskBytes: diskBytes})
		}
	}
}

// drawRoutes returns a route for each of spans, a shuttle from each further station to the trunk, and
// local loops that lead nowhere.
func (f *randomFleet) drawRoutes(trunk []site, spans [][2]int, shape topology) (routes []weightedRoute) {
	r := f.random
	for _, span := range spans {
		sites := trunk[span[0] : span[1]+1]
		if shape == topologyCircuit && len(sites) == len(trunk) {
			routes = append(routes, weightedRoute{f.drawCircuit(sites), 4 * r.drawUniform(1, 3)})
		} else {
			routes = append(routes, weightedRoute{r.drawShuttle(sites...), r.drawUniform(1, 3)})
		}
	}
	for index := range r.drawInteger(1, 2) {
		if f.hasSeveralStations {
			junction, share := drawChoice(r, trunk[1:]...), r.drawUniform(0.1, 0.3)
			station := site{name: getStationSite(index + 1), kilometres: junction.kilometres + r.drawUniform(10, 50)}
			routes = append(routes, weightedRoute{r.drawShuttle(station, junction), r.drawUniform(1, 2)})
			f.stationShares = append(f.stationShares, share)
			f.stationShares[0] -= share
		}
	}
	for range r.drawInteger(0, 2) {
		home := drawChoice(r, trunk[0], trunk[0], trunk[len(trunk)-1])
		nearby := site{name: "near-" + home.name, kilometres: home.kilometres + r.drawUniform(5, 25)}
		routes = append(routes, weightedRoute{r.drawShuttle(home, nearby), r.drawUniform(0.3, 1.5)})
	}
	return routes
}

func (r *random) drawShuttle(sites ...site) []stop {
	return r.drawStops(listRoundTrip(sites), len(sites)-1, 0)
}

// drawCircuit returns from the last of sites to the first through camps, or for days without any contact.
func (f *randomFleet) drawCircuit(sites []site) []stop {
	r := f.random
	stops := r.drawStops(sites, len(sites)-1, 2)
	if f.hasSilentReturn {
		stops[0].legDelaySeconds = r.drawUniform(5, 8) * scenario.Day
		return stops
	}
	campCount, returnSeconds := r.drawInteger(1, 3), r.drawUniform(2, 6)*scenario.Day
	for index := range campCount {
		camp := site{name: fmt.Sprint("camp-", index)}
		stops = append(stops, stop{site: camp, legKilometres: 30, windowCount: 1, medianDwellSeconds: returnSeconds / float64(campCount)})
	}
	return stops
}

// drawStops returns a cycle over sites with long stays at index 0 and at farIndex.
func (r *random) drawStops(sites []site, farIndex, extraWindowCount int) []stop {
	endWindowCount, wayWindowCount := drawChoice(r, 1, 1, 2, 2, 4, 6)+extraWindowCount, drawChoice(r, 1, 1, 2, 4)
	endDwellSeconds := drawChoice(r, 0.3, 1, 4, 10) * scenario.Hour
	stops, previous := make([]stop, len(sites)), sites[len(sites)-1]
	for index, s := range sites {
		stops[index] = stop{s, math.Abs(s.kilometres - previous.kilometres), 0, wayWindowCount, 10 * scenario.Minute}
		if index == 0 || index == farIndex {
			stops[index].windowCount = max(1, int(math.Round(float64(endWindowCount)*r.drawUniform(0.5, 1.5))))
			stops[index].medianDwellSeconds = endDwellSeconds
		}
		previous = s
	}
	return stops
}

// addVehicles gives each route a group. With hasRouteChange, the first and the last group swap routes.
func (f *randomFleet) addVehicles(routes []weightedRoute, hasRouteChange bool) {
	r, totalWeight := f.random, 0.0
	for _, route := range routes {
		totalWeight += route.weight
	}
	vehicleCount := float64(drawChoice(r, 12, 30, 60, 60, 60) - len(f.depots))
	hasTimetable, hasSmallCarriers := r.drawEvent(0.35), r.drawEvent(0.3)
	for index, route := range routes {
		group := randomVehicle{
			kind: drawChoice(r, vehicleKinds...), mbitPerSecond: r.drawUniform(100, 300), minWindowSeconds: r.drawUniform(2, 14) * scenario.Minute,
			diskBytes: 2e12, route: route.stops, laterRoute: route.stops,
		}
		isCarrier := slices.ContainsFunc(route.stops, func(s stop) bool { return s.name == baseSite })
		if isCarrier && hasSmallCarriers || !isCarrier && f.hasSmallFeeders {
			group.diskBytes = drawChoice[int64](r, 128e9, 256e9, 512e9)
		}
		if hasRouteChange && (index == 0 || index == len(routes)-1) {
			group.laterRoute = routes[len(routes)-1-index].stops
		}
		for range max(2, int(math.Round(vehicleCount*route.weight/totalWeight))) {
			v := group
			v.mbitPerSecond *= r.drawUniform(0.6, 1.2)
			v.startSeconds = -r.drawUniform(3, 10) * scenario.Day
			for count := r.drawInteger(1, 3); hasTimetable && count > 0; count-- {
				v.departureHours = append(v.departureHours, r.drawUniform(6, 18))
			}
			f.vehicles = append(f.vehicles, &v)
		}
	}
}

// addLosses destroys 3% of the vehicles a week and replaces them. In some fleets a sixth also vanish
// together, and half of those return.
func (f *randomFleet) addLosses() {
	r := f.random
	var outages []interval
	for range int(math.Round(0.03 * float64(len(f.vehicles)) * familyEndSeconds / (7 * scenario.Day))) {
		outages = append(outages, interval{r.drawUniform(0, familyEndSeconds), math.Inf(1)})
	}
	if start := r.drawUniform(6, 16) * scenario.Day; r.drawEvent(0.25) {
		for range len(f.vehicles) / 6 {
			outages = append(outages, interval{start, drawChoice(r, math.Inf(1), start+r.drawUniform(1, 8)*scenario.Day)})
		}
	}
	for index, position := range r.Perm(len(f.vehicles))[:len(outages)] {
		if replacement := *f.vehicles[position]; math.IsInf(outages[index].end, 1) {
			replacement.startSeconds = outages[index].start + r.drawUniform(2, 4)*scenario.Day
			f.vehicles = append(f.vehicles, &replacement)
		}
		f.vehicles[position].outage = outages[index]
	}
}

func (f *randomFleet) addStorms() {
	r := f.random
	f.storms = map[string][]interval{}
	for range drawChoice(r, 0, r.drawInteger(4, 12)) {
		start, severity := r.drawUniform(0, familyEndSeconds), drawChoice(r, 1, 1, 1, 2, 2, 3)
		storm := interval{start, start + r.drawUniform(4, 24)*scenario.Hour}
		for _, kind := range vehicleKinds {
			if severity >= kind.groundingSeverity {
				f.storms[kind.name] = append(f.storms[kind.name], storm)
			}
		}
	}
}
