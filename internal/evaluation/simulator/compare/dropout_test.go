package compare_test

import (
	"archive/zip"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// extractDropouts returns a directory with the scenarios RELAY_COUNT-SEED. Snowmobiles carry 80 GB a day
// over 250 km, with a dropout on day 3.5. They are stored, so that a change of the generator does not
// change the workload of the test.
func extractDropouts(t *testing.T) string {
	t.Helper()
	archive, err := zip.OpenReader("testdata/dropouts.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	directory := t.TempDir()
	if err := os.CopyFS(directory, archive); err != nil {
		t.Fatal(err)
	}
	return directory
}

// Ten relays vanish at once. One contact decides the byte_p99 of a seed, whose ratio therefore varies by
// 20% with any change. The median alone would leave half of the seeds unlimited. See journal/promise-check.md.
func TestDeadOrAwayRelays(t *testing.T) {
	const maxRatio = 1.15
	directory := extractDropouts(t)
	for relayCount, seedCount := range map[int]uint32{16: 5, 30: 16} {
		t.Run(fmt.Sprintf("%d relays", relayCount), func(t *testing.T) {
			t.Parallel()
			var held, offered, unrepaired []float64
			for seed := range seedCount {
				s, err := scenario.Load(filepath.Join(directory, fmt.Sprintf("%d-%d", relayCount, 1+seed)))
				if err != nil {
					t.Fatal(err)
				}
				outcome := runPolicy(t, compare.Runner{}, s, policy.DefaultName)
				requireAllDelivered(t, outcome)
				oracle := runPolicy(t, compare.Runner{Options: simulator.Options{DeathOracle: true}}, s, policy.DefaultName).Dropout
				held = append(held, float64(outcome.Dropout.HeldByteP99/oracle.HeldByteP99))
				offered = append(offered, float64(outcome.Dropout.OfferedByteP99/oracle.OfferedByteP99))
				control := runPolicy(t, compare.Runner{}, s, "utility-never-repair").Dropout
				unrepaired = append(unrepaired, float64(control.HeldByteP99/oracle.HeldByteP99))
			}
			if max(computeMedian(held), computeMedian(offered), computeGeometricMean(held), computeGeometricMean(offered)) > maxRatio {
				t.Errorf("byte_p99 relative to the oracle's is %.2f for held and %.2f for new files, expected medians and geometric means of at most %v", held, offered, maxRatio)
			}
			if max(computeMedian(unrepaired), computeGeometricMean(unrepaired)) <= maxRatio {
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
