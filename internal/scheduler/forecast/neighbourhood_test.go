package forecast

import (
	"math/rand/v2"
	"testing"

	"courier/internal/fleet"
)

// newLargeFleet has one vehicle that shuttles between the station and the base, and vehicleCount others that call at the
// base and meet each other.
func newLargeFleet(vehicleCount fleet.NodeID) history {
	h := history{}
	for hours := 0.0; hours <= 240; hours += 12 {
		h.addContact(hours, firstVehicle, station)
		h.addContact(hours+4, firstVehicle, base)
		h.addContact(hours+6, firstVehicle, firstVehicle+1+fleet.NodeID(hours))
		for index := range vehicleCount {
			h.addContact(hours+1, firstVehicle+1+index, base)
			h.addContact(hours+2, firstVehicle+1+index, firstVehicle+1+(index+1+fleet.NodeID(hours))%vehicleCount)
		}
	}
	return h
}

func TestModelOfALargeFleetHasOnlyTheContactsNeighbourhood(t *testing.T) {
	m := newLargeFleet(1000).fitModel(240.1)
	if share := measureShare(m, firstVehicle, base, 4); len(m.Nodes) > maxNodeCount || len(m.Nodes) < maxVehicleCount || share < 0.8 {
		t.Errorf("the model has %d nodes, and %.2f of its futures have the station's vehicle at the base in 4 h; expected %d to %d and 0.8",
			len(m.Nodes), share, maxVehicleCount, maxNodeCount)
	}
	if !m.IsValidFor(station) || m.IsValidFor(firstVehicle) {
		t.Error("the model of one contact's neighbourhood is not valid for exactly that contact")
	}
}

func BenchmarkForecastOf2000Vehicles(b *testing.B) {
	h, random := newLargeFleet(2000), rand.New(rand.NewPCG(1, 0))
	for b.Loop() {
		b.StopTimer()
		m := h.loadModel(240.1)
		b.StartTimer()
		m.EstimateReach(random, 3, [2]int32{})
	}
}
