package utility

import (
	"slices"
	"testing"

	"courier/internal/scheduler/forecast"
)

// runRollout gives each holder one window of the same capacity, at 1, 4, 9... hours.
func runRollout(holderCount int, capacityBytes float32, cohorts ...cohort) ([]load, []outcome) {
	var windows []window
	for holder := range holderCount {
		sample := forecast.NoFuture
		sample.Insert(forecast.Window{Hours: float32(square(float64(holder + 1))), Bytes: capacityBytes})
		var converted future
		converted.convertSample(&sample, 1, 1)
		windows = append(windows, converted[:]...)
	}
	loads, outcomes := make([]load, len(cohorts)), make([]outcome, len(cohorts))
	for i := range cohorts {
		loads[i] = load{cohort: &cohorts[i], curve: relayCosts.getCurve(1), weight: 1}
	}
	new(rollout).assignLoads(loads, windows, outcomes)
	return loads, outcomes
}

func TestRolloutCompletesCohort(t *testing.T) {
	halves := []member{{0, 50, true}, {1, 50, true}}
	for name, test := range map[string]struct {
		cohort        cohort
		capacityBytes float32
		expectedTick  tick
	}{
		"no holder":           {cohort{}, 1000, neverTick},
		"earliest whole copy": {cohort{members: []member{{2, 100, false}, {1, 100, false}}}, 1000, quantizeTime(4)},
		"two small windows":   {cohort{members: []member{{0, 100, false}, {2, 100, false}}}, 60, quantizeTime(9)},
		"one small window":    {cohort{members: []member{{0, 100, false}}}, 60, neverTick},
		"distinct halves":     {cohort{members: halves, partialBytes: 100}, 1000, quantizeTime(4)},
		"duplicate halves":    {cohort{members: halves, partialBytes: 50}, 1000, neverTick},
	} {
		t.Run(name, func(t *testing.T) {
			test.cohort.missingBytes = 100
			if _, outcomes := runRollout(3, test.capacityBytes, test.cohort); outcomes[0].tick != test.expectedTick {
				t.Errorf("completed at tick %d, expected %d", outcomes[0].tick, test.expectedTick)
			}
		})
	}
}

func TestWindowPriceFollowsChainOfDisplacements(t *testing.T) {
	newCohort := func(holder int32) cohort {
		return cohort{missingBytes: 100, members: []member{{holder, 100, false}, {holder + 1, 100, false}}}
	}
	// The second cohort overflows into window 1, from which the fourth overflows into window 2.
	loads, outcomes := runRollout(3, 170, newCohort(0), newCohort(0), newCohort(1), newCohort(1))
	computeCost := func(hours float32) float32 { return loads[0].computeCost(quantizeTime(hours)) }
	secondPrice := computeCost(9) - computeCost(4)
	expected := []outcome{
		{computeCost(4) + secondPrice - computeCost(1), quantizeTime(1)},
		{secondPrice, quantizeTime(4)},
		{secondPrice, quantizeTime(4)},
		{0, quantizeTime(9)},
	}
	isClose := func(a, b outcome) bool { return a.tick == b.tick && max(a.price-b.price, b.price-a.price) < 1e-4 }
	if !slices.EqualFunc(outcomes, expected, isClose) {
		t.Errorf("outcomes %v, expected %v", outcomes, expected)
	}
}
