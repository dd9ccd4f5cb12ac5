package utility

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/forecast"
)

const (
	stationNode, peerNode, carrierNode = 0, 1, 2
	gigabyte                           = 1e9
)

// newCarrier returns a relay that visits the base by forecast.Horizons[horizon] with a probability.
func newCarrier(horizon int, probability, capacityBytes float32) forecast.Node {
	n := forecast.Node{Role: fleet.RoleRelay, HopCount: 1}
	for k := horizon; k < len(forecast.Horizons); k++ {
		n.Reach.Direct.Probability[k] = probability
		n.Reach.Direct.Bytes[k] = capacityBytes
	}
	return n
}

// newCohort returns 1 GB of the station's files, of which holders have whole copies.
func newCohort(ageHours float32, holders ...int32) cohort {
	c := cohort{priority: manifest.PriorityNormal, ageHours: ageHours, missingCount: 16, missingBytes: gigabyte}
	c.members = []member{{node: stationNode, count: 16}}
	for _, node := range holders {
		c.members = append(c.members, member{node: node, count: 16, indexes: piece.NewIndexRange(0, 16)})
	}
	return c
}

// computeGains values a whole copy of each cohort for a reliable peer, at a station whose acks are 5 days late.
func computeGains(carrier forecast.Node, cohorts ...cohort) (gains []float32) {
	model := &forecast.Model{Stretch: 1, Nodes: []forecast.Node{{Role: fleet.RoleStation}, newCarrier(3, 1, 50*gigabyte), carrier}}
	v := valuation{model: model, self: stationNode, peer: peerNode}
	v.reset(&stationParameters, 120, cohorts)
	for i := range cohorts {
		v.enqueueCohort(&cohorts[i])
		v.selectCohort(&cohorts[i])
		gains = append(gains, v.computeGain(piece.NewIndexRange(16, 16)))
	}
	return gains
}

func TestRepeatDisplacesAFirstCopyOnlyIfItsHolderIsInDoubt(t *testing.T) {
	for deliveredShare, isRepeatExpected := range map[float32]bool{0.98: false, 0.5: true} {
		gains := computeGains(newCarrier(0, deliveredShare, 100*gigabyte), newCohort(110, carrierNode), newCohort(5))
		if isRepeated := gains[0] > gains[1]; isRepeated != isRepeatExpected {
			t.Errorf("delivered with probability %g: the repeat and the first copy gain %g, expected the repeat first = %t", deliveredShare, gains, isRepeatExpected)
		}
	}
}

func TestCopyCountsAsFarAsItsCarrierCanUnloadIt(t *testing.T) {
	var cohorts []cohort
	for range 100 {
		cohorts = append(cohorts, newCohort(5, carrierNode))
	}
	gains := computeGains(newCarrier(3, 1, 10*gigabyte), append(cohorts, newCohort(5))...)
	if first, last, unsent := gains[0], gains[99], gains[100]; first > 0.15*unsent || last < 0.85*unsent {
		t.Errorf("the first and the last of 100 GB on a carrier for 10 GB gain %g and %g, expected under 15%% and over 85%% of %g", first, last, unsent)
	}
}
