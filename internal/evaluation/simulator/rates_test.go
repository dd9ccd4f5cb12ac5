package simulator_test

import (
	"fmt"
	"math"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/scheduler/policy"
)

// runWithRates gives the named nodes their rates.
func runWithRates(t *testing.T, b *scenariotest.Builder, policyName string, rates map[string]scenario.Rates) *simulator.Result {
	t.Helper()
	factory, err := policy.Find(policyName)
	if err != nil {
		t.Fatal(err)
	}
	s := b.Build()
	for index := range s.Nodes {
		s.Nodes[index].Rates = rates[s.Nodes[index].Name]
	}
	result, err := simulator.Run(t.Context(), s, simulator.Options{NewPolicy: factory})
	if err != nil || len(result.Violations) > 0 {
		t.Fatalf("error %v, violations %q", err, result.Violations)
	}
	return result
}

func TestSlowestRateOnThePathSetsTheLatency(t *testing.T) {
	for name, test := range map[string]struct {
		policyName, nodeName string
		rates                scenario.Rates
		expectedSeconds      float64
	}{
		"rates above the link's":    {"exact", "station", scenario.Rates{RadioMbitPerSecond: 80, ReadMBPerSecond: 10}, 16},
		"radio":                     {"exact", "station", scenario.Rates{RadioMbitPerSecond: 4}, 32},
		"reading":                   {"exact", "station", scenario.Rates{ReadMBPerSecond: 0.25, ParityMBPerSecond: 0.1}, 64},
		"parity":                    {"exact-parity", "station", scenario.Rates{ReadMBPerSecond: 0.25, ParityMBPerSecond: 0.1}, 160},
		"writing":                   {"exact", "base", scenario.Rates{WriteMBPerSecond: 0.5}, 32},
		"decoding after the link":   {"exact", "base", scenario.Rates{CodingMBPerSecond: 0.1}, 176},
		"accepting before the link": {"exact", "station", scenario.Rates{CodingMBPerSecond: 0.1}, 176},
	} {
		t.Run(name, func(t *testing.T) {
			b := scenariotest.NewBuilder().AddContact(100, 1000, "station", "base").AddFile(100, 16)
			result := runWithRates(t, b, test.policyName, map[string]scenario.Rates{test.nodeName: test.rates})
			if math.Abs(float64(result.P99)-test.expectedSeconds) > 1 {
				t.Errorf("latency = %g s, expected %g s", result.P99, test.expectedSeconds)
			}
		})
	}
}

func TestConvoyOnOneRadioLeavesWithOneCompleteCopy(t *testing.T) {
	for _, test := range []struct {
		windowSeconds  float64
		isAllDelivered bool
	}{{330, true}, {280, false}} {
		b := scenariotest.NewBuilder().AddFile(0, 200).AddFile(0, 60).AddFile(0, 40)
		for index := range 8 {
			name := fmt.Sprint("relay", index)
			b.AddContact(10, test.windowSeconds, "station", name).AddContact(1000, 1000, name, "base")
		}
		result := runWithRates(t, b, "utility", map[string]scenario.Rates{"station": {RadioMbitPerSecond: 8}})
		if (result.DeliveredFiles == 3) != test.isAllDelivered || float64(result.StationLinkBytes) > test.windowSeconds*1.02e6 {
			t.Errorf("after %g s at 1 MB/s, %d bytes had left and %d of 3 files with 300 MB were delivered", test.windowSeconds, result.StationLinkBytes, result.DeliveredFiles)
		}
	}
}

func TestSmallFilesOfALongBacklogTravelInBundles(t *testing.T) {
	b := newShuttle(400).AddContact(30_000, 1000, "relay", "base").AddContact(32_000, 10, "station", "relay")
	for range 356 {
		b.AddFile(500, 1)
	}
	factory, findErr := policy.Find("first")
	result, err := simulator.Run(t.Context(), b.Build(), simulator.Options{NewPolicy: factory, MaxSingleCount: 256, MaxBundleBytes: 64 << 20})
	if findErr != nil || err != nil || len(result.Violations) > 0 {
		t.Fatalf("errors %v and %v, result %+v", findErr, err, result)
	}
	// The first 256 files travel alone in 3 pieces, and the others in two bundles of 16.
	if result.DeliveredFiles != 356 || result.PeakPieceCount != 256*3+2*16 || result.ByteP99.IsInfinite() {
		t.Errorf("%d files were delivered in %d pieces, expected 356 in %d", result.DeliveredFiles, result.PeakPieceCount, 256*3+2*16)
	}
	// By default a bundle has 1/64 of this backlog, which is at most 5 files in 16 pieces.
	if result := runWithRates(t, b, "first", nil); result.DeliveredFiles != 356 || result.PeakPieceCount < 356*3 {
		t.Errorf("%d files were delivered in %d pieces, expected 356 in at least %d", result.DeliveredFiles, result.PeakPieceCount, 356*3)
	}
}
