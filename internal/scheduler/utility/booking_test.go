package utility

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/scheduler/forecast"
)

// computeGatewayGain values a whole copy of the last of cohorts for a peer that calls at the gateway peerExit. The carrier
// calls at the gateway 0. Both arrive after 2 hours, and each uplink carries 1 GB an hour.
func computeGatewayGain(peerExit int, cohorts ...cohort) float32 {
	model := &forecast.Model{Stretch: 1, Base: -1, Nodes: []forecast.Node{{Role: fleet.RoleStation}}}
	for _, exit := range []int{peerExit, 0} {
		vehicle := newCarrier(2, 1, 1000*gigabyte)
		vehicle.Reach.Exits = []forecast.ExitVisits{{Exit: exit, Presence: vehicle.Reach.Direct.Probability, Bytes: vehicle.Reach.Direct.Bytes}}
		model.Nodes = append(model.Nodes, vehicle)
	}
	for range 2 {
		exit := forecast.Exit{Node: int32(len(model.Nodes)), Availability: certainty}
		for k := 1; k < len(forecast.Horizons); k++ {
			exit.Bytes[k] = gigabyte * (forecast.Horizons[k] - forecast.Horizons[k-1])
		}
		model.Exits, model.Nodes = append(model.Exits, exit), append(model.Nodes, forecast.Node{Role: fleet.RoleRelay})
	}
	v := valuation{model: model, self: stationNode, peer: peerNode}
	v.reset(&stationParameters, 0, cohorts)
	for i := range cohorts {
		v.enqueueCohort(&cohorts[i])
		v.locateCohort(&cohorts[i])
		v.selectCohort(&cohorts[i])
		if i < len(cohorts)-1 {
			v.bookCohort()
		}
	}
	return v.computeGain(piece.NewIndexRange(16, 16))
}

func TestNewFileGainsLittleAtAGatewayThatOlderFilesAreBoundFor(t *testing.T) {
	var cohorts []cohort
	for range 60 {
		cohorts = append(cohorts, newCohort(10, carrierNode))
	}
	cohorts = append(cohorts, newCohort(1))
	if booked, idle := computeGatewayGain(0, cohorts...), computeGatewayGain(1, cohorts...); booked <= 0 || booked > 0.6*idle {
		t.Errorf("the file gains %g behind 60 hours of other files and %g at an idle gateway, expected a positive share below 0.6", booked, idle)
	}
}

func TestSecondCopyGainsLittleAtTheGatewayOfTheFirst(t *testing.T) {
	held := newCohort(10, carrierNode)
	if same, other := computeGatewayGain(0, held), computeGatewayGain(1, held); same > other/3 {
		t.Errorf("the copy gains %g at the same gateway and %g at another, expected less than a third", same, other)
	}
}
