package compare_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"courier/internal/scenario/scenariotest"
	"courier/internal/scheduler/policy"
	"courier/internal/simulator"
	"courier/internal/simulator/compare"
)

// Ten relays vanish at once. One contact decides the byte_p99 of a seed, so ratios are averages of five.
// The median alone would leave two seeds unlimited, so the geometric mean has the same limit.
func TestDeadOrAwayRelays(t *testing.T) {
	const seedCount, maxRatio = 5, 1.15
	for _, relayCount := range []int{16, 30} {
		t.Run(fmt.Sprintf("%d relays", relayCount), func(t *testing.T) {
			t.Parallel()
			var held, offered, unrepaired []float64
			for seed := range uint32(seedCount) {
				s := scenariotest.Generate(t, regressionWorkload+fmt.Sprintf(`
files_per_day = 600
dropout_day = 3.5
groups = [{ kind = "snowmobile", count = %d, route = ["station", "base"] }]
site_km.base = 250`, relayCount), 1+seed)
				outcome := runPolicy(t, compare.Runner{}, s, policy.DefaultName)
				requireAllDelivered(t, outcome)
				oracle := runPolicy(t, compare.Runner{Options: simulator.Options{DeathOracle: true}}, s, policy.DefaultName).Dropout
				control := runPolicy(t, compare.Runner{}, s, "utility-never-repair").Dropout
				held = append(held, float64(outcome.Dropout.HeldByteP99/oracle.HeldByteP99))
				offered = append(offered, float64(outcome.Dropout.OfferedByteP99/oracle.OfferedByteP99))
				unrepaired = append(unrepaired, float64(control.HeldByteP99/oracle.HeldByteP99))
			}
			if max(computeMedian(held), computeMedian(offered), computeGeometricMean(held), computeGeometricMean(offered)) > maxRatio {
				t.Errorf("byte_p99 relative to the oracle's is %.2f for held and %.2f for new files, expected medians and geometric means of at most %v", held, offered, maxRatio)
			}
			if relayCount == 30 && max(held[0], offered[0]) > maxRatio {
				t.Errorf("seed 1 has the ratios %.2f for held and %.2f for new files, expected at most %v", held[0], offered[0], maxRatio)
			}
			if computeMedian(unrepaired) <= maxRatio {
				t.Errorf("without repair the ratios of held files are %.2f: the scenario needs no repair", unrepaired)
			}
			t.Logf("ratios to the oracle: held %.2f, new %.2f, held without repair %.2f", held, offered, unrepaired)
		})
	}
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func computeGeometricMean(values []float64) float64 {
	product := 1.0
	for _, value := range values {
		product *= value
	}
	return math.Pow(product, 1/float64(len(values)))
}
