package scorecard_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/scorecard"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/compare"
)

// newShuttle offers 8 files, one for each trip of a relay that carries up to 10 MB.
func newShuttle(fileMegabytes int64, tripSeconds float64) scorecard.Source {
	b := scenariotest.NewBuilder()
	for trip := range 20 {
		if trip < 8 {
			b.AddFile(float64(trip)*tripSeconds, fileMegabytes)
		}
		b.AddContact((float64(trip)+0.1)*tripSeconds, 10.5, "station", "relay").AddContact((float64(trip)+0.5)*tripSeconds, 10.5, "relay", "base")
	}
	return scorecard.Source{Name: "shuttle", Load: func() (*scenario.Scenario, error) { return b.Build(), nil }}
}

func newOptions(references ...scorecard.Reference) scorecard.Options {
	return scorecard.Options{
		PolicyNames: []string{"epidemic:order=oldest"}, References: references, MaxBound: scenario.Day, WorkerCount: 3, ReportRow: func(*scorecard.Row) {},
	}
}

func evaluateSources(t *testing.T, options scorecard.Options, sources ...scorecard.Source) []*scorecard.Row {
	t.Helper()
	rows, err := scorecard.Evaluate(t.Context(), sources, options)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func requireLines(t *testing.T, table [][]string, expectedLines ...[]string) {
	t.Helper()
	for _, expected := range expectedLines {
		if !slices.ContainsFunc(table, func(line []string) bool { return slices.Equal(line, expected) }) {
			t.Errorf("the table %q lacks the line %q", table, expected)
		}
	}
}

func TestSummaryCountsGrowingBacklogsAndExcludesSlowFleets(t *testing.T) {
	options := newOptions()
	rows := evaluateSources(t, options, newShuttle(5, 600), newShuttle(20, 600), newShuttle(5, 3*scenario.Day))
	requireLines(t, scorecard.BuildSummaryTable(rows, options),
		[]string{"2 of 3 scenarios: geometric mean (p90, worst)", options.PolicyNames[0]},
		[]string{"growing backlog", "on 1 of 2"}, []string{"files left undelivered", "on 0 of 2"})
}

func TestCacheKeepsReferencesAcrossBuildsAndPoliciesWithinOne(t *testing.T) {
	options := newOptions(scorecard.ReferenceCGR, scorecard.ReferenceClassic, scorecard.ReferenceLearned)
	options.CacheDirectory, options.Build = t.TempDir(), "first"
	expected := evaluateSources(t, options, newShuttle(5, 600))[0]

	options.Build, options.WorkerCount = "second", 1
	row := evaluateSources(t, options, newShuttle(5, 600))[0]
	if !reflect.DeepEqual(row.References, expected.References) || row.Policies[0].Build != "second" {
		t.Errorf("a second build gives the references %v and a policy of build %q, expected %v and its own", row.References, row.Policies[0].Build, expected.References)
	}
	if changed := evaluateSources(t, options, newShuttle(6, 600))[0]; changed.Bound.Build != "second" {
		t.Error("a changed scenario with the same name has the cached bound")
	}

	paths, _ := filepath.Glob(filepath.Join(options.CacheDirectory, "*", "cgr*"))
	for _, path := range paths {
		if err := os.Truncate(path, 20); err != nil {
			t.Fatal(err)
		}
	}
	if score := evaluateSources(t, options, newShuttle(5, 600))[0].References[scorecard.ReferenceCGR]; score.Build != "second" {
		t.Errorf("a truncated entry gives a score of build %q, expected it to be computed again", score.Build)
	}
}

func TestSummaryHasGeometricMeansAndPercentiles(t *testing.T) {
	var rows []*scorecard.Row
	for _, hours := range []int{1, 1, 1, 1, 1, 1, 1, 2, 64, 8} { // the product is 2^10
		references := map[scorecard.Reference]*scorecard.Score{scorecard.ReferenceClassic: newScore(4), scorecard.ReferenceLearned: newScore(1)}
		rows = append(rows, &scorecard.Row{Bound: newScore(1), Policies: []*scorecard.Score{newScore(hours)}, References: references})
	}
	requireLines(t, scorecard.BuildSummaryTable(rows, newOptions()),
		[]string{"byte_p99 / bound", "2.000 (8.00, 64.00)"}, []string{"byte_p99 / best classic baseline", "0.500 (2.00, 16.00)"},
		[]string{"  over 1.05", "on 2 of 10"}, []string{"  over 1.05", "on 3 of 10"})
}

func TestWhatIfPairsTheSeeds(t *testing.T) {
	var rows []*scorecard.Row
	for _, hours := range []int{20, 50, 30, 18, 51, 27} {
		rows = append(rows, &scorecard.Row{Policies: []*scorecard.Score{newScore(hours)}})
	}
	requireLines(t, scorecard.BuildWhatIfTable([]string{"now", "more"}, rows, 29*scenario.Hour),
		[]string{"more", "0.0 s (0.0 s to 0.0 s)", "27.0 h (18.0 h to 51.0 h)", "-2.0 h (-3.0 h to +1.0 h)", "2 of 3 seeds"})
}

func newScore(hours int) *scorecard.Score {
	result := scenario.Result{ByteP99: scenario.Latency(hours) * scenario.Hour}
	return &scorecard.Score{Outcome: compare.Outcome{Result: &simulator.Result{Result: result, Diagnostics: &simulator.Diagnostics{}}}}
}
