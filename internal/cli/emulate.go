package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
	"courier/internal/scheduler/policy"
)

// A scenario within both limits keeps its delivered files by default.
const (
	maxKeptFiles = 1000
	maxKeptBytes = 1e9
)

func newEmulateCommand() *cobra.Command {
	var (
		options           = emulator.Options{Network: link.Loopback{}, InventoryIntervalSeconds: 12 * scenario.Hour}
		share             shareFlags
		operations        operationsFlags
		offeredDays, days float64
		isRealTime        bool
		isJSON            bool
		isPacketLevel     bool
	)
	command := &cobra.Command{
		Use:   "emulate SCENARIO --output-directory DIR",
		Short: "Run a scenario on real processes and check the promises",
		Long: `Start every node of SCENARIO as its own process behind emulated links, offer the
files, inject the faults and verify each delivered byte. The run ends when every
file is acked at its station or the contacts end.

DIR receives each node's directory and log in nodes/NAME, and history.jsonl.

With --machines, play only this machine's share until the contacts end, and write
a part for 'courier merge-parts'. The same command resumes an interrupted share.

Exit codes: 0 no promise was violated, 1 violation or failure, 2 invalid usage.`,
		Example: `  courier scenario generate govan govan
  courier emulate govan --output-directory run --offered-days 2 --scale 0.002`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.OutputDirectory == "" && !share.enrollsGroup {
				return newUsageError("--output-directory is required")
			}
			if command.Flags().Changed("offered-days") && !(offeredDays > 0) {
				return newUsageError("--offered-days %v is not positive", offeredDays)
			}
			if command.Flags().Changed("days") && !(days > 0) {
				return newUsageError("--days %v is not positive", days)
			}
			if isRealTime || isPacketLevel {
				options.Speed = 1
			}
			if err := share.parseInto(command, &options); err != nil {
				return err
			}
			loaded, err := loadScenario(arguments[0])
			if err != nil {
				return err
			}
			if err := operations.check(loaded); err != nil {
				return err
			}
			options.Operations = operations.getOperations()
			options.Scenario = loaded.LimitOfferedDays(offeredDays)
			if days > 0 {
				options.Scenario = emulator.LimitScenario(options.Scenario, days*scenario.Day)
			}
			if err := options.Scenario.CheckFactor("--scale", options.Scale); err != nil {
				return usageError{err}
			}
			if !command.Flags().Changed("keep-delivered") {
				options.KeepDelivered = len(options.Scenario.Files) <= maxKeptFiles &&
					float64(options.Scenario.OfferedBytes())*options.Scale <= maxKeptBytes
			}
			options.IsCorpus = options.SourceDirectory != ""
			if isPacketLevel {
				network := new(link.PacketNetwork)
				defer network.Close()
				options.Network = network
			}
			if share.enrollsGroup {
				return enrollEmulatedGroup(command, options)
			} else if len(options.Machines) > 0 {
				return playShare(command, options)
			}
			return emulateScenario(command, options, isJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output-directory", "", "empty or new `DIR` for the nodes and the history")
	flags.Float64Var(&options.Scale, "scale", 1, "multiply sizes, quotas and rates by `X`")
	flags.Float64Var(&offeredDays, "offered-days", 0, "offer only the files of the first `N` days")
	flags.StringVar(&options.SourceDirectory, "corpus", "", "offer each file below `DIR` once, unscaled, instead of the scenario's files")
	flags.StringVar(&options.ContentDirectory, "content", "", "cut the content of the scenario's files from the samples below `DIR`")
	flags.StringVar(&options.OffersDirectory, "offers-directory", "", "generate the offered files below `DIR` instead of the output directory")
	flags.Float64Var(&days, "days", 0, "end the scenario after `N` days")
	flags.Float64Var(&options.Speed, "speed", 0, "play `X` seconds of the scenario in each second of the host's clock")
	flags.BoolVar(&isRealTime, "real-time", false, "the same as --speed 1")
	flags.BoolVar(&isPacketLevel, "packet-level", false, "--real-time in network namespaces, with packet loss and discovery (Linux; root or 'unshare --map-root-user')")
	flags.BoolVar(&options.KeepDelivered, "keep-delivered", false, "leave verified files at the base (default: if at most 1,000 files and 1 GB)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed `N` of the file contents and the corrupted offsets")
	flags.DurationVar(&options.Cooldown, "cooldown", 0, "leave the nodes idle for `DURATION` before measuring their final resources")
	flags.StringVar(&options.Executable, "executable", "", "`PATH` of the courier binary that the nodes run (default: this one)")
	flags.BoolVar(&isJSON, "json", false, "print the result as one JSON object")
	addEmulatedNodeFlags(command, &options)
	share.addTo(command, &options)
	operations.addTo(command)
	command.MarkFlagsMutuallyExclusive("speed", "real-time")
	command.MarkFlagsMutuallyExclusive("speed", "packet-level")
	command.MarkFlagsMutuallyExclusive("corpus", "content")
	return command
}

func addEmulatedNodeFlags(command *cobra.Command, options *emulator.Options) {
	addChoiceFlag(command, &options.Policy, "policy", "scheduling policy", policy.ListNames()...)
	command.Flags().StringVar(&options.StatusListen, "status-listen", "", "serve the base's status page on `HOST:PORT`")
}

func emulateScenario(command *cobra.Command, options emulator.Options, isJSON bool) error {
	progress := startEmulationProgress(command.ErrOrStderr(), options.Scenario)
	options.Observe = progress.update
	result, err := runEmulator(command.Context(), options)
	progress.erase()
	if err != nil {
		return err
	}
	return reportEmulation(command, result, isJSON)
}

// reportEmulation prints result, and returns an error if it has a violation.
func reportEmulation(command *cobra.Command, result emulator.Result, isJSON bool) (err error) {
	if isJSON {
		err = printJSON(command.OutOrStdout(), result)
	} else {
		err = printEmulationResult(command.OutOrStdout(), result)
	}
	if err != nil {
		return err
	}
	return reportViolations(command.ErrOrStderr(), result.Violations)
}

// runEmulator runs the nodes with this binary unless options names another.
func runEmulator(ctx context.Context, options emulator.Options) (result emulator.Result, err error) {
	if options.Executable, err = findNodeExecutable(options.Executable); err != nil {
		return result, err
	}
	return emulator.Run(ctx, options)
}

// findNodeExecutable returns path or, if that is empty, this binary.
func findNodeExecutable(path string) (_ string, err error) {
	if path == "" {
		if path, err = os.Executable(); err != nil {
			return "", fmt.Errorf("find the courier binary: %w", err)
		}
	}
	return path, nil
}

// reportViolations prints each violation, and returns an error if there is any.
func reportViolations(stderr io.Writer, violations []string) error {
	for _, violation := range violations {
		fmt.Fprintln(stderr, "violation:", violation)
	}
	if len(violations) > 0 {
		return fmt.Errorf("the run has %s", display.FormatCount(len(violations), "violation"))
	}
	return nil
}
