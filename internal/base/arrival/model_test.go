package arrival

import (
	"math"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const station, hour, testTime = 7, 3600, 1_800_000_000

// listDeliveries returns 100 files with latencies of 1 to 100 times unit, one delivered in each hour.
func listDeliveries(unit fleet.Time, priority manifest.Priority) (files []File) {
	for index := range fleet.Time(100) {
		deliveredAt := testTime - index*hour
		files = append(files, File{station, deliveredAt - (index+1)*unit, deliveredAt, priority})
	}
	return files
}

func TestEstimateArrival(t *testing.T) {
	const normal, urgent = manifest.PriorityNormal, manifest.PriorityUrgent
	delivered := listDeliveries(hour, normal)
	for name, test := range map[string]struct {
		files    []File
		ageHours fleet.Time
		priority manifest.Priority
		// expectedHours has the waits until Earliest, Median and Latest, or is nil for no estimate.
		expectedHours []float64
	}{
		"new file":                   {delivered, 0, normal, []float64{10, 50, 91}},
		"older file":                 {delivered, 50, normal, []float64{5, 25, 46}},
		"older than nearly all":      {delivered, 97, normal, nil},
		"no history":                 {nil, 0, normal, nil},
		"one batch":                  {slices.Repeat([]File{{station, testTime - hour, testTime, normal}}, 1000), 0, normal, nil},
		"own priority":               {slices.Concat(delivered, listDeliveries(hour/10, urgent)), 0, urgent, []float64{1, 5, 9}},
		"priority without a history": {delivered, 0, urgent, []float64{10, 50, 91}},
		"pending files delay it":     {slices.Concat(delivered, slices.Repeat([]File{{station, testTime - 200*hour, 0, normal}}, 100)), 0, normal, []float64{20, 100, 338}},
	} {
		t.Run(name, func(t *testing.T) {
			var hours []float64
			if estimate, isKnown := FitModel(testTime, test.files, nil).EstimateArrival(testTime, File{station, testTime - test.ageHours*hour, 0, test.priority}); isKnown {
				for _, bound := range []fleet.Time{estimate.Earliest, estimate.Median, estimate.Latest} {
					hours = append(hours, float64(bound-testTime)/hour)
				}
			}
			if !slices.EqualFunc(hours, test.expectedHours, func(a, b float64) bool { return math.Abs(a-b) <= 1 }) {
				t.Errorf("waits = %v h, expected %v h", hours, test.expectedHours)
			}
		})
	}
}

func TestOutageDoesNotDelayLaterEstimates(t *testing.T) {
	files := listDeliveries(hour/10, manifest.PriorityNormal)
	queued := File{Station: station, AcceptedAt: testTime - 400*hour, DeliveredAt: testTime - 95*hour, Priority: manifest.PriorityNormal}
	model := FitModel(testTime, append(files, slices.Repeat([]File{queued}, 50)...), nil)
	pending := File{Station: station, AcceptedAt: testTime, Priority: manifest.PriorityNormal}
	if estimate, isKnown := model.EstimateArrival(testTime, pending); !isKnown || estimate.Latest > testTime+10*hour {
		t.Errorf("estimate = %+v, %t, expected an arrival within 10 h", estimate, isKnown)
	}
	pending.Station++
	if estimate, isKnown := model.EstimateArrival(testTime, pending); isKnown {
		t.Errorf("estimate for a station without deliveries = %+v, expected none", estimate)
	}
}
