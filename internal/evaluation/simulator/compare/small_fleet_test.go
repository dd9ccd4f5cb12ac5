package compare_test

import (
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// With three relays and spare capacity, sending the oldest files to everyone is nearly optimal.
func TestSmallFleetIsAsFastAsOldestFirst(t *testing.T) {
	var actual, expected scenario.Latency
	for seed := range uint32(10) {
		s := scenariotest.Generate(t, "extends = \"three\"\nfiles_per_day = 100", 1+seed)
		actual += runPolicy(t, compare.Runner{}, s, policy.DefaultName).ByteP99
		expected += runPolicy(t, compare.Runner{}, s, "first").ByteP99
	}
	if actual > 1.03*expected {
		t.Errorf("the sum of byte_p99 over the seeds is %s, expected within 1.03 times the %s of policy first", actual, expected)
	}
}
