package compare_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

const smoke = "extends = 'smoke'\ndrain_days = 12"

func runPolicy(t *testing.T, runner compare.Runner, s *scenario.Scenario, policyName string) *compare.Outcome {
	t.Helper()
	outcome, err := runner.EvaluatePolicy(t.Context(), s, policyName)
	if err != nil {
		t.Fatal(err)
	}
	if len(outcome.Violations) > 0 {
		t.Fatalf("%s has violations: %q", outcome.Policy, outcome.Violations)
	}
	return outcome
}

func requireAllDelivered(t *testing.T, outcome *compare.Outcome) {
	t.Helper()
	if outcome.DeliveredFiles != outcome.OfferedFiles {
		t.Fatalf("%s delivered %d of %d files", outcome.Policy, outcome.DeliveredFiles, outcome.OfferedFiles)
	}
}

func TestPoliciesAreDeterministicAndAboveTheBound(t *testing.T) {
	s := scenariotest.Generate(t, smoke, 1)
	bounds := []*compare.Outcome{runPolicy(t, compare.Runner{}, s, compare.BoundName), runPolicy(t, compare.Runner{}, s, "protocol-bound")}
	for _, policyName := range append(baseline.ListNames(), "first", compare.CGRName, policy.DefaultName) {
		if policyName == "fixed-code" { // its default needs 8 different carriers for each file
			policyName += ":shares=4"
		}
		outcome := runPolicy(t, compare.Runner{}, s, policyName)
		requireAllDelivered(t, outcome)
		for _, lowest := range bounds {
			if outcome.ByteP50 < lowest.ByteP50 || outcome.ByteP99 < lowest.ByteP99 || outcome.P99 < lowest.P99 {
				t.Errorf("%q beats the bound %q", outcome.ListDetails(), lowest.ListDetails())
			}
		}
		if repeated := runPolicy(t, compare.Runner{}, s, policyName); !reflect.DeepEqual(outcome, repeated) {
			t.Errorf("two runs differ: %q and %q", outcome.ListDetails(), repeated.ListDetails())
		}
	}
}

// TestRandomFaultsCostOnlyTime excludes the faults that lose the only copy of a file.
func TestRandomFaultsCostOnlyTime(t *testing.T) {
	kinds := []scenario.FaultKind{
		scenario.FaultCrash, scenario.FaultPause, scenario.FaultCorrupt, scenario.FaultClockSkew, scenario.FaultDiskFull,
		scenario.FaultWipe, scenario.FaultRollback,
	}
	for seed := range uint32(6) {
		s, random := scenariotest.Generate(t, smoke, seed), rand.New(rand.NewPCG(uint64(seed), 0))
		for range 100 {
			contact := s.Contacts[random.IntN(len(s.Contacts)/4)]
			fault := scenario.Fault{
				TimeSeconds: contact.StartSeconds + 100*random.Float64(), Node: contact.Pair()[random.IntN(2)],
				Kind: kinds[random.IntN(len(kinds))], DurationSeconds: 300 * random.Float64(), Value: float64(random.IntN(3000)),
			}
			if s.Nodes[fault.Node].Role != scenario.RoleStation || fault.Kind != scenario.FaultWipe && fault.Kind != scenario.FaultRollback {
				s.Faults = append(s.Faults, fault)
			}
		}
		s.Sort()
		runner := compare.Runner{Options: simulator.Options{ResetRelayClocks: seed%3 == 1, RestartRelays: seed%3 == 2}}
		requireAllDelivered(t, runPolicy(t, runner, s, policy.DefaultName))
	}
}

func TestTuningAndSustainedLoad(t *testing.T) {
	const deadlineSeconds = 3 * scenario.Day
	s := scenariotest.Generate(t, smoke, 1)
	tuned := runPolicy(t, compare.Runner{IsTuned: true, DeadlineSeconds: deadlineSeconds}, s, "custody")
	if untuned := runPolicy(t, compare.Runner{}, s, "custody"); tuned.ByteP99 >= untuned.ByteP99 {
		t.Errorf("%s has a byte_p99 of %s, expected less than the default's %s", tuned.Policy, tuned.ByteP99, untuned.ByteP99)
	}
	for factor, expectedIsSustained := range map[float64]bool{1: true, 1.5: false} {
		load := factor * *tuned.SustainedLoad
		if latency := runPolicy(t, compare.Runner{}, s.MultiplyLoad(load), tuned.Policy).ByteP99; (latency <= deadlineSeconds) != expectedIsSustained {
			t.Errorf("byte_p99 at %g times the sustained load is %s", factor, latency)
		}
	}
}

func TestRunEndsEarlyOnlyIfItMissesTheDeadline(t *testing.T) {
	s := scenariotest.Generate(t, smoke, 1)
	var runner compare.Runner
	expected := runPolicy(t, runner, s, "custody")
	runner.MaxByteP99 = expected.ByteP99
	if outcome := runPolicy(t, runner, s, "custody"); !reflect.DeepEqual(outcome, expected) {
		t.Errorf("with MaxByteP99 %s the outcome is %q, expected %q", runner.MaxByteP99, outcome.ListDetails(), expected.ListDetails())
	}
	runner.MaxByteP99--
	if _, err := runner.RunPolicy(t.Context(), s, "custody"); !errors.Is(err, simulator.ErrDeadlineMissed) {
		t.Errorf("with MaxByteP99 1 s below byte_p99 the error is %v, expected %v", err, simulator.ErrDeadlineMissed)
	}
}

func TestReportIsSelfContainedAndEscaped(t *testing.T) {
	for load, expectedText := range map[float64]string{1: "meets the deadline", 1000: "This fleet is not enough"} {
		s := scenariotest.NewBuilder().AddFile(0, 10).AddContact(0, 60, "station", "relay").AddContact(90, 60, "relay", "base").Build().MultiplyLoad(load)
		comparison, err := compare.Runner{DeadlineSeconds: 3 * scenario.Day}.
			ComparePolicies(t.Context(), s, []string{"first", "custody", compare.BoundName, "protocol-bound"}, 2, func(*compare.Outcome) {})
		if err != nil {
			t.Fatal(err)
		}
		var page strings.Builder
		if err := comparison.WriteReport(&page, "<script>"); err != nil {
			t.Fatal(err)
		}
		for text, isExpected := range map[string]bool{
			expectedText: true, "&lt;script&gt;": true, "<polyline points=\"0": true, "Sustained load": true,
			"<script": false, "http": false, "NaN": false, "Inf": false, "ZgotmplZ": false,
		} {
			if strings.Contains(page.String(), text) != isExpected {
				t.Errorf("at load %g, presence of %q in the report is %t", load, text, !isExpected)
			}
		}
	}
}
