package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/scenario"
	"courier/internal/scheduler/policy"
)

// shareFlags are the flags with which one machine plays its share of an emulation.
type shareFlags struct {
	machines     []string
	start        string
	enrollsGroup bool
}

func (f *shareFlags) addTo(command *cobra.Command, options *emulator.Options) {
	flags := command.Flags()
	flags.StringSliceVar(&f.machines, "machines", nil, "play one share of a run on these `HOST:FIRST_PORT[/CORES],...`")
	flags.IntVar(&options.MachineIndex, "index", 0, "this machine's `INDEX` in --machines, from 0")
	flags.StringVar(&f.start, "start", "", "the `TIME` at which the scenario starts, in Unix seconds or RFC 3339")
	flags.StringVar(&options.FleetDirectory, "fleet", "", "a copy of one new fleet `DIR` that all machines have")
	flags.StringVar(&options.ListenHost, "listen", "127.0.0.1", "with --machines, the `HOST` on which the nodes accept contacts")
	flags.BoolVar(&f.enrollsGroup, "enroll-group", false, "only add the scenario's base group on --machines to --fleet, before that is copied")
	flags.StringVar(&options.PartPath, "part", "", "write this machine's events to `FILE` (default DIR/history.part)")
}

// parseInto completes options, and returns a usage error if the flags contradict each other.
func (f *shareFlags) parseInto(command *cobra.Command, options *emulator.Options) (err error) {
	isSet := command.Flags().Changed
	if isSet("speed") && (!(options.Speed > 0) || math.IsInf(options.Speed, 0)) {
		return newUsageError("--speed is %g, expected a finite number above 0", options.Speed)
	}
	if len(f.machines) == 0 {
		for _, name := range []string{"index", "start", "listen", "part", "enroll-group"} {
			if isSet(name) {
				return newUsageError("--%s requires --machines", name)
			}
		}
		return nil
	}
	switch {
	case f.enrollsGroup && options.FleetDirectory == "":
		return newUsageError("--enroll-group requires --fleet")
	case f.enrollsGroup:
		options.Speed, f.start = 1, "0"
	case options.Speed == 0 || options.FleetDirectory == "" || !isSet("start") || !isSet("index"):
		return newUsageError("--machines requires --index, --start, --speed and --fleet")
	case isSet("corpus") || isSet("packet-level") || isSet("json"):
		return newUsageError("--machines excludes --corpus, --packet-level and --json; see --content and 'courier merge-parts'")
	case options.MachineIndex < 0 || options.MachineIndex >= len(f.machines):
		return newUsageError("--index is %d, expected 0 to %d", options.MachineIndex, len(f.machines)-1)
	}
	for _, text := range f.machines {
		machine, err := placement.ParseMachine(text)
		if err != nil {
			return usageError{err}
		}
		options.Machines = append(options.Machines, machine)
	}
	if seconds, err := strconv.ParseUint(f.start, 10, 33); err == nil {
		options.Start = time.Unix(int64(seconds), 0)
	} else if options.Start, err = time.Parse(time.RFC3339, f.start); err != nil {
		return newUsageError("--start is %q, expected Unix seconds or a time such as 2027-01-04T12:00:00Z", f.start)
	}
	return nil
}

func playShare(command *cobra.Command, options emulator.Options) (err error) {
	if options.Executable, err = findNodeExecutable(options.Executable); err != nil {
		return err
	}
	progress := startEmulationProgress(command.ErrOrStderr(), options.Scenario)
	defer progress.erase()
	options.Observe = progress.update
	end := options.Start.Add(time.Duration(options.Scenario.EndSeconds() / options.Speed * float64(time.Second)))
	fmt.Fprintf(command.ErrOrStderr(), "Machine %d of %d plays from %s to %s.\n",
		options.MachineIndex, len(options.Machines), options.Start.Format(time.RFC3339), end.Format(time.RFC3339))
	if err = emulator.PlayShare(command.Context(), options); errors.Is(err, emulator.ErrGroupNotEnrolled) {
		return addHint(err, "run this command once with --enroll-group, and then copy the fleet directory to every machine")
	}
	return err
}

func enrollEmulatedGroup(command *cobra.Command, options emulator.Options) (err error) {
	if options.Executable, err = findNodeExecutable(options.Executable); err != nil {
		return err
	}
	return emulator.EnrollGroup(command.Context(), options)
}

func newMergePartsCommand() *cobra.Command {
	var (
		options              emulator.MergeOptions
		diskRate, mergeBelow config.Size
		isJSON, isSimulated  bool
	)
	command := &cobra.Command{
		Use:   "merge-parts SCENARIO PART...",
		Short: "Check and measure an emulation that ran on several machines",
		Long: `Merge the parts that 'courier emulate --machines' wrote, check the promises, and
print where the time went, as Markdown tables.

Exit codes: 0 no promise was violated, 1 violation or failure, 2 invalid usage.`,
		Example: "  courier merge-parts govan parts/*.part --disk-rate 120MB",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.ClockTolerance < 0 {
				return newUsageError("--clock-tolerance is %v, expected at least 0", options.ClockTolerance)
			}
			loaded, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			options.PartPaths, options.DiskBytesPerSecond = arguments[1:], float64(diskRate)
			result, played, err := emulator.MergeParts(loaded, options)
			if err == nil && isSimulated {
				err = addSimulatedLatency(command, &result, played.MergeSmallFiles(int64(mergeBelow)))
			}
			if err != nil {
				return err
			}
			return reportEmulation(command, result, isJSON)
		},
	}
	flags := command.Flags()
	flags.Var(&diskRate, "disk-rate", "the bytes that a machine's disk moves in a second, for the limit")
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", 100*time.Millisecond, "the `DURATION` by which the machines' clocks may differ")
	flags.StringVar(&options.HistoryPath, "history", "", "write the merged events to `FILE`")
	flags.BoolVar(&isSimulated, "simulate", true, "also simulate the scenario, to compare byte_p99")
	flags.Var(&mergeBelow, "merge-below", "simulate with the files merged that are smaller than this after scaling")
	flags.BoolVar(&isJSON, "json", false, "print the result as one JSON object")
	return command
}

// addSimulatedLatency simulates played with the compression ratio that the emulation has measured.
func addSimulatedLatency(command *cobra.Command, result *emulator.Result, played *scenario.Scenario) error {
	for index := range played.Files {
		played.Files[index].CompressionRatio = result.Table.CompressionRatio
	}
	flags := simulationFlags{scale: result.Table.Scale}
	flags.runner.Seed = 1
	outcome, err := flags.buildRunner().EvaluatePolicy(command.Context(), played, policy.DefaultName)
	if err == nil {
		result.Table.Simulated = &outcome.Result.Result
	}
	return err
}
