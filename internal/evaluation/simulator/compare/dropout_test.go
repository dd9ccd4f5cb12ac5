package compare_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// Ten relays vanish at once. One contact decides the byte_p99 of a seed, whose ratio therefore varies by
// 20% with any change. The median alone would leave half of the seeds unlimited. See journal/promise-check.md.
func TestDeadOrAwayRelays(t *testing.T) {
	const controlSeedCount, maxRatio = 5, 1.15
	for relayCount, seedCount := range map[int]uint32{16: 5, 30: 16} {
		t.Run(fmt.Sprintf("%d relays", relayCount), func(t *testing.T) {
			t.Parallel()
			var held, offered, unrepaired []float64
			for seed := range seedCount {
				s := scenariotest.Generate(t, regressionWorkload+fmt.Sprintf(`
files_per_day = 600
dropout_day = 3.5
groups = [{ kind = "snowmobile", count = %d, route = ["station", "base"] }]
site_km.base = 250`, relayCount), 1+seed).MergeSmallFiles(300e6)
				outcome := runPolicy(t, compare.Runner{}, s, policy.DefaultName)
				requireAllDelivered(t, outcome)
				oracle := runPolicy(t, compare.Runner{Options: simulator.Options{DeathOracle: true}}, s, policy.DefaultName).Dropout
				held = append(held, float64(outcome.Dropout.HeldByteP99/oracle.HeldByteP99))
				offered = append(offered, float64(outcome.Dropout.OfferedByteP99/oracle.OfferedByteP99))
				if seed < controlSeedCount {
					control := runPolicy(t, compare.Runner{}, s, "utility-never-repair").Dropout
					unrepaired = append(unrepaired, float64(control.HeldByteP99/oracle.HeldByteP99))
				}
			}
			if max(computeMedian(held), computeMedian(offered), computeGeometricMean(held), computeGeometricMean(offered)) > maxRatio {
				t.Errorf("byte_p99 relative to the oracle's is %.2f for held and %.2f for new files, expected medians and geometric means of at most %v", held, offered, maxRatio)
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
