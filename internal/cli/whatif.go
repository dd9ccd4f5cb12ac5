package cli

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scorecard"
	"courier/internal/evaluation/simulator/compare"
)

// compareFleets simulates one policy on each of the descriptions with each seed, and prints the ranges.
func compareFleets(command *cobra.Command, descriptions []string, seedList, policyName string, workerCount int, flags *simulationFlags) error {
	sources, err := listScenarioSources(descriptions, seedList)
	if err != nil {
		return err
	}
	for index, source := range sources {
		sources[index].Load = func() (*scenario.Scenario, error) {
			s, err := flags.loadScenario(source)
			if err != nil || command.Flags().Changed("merge-below") {
				return s, err
			}
			return compare.ReduceWorkload(s, compare.EstimateFileCount), nil
		}
	}
	var violations []string
	rows, err := scorecard.Evaluate(command.Context(), sources, scorecard.Options{
		PolicyNames: []string{policyName}, Runner: flags.buildRunner(), MaxBound: scenario.Latency(math.Inf(1)), WorkerCount: workerCount,
		ReportRow: func(row *scorecard.Row) {
			command.PrintErrf("finished %s: byte_p99 %s\n", row.Scenario, row.Policies[0].ByteP99)
			violations = append(violations, row.Policies[0].Violations...)
		},
	})
	if err != nil {
		return err
	}
	if flags.isJSON {
		err = printJSONLines(command.OutOrStdout(), rows)
	} else {
		fmt.Fprintln(command.OutOrStdout(), "Median over the seeds, then the lowest and the highest. A change is against the first fleet on the same seed.")
		err = printRows(command, scorecard.BuildWhatIfTable(descriptions, rows, scenario.Latency(flags.deadline.Seconds())))
	}
	if err != nil {
		return err
	}
	return reportViolations(command.ErrOrStderr(), violations)
}
