package simulator_test

import (
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/scheduler/utility"
)

func runOperations(t *testing.T, s *scenario.Scenario, operations scenario.Operations) *simulator.Result {
	t.Helper()
	result, err := simulator.Run(t.Context(), s, simulator.Options{NewPolicy: utility.New, Operations: operations})
	if err != nil || len(result.Violations) > 0 {
		t.Fatalf("error %v, result %+v", err, result)
	}
	return result
}

func TestStayDelaysLaterContacts(t *testing.T) {
	s := scenariotest.NewBuilder().AddFile(0, 10).
		AddContact(0, 100, "station", "truck").AddContact(700, 40, "truck", "van").AddContact(2000, 200, "van", "base").Build()
	for name, test := range map[string]struct {
		operations      scenario.Operations
		expectedSeconds float64 // 0 if the file is not delivered
	}{
		"punctual":          {scenario.Operations{}, 2010},
		"refusing driver":   {scenario.Operations{BlindStayShare: 20, RefusalShare: 1}, 2010},
		"short delay":       {scenario.Operations{BlindStayShare: 1}, 2010},
		"missed connection": {scenario.Operations{BlindStayShare: 20}, 0},
		"van does not wait": {scenario.Operations{BlindStayShare: 1, HasFixedMeetings: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			if result := runOperations(t, s, test.operations); test.expectedSeconds > 0 {
				checkLatency(t, result.ByteP99, test.expectedSeconds)
			} else if result.DeliveredFiles > 0 {
				t.Errorf("the file arrived after %s, expected the delay to prevent that", result.ByteP99)
			}
		})
	}
}

func TestAdvisedStayCompletesALoadWithinItsBudget(t *testing.T) {
	b := scenariotest.NewBuilder().AddFile(0, 1050)
	for start := 0.0; start < 50_000; start += 20_000 {
		b.AddContact(start, 1000, "station", "truck").AddContact(start+5000, 2000, "truck", "base")
	}
	unadvised, advised := runOperations(t, b.Build(), scenario.Operations{}), runOperations(t, b.Build(), scenario.Operations{StayShare: 0.1})
	if unadvised.ByteP99 < 20_000 || advised.ByteP99 > 7000 || advised.StaySeconds > 100 {
		t.Errorf("a stay of %g s took the latency from %s to %s, expected at most 100 s to save a round trip", advised.StaySeconds, unadvised.ByteP99, advised.ByteP99)
	}
}

func TestRecoveryCountsFromTheEndOfTheBlackout(t *testing.T) {
	const endSeconds = 10 * scenario.Day
	s := scenariotest.NewBuilder().AddFile(100, 300).AddFile(endSeconds+10, 100).
		AddContact(0, 50, "station", "base").AddContact(endSeconds, 5, "truck", "base").AddContact(endSeconds+20, 1000, "station", "base").Build()
	oldest, newest := runOperations(t, s, scenario.Operations{}), runOperations(t, s, scenario.Operations{IsNewestFirst: true})
	if oldest.FreshByteP50 < 300 || newest.FreshByteP50 > 111 {
		t.Errorf("the fresh file took %s, and %s with the newest first, expected over 300 s and 110 s", oldest.FreshByteP50, newest.FreshByteP50)
	}
	checkLatency(t, newest.Drain, 420)
}

func TestLossDuringAStayEndsTheLink(t *testing.T) {
	s := scenariotest.NewBuilder().AddFile(0, 500).AddContact(0, 100, "station", "truck").AddContact(5000, 600, "station", "base").
		AddFault(150, "truck", scenario.FaultDestroy, 0, 0).Build()
	if result := runOperations(t, s, scenario.Operations{BlindStayShare: 3}); result.StationLinkBytes < 149e6 || result.StationLinkBytes > 151e6 {
		t.Errorf("the link carried %d bytes, expected the 150 MB before the loss", result.StationLinkBytes)
	}
}
