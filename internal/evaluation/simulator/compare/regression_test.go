package compare_test

import (
	"testing"

	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// These tests reduce the three failures that appear at scale to fleets of 16 to 30 relays. Each also
// checks that a policy without the remedy does worse, so that it cannot pass by being too easy.

const regressionWorkload = `
offered_days = 6
bytes_per_day = "80GB"
weekly_loss = 0
`

func TestStaleAcks(t *testing.T) {
	s := scenariotest.Generate(t, regressionWorkload+`
extends = "acklag"
files_per_day = 100
drain_days = 25
relay_bytes = "60GB"
groups = [{ kind = "snowmobile", count = 16, route = ["station", "depot-a", "base"] }]`, 1)
	outcome := runPolicy(t, compare.Runner{}, s, policy.DefaultName) // an eviction or an exceeded quota is a violation
	requireAllDelivered(t, outcome)
	if outcome.BaseCompletingRefusals > 0 || outcome.MaxAckBytes >= 8000 {
		t.Errorf("the base refused %d completing offers and its ack has %d bytes, expected 0 and under 8000", outcome.BaseCompletingRefusals, outcome.MaxAckBytes)
	}
	if flooded := runPolicy(t, compare.Runner{}, s, "epidemic:order=oldest"); flooded.SpaceRefusals == 0 || flooded.ByteP99 <= outcome.ByteP99 {
		t.Errorf("flooding has %d refusals for space and a byte_p99 of %s, expected full disks and more than %s", flooded.SpaceRefusals, flooded.ByteP99, outcome.ByteP99)
	}
}
