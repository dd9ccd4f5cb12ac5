package cgr_test

import (
	"math"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/cgr"
)

func TestRouterBooksOneCopyOnTheEarliestPaths(t *testing.T) {
	// The relay "slow" leaves first and arrives last. "fast" reaches the base only through "depot".
	newFleet := func(depotSeconds float64) *scenariotest.Builder {
		return scenariotest.NewBuilder().AddFile(0, 16).AddFile(1, 16).
			AddContact(100, 50, "station", "slow").AddContact(200, 50, "station", "fast").
			AddContact(300, depotSeconds, "fast", "depot").AddContact(400, 50, "depot", "base").
			AddContact(700, 50, "slow", "base").AddContact(900, 50, "fast", "base")
	}
	for name, test := range map[string]struct {
		fleet                                 *scenariotest.Builder
		expectedLastWindow, expectedMegabytes float64
	}{
		"three hops beat a later direct one":    {newFleet(50), 400, 3 * 32},
		"a short contact takes only its volume": {newFleet(8.5), 700, 3*8 + 2*24},
		"a small disk takes only its quota":     {newFleet(50).AddContact(20, 10, "depot", "base").SetQuota("depot", 17), 700, 3*16 + 2*16},
		"a failed hop is routed again":          {newFleet(50).AddFault(290, "depot", scenario.FaultDiskFull, 100, 0), 900, 2 * 32},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := simulator.Run(t.Context(), test.fleet.Build(), simulator.Options{NewOracle: cgr.NewFactory})
			if err != nil {
				t.Fatal(err)
			}
			lastWindow, megabytes := math.Floor(float64(result.P99)/100)*100, math.Floor(float64(result.LinkBytes())/1e6)
			if lastWindow != test.expectedLastWindow || megabytes != test.expectedMegabytes {
				t.Errorf("the last file arrived in the window at %g s after %g MB on links, expected %g s and %g MB",
					lastWindow, megabytes, test.expectedLastWindow, test.expectedMegabytes)
			}
		})
	}
}
