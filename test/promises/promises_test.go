package promises

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"

	"courier/internal/cli/clitest"
	"courier/test/promises/rules"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "seed of the first trial")
	trialCount    = flag.Uint64("trials", 2, "number of trials, with consecutive seeds; -parallel limits how many run at once")
	fileCount     = flag.Int("files", 1200, "files offered in each trial")
	releaseBinary = flag.String("release-binary", "", "absolute path of release 0.4.0, on which the fleet starts, to be upgraded under load")
	roundCount    = flag.Int("rounds", 1, "times that each kind of fault strikes each node in a trial")
)

func TestMain(m *testing.M) { clitest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	binary := clitest.GetBinary(t)
	var totalsMutex sync.Mutex
	totals := rules.Counts{}
	t.Cleanup(func() {
		t.Logf("totals of %d trials:\n%s", *trialCount, totals)
		unappliedRules := totals.ListUnappliedRules(append(rules.SimulationRules, rules.LongTrialRules...)...)
		if len(unappliedRules) > 0 && !t.Failed() {
			t.Errorf("the rules %q never applied", unappliedRules)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*trialCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			figures := runTrial(t, binary, seed)
			totalsMutex.Lock()
			defer totalsMutex.Unlock()
			totals.AddCounts(figures)
		})
	}
}

// runTrial returns the figures of one trial. If it fails, it keeps the trial's directory.
func runTrial(t *testing.T, binary string, seed uint64) rules.Counts {
	directory, err := os.MkdirTemp("", fmt.Sprintf("courier-promises-%d-", seed))
	if err != nil {
		t.Fatal(err)
	}
	result, err := (&trial{binary: binary, releaseBinary: *releaseBinary, directory: directory, seed: seed}).runPhases(t.Context(), *fileCount, *roundCount)
	figures := result.Counts
	if err != nil {
		t.Error(err)
	} else if figures[rules.CountDelivered] == 0 || figures[rules.CountLinkFaults] == 0 {
		t.Errorf("the trial delivered no file or injected no link fault:\n%s", figures)
	}
	reportViolations(t, result.Violations)
	if t.Failed() {
		t.Logf("history.jsonl, the logs and the stores are in %s\nreproduce with: go test ./test/promises -run UnderFaults -timeout 0 -seed %d -trials 1 -files %d -rounds %d -release-binary=%s",
			directory, seed, *fileCount, *roundCount, *releaseBinary)
	} else if err := os.RemoveAll(directory); err != nil {
		t.Error(err)
	}
	return figures
}

func reportViolations(t *testing.T, violations []rules.Violation) {
	const maxPrintedCount = 5 // of each rule
	printedCounts := map[rules.Rule]int{}
	for _, found := range violations {
		if printedCounts[found.Rule]++; printedCounts[found.Rule] <= maxPrintedCount {
			t.Error(found)
		}
	}
}
