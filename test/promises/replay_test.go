package promises

import (
	"flag"
	"os"
	"testing"

	"courier/test/promises/rules"
)

var historyPath = flag.String("history", "", "history.jsonl of a trial, for TestSavedHistory")

// TestSavedHistory judges the history of an earlier trial again, for example after a change of the rules.
func TestSavedHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("needs -history")
	}
	log, err := os.Open(*historyPath)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	history, err := rules.ReadHistory(log)
	if err != nil {
		t.Fatal(err)
	}
	reportViolations(t, history.ComputeVerdict().Violations)
}
