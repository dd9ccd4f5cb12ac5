package promises

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"

	"courier/internal/cli/clitest"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "seed of the first trial")
	trialCount = flag.Uint64("trials", 2, "number of trials, with consecutive seeds; -parallel limits how many run at once")
	fileCount  = flag.Int("files", 1200, "files offered in each trial")
	roundCount = flag.Int("rounds", 1, "times that each kind of fault strikes each node in a trial")
)

func TestMain(m *testing.M) { clitest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	binary := clitest.GetBinary(t)
	var totalsMutex sync.Mutex
	totals := counts{}
	t.Cleanup(func() { t.Logf("totals of %d trials:\n%s", *trialCount, totals) })
	for seed := *firstSeed; seed < *firstSeed+*trialCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			figures := runTrial(t, binary, seed)
			totalsMutex.Lock()
			defer totalsMutex.Unlock()
			for name, count := range figures {
				totals[name] += count
			}
		})
	}
}

// runTrial returns the figures of one trial. If it fails, it keeps the trial's directory.
func runTrial(t *testing.T, binary string, seed uint64) counts {
	directory, err := os.MkdirTemp("", fmt.Sprintf("courier-promises-%d-", seed))
	if err != nil {
		t.Fatal(err)
	}
	figures, violations, err := (&trial{binary: binary, directory: directory, seed: seed}).runPhases(t.Context(), *fileCount, *roundCount)
	if err != nil {
		t.Error(err)
	} else if figures[countDelivered] == 0 || figures[countLinkFaults] == 0 {
		t.Errorf("the trial delivered no file or injected no link fault:\n%s", figures)
	}
	const maxPrintedCount = 5 // of each rule
	printedCounts := map[rule]int{}
	for _, found := range violations {
		if printedCounts[found.rule]++; printedCounts[found.rule] <= maxPrintedCount {
			t.Errorf("%s: %s", found.rule, found.message)
		}
	}
	if t.Failed() {
		t.Logf("history.jsonl, the logs and the stores are in %s\nreproduce with: go test ./test/promises -run UnderFaults -timeout 0 -seed %d -trials 1 -files %d -rounds %d",
			directory, seed, *fileCount, *roundCount)
	} else if err := os.RemoveAll(directory); err != nil {
		t.Error(err)
	}
	return figures
}
