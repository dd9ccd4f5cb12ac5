package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

// TestPlanningCommands runs its command lines in order in one directory.
func TestPlanningCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("plan.ionrc", []byte("a contact +0 +60 1 2 1000000\na contact +90 +150 2 3 1000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		commandLine    string
		expectedCode   int
		expectedOutput string
	}{
		{"scenario presets", 0, "route-change"},
		{"scenario generate smoke smoke", 0, "200 files"},
		{"scenario generate smoke smoke", 1, "is not empty"},
		{"scenario import plan.ionrc plan --station 1 --base 3 --file-count 7", 0, "one-way contacts made two-way: 2"},
		{"simulate plan", 0, "7 of 7 files"},
		{"simulate smoke --json --offered-days 1 --scale 0.5", 0, `"offered_files":100,"delivered_files":100`},
		{"simulate smoke --json --policy bound --load 1000", 0, `"byte_p99_s":null`},
		{"simulate smoke --policy flood", 2, `unknown policy "flood"`},
		{"simulate smoke --load 0", 2, "--load is 0"},
		{"simulate missing", 1, "nodes.csv"},
		{"compare govan", 1, "courier scenario generate govan govan"},
		{"compare plan --deadline 0", 0, "wrote comparison.html"},
		{"compare plan --deadline 0 --policy first", 0, "The bottleneck is"},
		{"compare plan smoke", 2, "--seeds"},
		{"compare smoke smoke --seeds 1-2 --policy custody", 0, "+0.0 s (+0.0 s to +0.0 s)"},
		{"scorecard plan --cache results", 0, "best of all baselines"},
		{"scorecard smoke --seeds 1,3 --references cgr --policy custody --bulk-share 0.25", 0, "byte_p99 of bulk files"},
		{"scorecard plan --policy bound", 2, "names a bound"},
		{"scorecard random --seeds 9-1", 2, "ascending range"},
		{"scorecard random --seeds 0-4000000000", 2, "over 10000 seeds"},
		{"compare plan --output missing/report.html", 2, "--output"},
	} {
		var output bytes.Buffer
		code := Execute(t.Context(), strings.Fields(test.commandLine), &output, &output)
		if code != test.expectedCode || !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("courier %s exited %d with %q, expected %d with %q", test.commandLine, code, &output, test.expectedCode, test.expectedOutput)
		}
	}
}
