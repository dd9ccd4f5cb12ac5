package compare_test

import (
	"flag"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator/compare"
)

var (
	scenarioDirectory = flag.String("scenario", "", "scenario directory of BenchmarkRunPolicy")
	benchmarkPolicy   = flag.String("policy", "", "policy of BenchmarkRunPolicy")
	mergeBelowBytes   = flag.Float64("merge-below", 0, "size below which BenchmarkRunPolicy merges files")
)

// BenchmarkRunPolicy exists to profile a simulation:
//
//	go test ./internal/evaluation/simulator/compare -run NONE -bench . -cpuprofile cpu.prof -scenario "$PWD/govan"
func BenchmarkRunPolicy(b *testing.B) {
	if *scenarioDirectory == "" {
		b.Skip("-scenario is not set")
	}
	s, err := scenario.Load(*scenarioDirectory)
	if err != nil {
		b.Fatal(err)
	}
	s = s.MergeSmallFiles(int64(*mergeBelowBytes))
	for b.Loop() {
		outcome, err := compare.Runner{}.RunPolicy(b.Context(), s, *benchmarkPolicy)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(outcome.ByteP99.Hours(), "byte_p99_h")
	}
}
