package cli

import (
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// From largeFileCount files on, largeGCPercent saves a quarter of the memory for a fifth more CPU, mostly on idle cores.
const largeFileCount, largeGCPercent = 1_000_000, 40

func newSimulateCommand() *cobra.Command {
	var flags simulationFlags
	var policyName string
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run one routing policy on a scenario at full size, without payload",
		Long: `Simulate the fleet in the directory SCENARIO with the daemon's own gossip and
scheduler, and print latency and link use. The same arguments give the same result.

The policy "bound" gives latencies that no policy can beat. A baseline takes
parameters as NAME:PARAMETER=VALUE,... and prints those that it used.

Exit codes: 0 finished, 1 failure or a violated promise, 2 invalid usage.`,
		Example: `  courier scenario generate govan govan
  courier simulate govan --merge-below 500MB
  courier simulate govan --policy spray:copies=8 --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := compare.CheckPolicy(policyName); err != nil {
				return usageError{err}
			}
			gcPercent := debug.SetGCPercent(largeGCPercent)
			defer debug.SetGCPercent(gcPercent)
			s, err := flags.loadScenario(newDirectorySource(arguments[0]))
			if err != nil {
				return err
			}
			if len(s.Files) < largeFileCount {
				debug.SetGCPercent(gcPercent)
			}
			outcome, err := flags.buildRunner().EvaluatePolicy(command.Context(), s, policyName)
			if err != nil {
				return err
			}
			if flags.isJSON {
				err = printJSON(command.OutOrStdout(), outcome)
			} else {
				err = printRows(command, outcome.ListDetails())
			}
			if err != nil {
				return err
			}
			return reportViolations(command.ErrOrStderr(), outcome.Violations)
		},
	}
	command.Flags().StringVar(&policyName, "policy", policy.DefaultName, "policy `NAME`: "+strings.Join(compare.ListPolicyNames(), ", "))
	command.Flags().BoolVar(&flags.runner.IsTuned, "tune", false, "search for a baseline's best parameters first")
	command.Flags().BoolVar(&flags.runner.DeathOracle, "death-oracle", false, "tell every node at once when a relay is destroyed")
	command.Flags().BoolVar(&flags.runner.IsIndexBlind, "index-blind", false, "copy random pieces of a fixed code instead of fresh or rarest indexes")
	command.Flags().Var((*config.Size)(&flags.runner.MaxBundleBytes), "bundle-size", "largest bundle, in place of the stations' own")
	command.Flags().IntVar(&flags.runner.MaxSingleCount, "single-count", 0, "bundle once `N` files are pending, in place of the stations' own number")
	command.Flags().Var((*config.Size)(&flags.runner.MaxMemberBytes), "member-size", "largest file that enters a bundle; 1B makes almost none")
	flags.addTo(command)
	return command
}

func printRows(command *cobra.Command, rows [][]string) error {
	table := newTableWriter(command.OutOrStdout())
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}
