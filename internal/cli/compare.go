package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

func newCompareCommand() *cobra.Command {
	var (
		flags       = simulationFlags{deadline: config.Duration{Duration: 72 * time.Hour}}
		policyNames []string
		reportPath  string
		seedList    string
		workerCount int
	)
	command := &cobra.Command{
		Use:   "compare SCENARIO | compare --seeds LIST PRESET|DESCRIPTION.toml...",
		Short: "Find a fleet's bottleneck, and compare policies or fleets",
		Long: `Simulate the default policy, each baseline with its best parameters, and the bound.
Print a table, say whether the fleet meets the deadline, and write one self-contained HTML
report. For the first policy, also name the bottleneck, the station that limits the
fleet, the disk that each role needs, and what a depot, a gateway or advised stays would
gain at its main sites. --deadline 0 omits the search for sustained loads.

With --seeds, simulate only the first policy, on each fleet description with each seed,
and print how each fleet differs from the first. No report is written.

Exit codes: 0 finished, 1 failure or a violated promise, 2 invalid usage.`,
		Example: `  courier scenario generate govan govan
  courier compare govan
  courier compare govan --policy ` + policy.DefaultName + ` --policy bound --deadline 48h --output govan.html
  courier compare --seeds 1-5 fleet.toml one-more-drone.toml`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkCompareFlags(policyNames, reportPath, workerCount); err != nil {
				return usageError{err}
			}
			if seedList != "" {
				return compareFleets(command, arguments, seedList, policyNames[0], workerCount, &flags)
			}
			if len(arguments) > 1 {
				return newUsageError("found %d arguments, expected one scenario, or fleet descriptions and --seeds", len(arguments))
			}
			s, err := flags.loadScenario(newDirectorySource(arguments[0]))
			if err != nil {
				return err
			}
			var violations []string
			comparison, err := flags.buildRunner().ComparePolicies(command.Context(), s, policyNames, workerCount, func(outcome *compare.Outcome) {
				fmt.Fprintf(command.ErrOrStderr(), "finished %s: byte_p99 %s\n", outcome.Name(), outcome.ByteP99)
				violations = append(violations, outcome.Violations...)
			})
			if err != nil {
				return err
			}
			if err := printComparison(command, comparison, flags.isJSON); err != nil {
				return err
			}
			var report bytes.Buffer
			if err := comparison.WriteReport(&report, filepath.Base(arguments[0])); err != nil {
				return err
			}
			if err := os.WriteFile(reportPath, report.Bytes(), 0o644); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), "wrote", reportPath)
			return reportViolations(command.ErrOrStderr(), violations)
		},
	}
	defaultNames := slices.Compact(slices.Concat([]string{policy.DefaultName, "first"}, baseline.ListNames(), []string{compare.BoundName}))
	command.Flags().StringArrayVar(&policyNames, "policy", defaultNames, "policy `NAME`, as in simulate; repeatable")
	command.Flags().StringVarP(&reportPath, "output", "o", "comparison.html", "`PATH` of the report")
	command.Flags().StringVar(&seedList, "seeds", "", "compare fleet descriptions over this `LIST` of seeds, such as 1-5")
	command.Flags().IntVar(&workerCount, "jobs", runtime.GOMAXPROCS(0), "run `N` simulations at once")
	command.Flags().BoolVar(&flags.runner.IsTuned, "tune", true, "search for each baseline's best parameters")
	flags.addTo(command)
	return command
}

// checkCompareFlags finds errors before a comparison, which can take many minutes.
func checkCompareFlags(policyNames []string, reportPath string, workerCount int) error {
	if _, err := os.Stat(filepath.Dir(reportPath)); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	return checkPolicyFlags(policyNames, workerCount)
}

func checkPolicyFlags(policyNames []string, workerCount int) error {
	if workerCount < 1 {
		return fmt.Errorf("--jobs is %d, expected at least 1", workerCount)
	}
	for _, policyName := range policyNames {
		if err := compare.CheckPolicy(policyName); err != nil {
			return err
		}
	}
	return nil
}

func printComparison(command *cobra.Command, comparison *compare.Comparison, isJSON bool) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), comparison.Outcomes)
	}
	blank := [][]string{{}}
	rows := slices.Concat(compare.BuildTable(comparison.Outcomes), blank, [][]string{{comparison.Summarize()}})
	if sizing := comparison.Sizing; sizing != nil {
		rows = append(rows, []string{sizing.DescribeBottleneck()})
		if sentence := sizing.DescribeLimitingStation(); sentence != "" {
			rows = append(rows, []string{sentence})
		}
		for _, table := range [][][]string{sizing.BuildUpgradeTable(), sizing.BuildSiteTable(), sizing.BuildDiskTable()} {
			if table != nil {
				rows = slices.Concat(rows, blank, table)
			}
		}
	}
	return printRows(command, slices.Concat(rows, blank, compare.Glossary))
}
