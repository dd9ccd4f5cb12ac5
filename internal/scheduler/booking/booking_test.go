package booking

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const base = 0

type testContact struct {
	hours, bytes     float32
	sender, receiver int32
}

func buildNetwork(nodeCount int, contacts []testContact) (n *Network, links []Resource) {
	n = new(Network)
	n.Reset(nodeCount, base, 0)
	for _, c := range contacts {
		links = append(links, n.AddResource(c.bytes))
		n.AddArc(c.hours, 0, c.sender, c.receiver, links[len(links)-1], Unlimited)
	}
	n.ConnectArcs()
	return n, links
}

func bookFrom(n *Network, node int32, ageHours, bytes float32) float32 {
	return n.BookLoad(Urgency{ageHours, 1}, bytes, []Source{{n.GetPosition(node), bytes}})
}

// scanEarliestArrival is the plain connection scan over the capacity that is left.
func scanEarliestArrival(n *Network, contacts []testContact, links []Resource, source int32) float32 {
	isReached := map[int32]bool{source: true}
	for i, c := range contacts {
		if isReached[c.sender] && n.resources[links[i]].freeBytes > 0 {
			if isReached[c.receiver] = true; c.receiver == base {
				return c.hours
			}
		}
	}
	return Never
}

func TestLazyArrivalsEqualAFullScan(t *testing.T) {
	const nodeCount = 8
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		contacts := make([]testContact, 60)
		for i := range contacts {
			sender := 1 + random.Int32N(nodeCount-1)
			contacts[i] = testContact{float32(i), float32(1 + random.IntN(9)), sender, (sender + 1 + random.Int32N(nodeCount-1)) % nodeCount}
		}
		n, links := buildNetwork(nodeCount, contacts)
		for range 30 {
			node := 1 + random.Int32N(nodeCount-1)
			if actual, expected := n.FindArrival(n.GetPosition(node)), scanEarliestArrival(n, contacts, links, node); actual != expected {
				t.Fatalf("seed %d: the arrival from node %d is %g, expected %g", seed, node, actual, expected)
			}
			bookFrom(n, node, 0, float32(1+random.IntN(5)))
		}
		if slices.ContainsFunc(n.resources, func(r resource) bool { return r.freeBytes < 0 }) {
			t.Fatalf("seed %d: a resource is overbooked: %v", seed, n.resources)
		}
	}
}

// Three loads of 1 byte queue for contacts of 0.8 bytes. A byte that takes the first contact delays a
// byte of each load by one contact.
func TestPriceIncludesTheWholeQueue(t *testing.T) {
	costs := &Costs{ScaleHours: 10, FallbackHours: 100}
	n, links := buildNetwork(2, []testContact{{1, 0.8, 1, base}, {11, 0.8, 1, base}, {21, 0.8, 1, base}, {31, 0.8, 1, base}})
	var expectedPrice float32
	for i, ageHours := range []float32{9, 5, 2} {
		bookFrom(n, 1, ageHours, 1)
		u, hours := Urgency{ageHours, 1}, float32(1+10*i)
		expectedPrice += costs.ComputeCost(u, hours+10) - costs.ComputeCost(u, hours)
	}
	n.ComputePrices(costs)
	if first, last := n.GetPrice(links[0]), n.GetPrice(links[3]); math.Abs(float64(first/expectedPrice-1)) > 1e-4 || last != 0 {
		t.Errorf("the first and the last contact cost %g and %g, expected %g and 0", first, last, expectedPrice)
	}
}

func TestOnlyOldBytesPayForTheFastPath(t *testing.T) {
	const station, drone, truck = 1, 2, 3
	costs := &Costs{ScaleHours: 10, FallbackHours: 100}
	n, _ := buildNetwork(4, []testContact{{0, 9, station, truck}, {1, 1, station, drone}, {2, 9, drone, base}, {12, 9, truck, base}})
	bookFrom(n, station, 10, 2)
	n.ComputePrices(costs)
	prompt, delayed := make([]Routes, 4), make([]Routes, 4)
	n.FindRoutes(costs, 5, prompt, delayed)
	for ageHours, expectedHours := range map[float32]float32{0: 12, 30: 2} {
		if route := costs.ChooseRoute(Urgency{ageHours, 1}, &prompt[station]); route.ArrivalHours != expectedHours {
			t.Errorf("bytes of age %g h arrive after %g h, expected %g h", ageHours, route.ArrivalHours, expectedHours)
		}
	}
	if route := costs.ChooseRoute(Urgency{30, 1}, &delayed[station]); route.ArrivalHours != Never {
		t.Errorf("after the station's last contact its route arrives after %g h, expected none", route.ArrivalHours)
	}
}

func TestCostIsConvex(t *testing.T) {
	costs := &Costs{ScaleHours: 10, FallbackHours: 1000}
	var previousStep float32
	for hours := range 100 {
		step := costs.ComputeCost(Urgency{0, 1}, float32(hours+1)) - costs.ComputeCost(Urgency{0, 1}, float32(hours))
		if step <= previousStep {
			t.Fatalf("hour %d costs %g, expected more than the %g of the hour before", hours, step, previousStep)
		}
		previousStep = step
	}
}
