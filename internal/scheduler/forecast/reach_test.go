package forecast

import (
	"math/rand/v2"
	"testing"

	"courier/internal/fleet"
)

func estimateReach(m *Model) func(fleet.NodeID) Reach {
	m.EstimateReach(rand.New(rand.NewPCG(1, 0)), 100, [2]int32{})
	return func(id fleet.NodeID) Reach {
		node, _ := m.FindNode(id)
		return m.Nodes[node].Reach
	}
}

func TestReachOfAVehicleAndOfADepot(t *testing.T) {
	const after2Hours, after10Hours = 1, 3
	getReach := estimateReach(newShuttles(skipNothing).loadModel(120.1))
	direct := getReach(firstVehicle).Direct
	if direct.Probability[after2Hours] > 0.05 || direct.Probability[after10Hours] < 0.9 || abs(direct.Bytes[after10Hours]/windowBytes-1) > 0.05 {
		t.Errorf("a vehicle 5 h from the base has the direct path %v, expected one window after 2 to 10 h", direct)
	}
	if r := getReach(depot); r.Direct != (Path{}) || r.Indirect.Probability[after2Hours] > 0.05 || r.Indirect.Probability[after10Hours] < 0.9 {
		t.Errorf("a depot 3 h from the base has the reach %v, expected only an indirect path after 2 to 10 h", r)
	}
}

// On a one-way circuit, a vehicle works at the station for a day and is then not heard of for a week.
func TestSilentVehiclesOnTheirFirstCircuitAreNotLost(t *testing.T) {
	h := history{}
	for vehicle := range 20 {
		for call := range 8 {
			h.addContact(float64(5*vehicle+3*call), firstVehicle+fleet.NodeID(vehicle), station)
		}
	}
	getReach := estimateReach(h.loadModel(100))
	if silent := getReach(firstVehicle + 2).Direct.Probability; silent[0] < 0.8 {
		t.Errorf("a vehicle that left 69 h ago arrives with probabilities %v, expected at least 0.8 by now", silent)
	}
	if working := getReach(firstVehicle + 19).Direct.Probability; working[0] > 0.1 || working[len(Horizons)-1] < 0.8 {
		t.Errorf("a vehicle that still works at the station arrives with probabilities %v, expected at most 0.1 by now and at least 0.8 in the end", working)
	}
}
