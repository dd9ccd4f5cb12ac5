package compare_test

import (
	"testing"

	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// Files average 800 MB and contacts 5 GB, so cuts leave many incomplete copies.
func TestDuplicatePieces(t *testing.T) {
	var duplicateCount, blindCount int
	for seed := uint32(1); seed <= 3; seed++ {
		s := scenariotest.Generate(t, regressionWorkload+`
files_per_day = 100
groups = [
  { kind = "drone", count = 10, route = ["station", "depot-a"] },
  { kind = "drone", count = 8, route = ["depot-a", "base"] },
]`, seed)
		outcome := runPolicy(t, compare.Runner{}, s, policy.DefaultName)
		requireAllDelivered(t, outcome)
		if outcome.DuplicateFiles*100 >= outcome.OfferedFiles || float64(outcome.BaseLinkBytes) > 1.02*float64(outcome.DeliveredBytes) {
			t.Errorf("seed %d: %d of %d files had duplicates and the base received %d bytes for %d, expected under 1%% and at most 1.02 times",
				seed, outcome.DuplicateFiles, outcome.OfferedFiles, outcome.BaseLinkBytes, outcome.DeliveredBytes)
		}
		duplicateCount += outcome.DuplicateFiles
		blindCount += runPolicy(t, compare.Runner{IsIndexBlind: true}, s, policy.DefaultName).DuplicateFiles
	}
	if blindCount <= 2*duplicateCount {
		t.Errorf("index-blind copying gives %d files with duplicates, expected over twice the default's %d", blindCount, duplicateCount)
	}
}
