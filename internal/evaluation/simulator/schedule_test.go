package simulator_test

import (
	"reflect"
	"runtime"
	"testing"

	"courier/internal/evaluation/scenario/generator"
	"courier/internal/evaluation/simulator"
	"courier/internal/scheduler/utility"
)

func TestLargeFleetHasOneResultOnAnyNumberOfCores(t *testing.T) {
	description, err := generator.ParseDescription(`
		extends = "regional"
		offered_days = 1
		drain_days = 1
		station_count = 100
		files_per_day = 3
		bytes_per_day = "100MB"
		[network]
		vehicle_count = 150
		utilization = 0
		link_utilization = 0`)
	if err != nil {
		t.Fatal(err)
	}
	s := generator.Generate(description, 1)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	simulate := func(coreCount int, isParallel bool) *simulator.Result {
		runtime.GOMAXPROCS(coreCount)
		result, err := simulator.Run(t.Context(), s, simulator.Options{NewPolicy: utility.New, HasIndependentPolicies: isParallel})
		if err != nil || len(result.Violations) > 0 {
			t.Fatalf("error %v in the result %+v", err, result)
		}
		return result
	}
	serial, expected, actual := simulate(1, false), simulate(1, true), simulate(4, true)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the result on 4 cores is %+v, expected %+v", actual.Result, expected.Result)
	}
	if serial.ControlBytes == expected.ControlBytes {
		t.Errorf("%d nodes had the %d control bytes of a serial run, expected a parallel one", len(s.Nodes), serial.ControlBytes)
	}
	if ratio := float64(expected.DeliveredBytes) / float64(serial.DeliveredBytes); !(ratio > 0.97 && ratio < 1.03) {
		t.Errorf("a parallel run delivered %d bytes, expected about the %d of a serial one", expected.DeliveredBytes, serial.DeliveredBytes)
	}
}
