package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
	"courier/internal/evaluation/scorecard"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/format/manifest"
)

// simulationFlags are the flags that simulate and compare share.
type simulationFlags struct {
	runner                   compare.Runner
	load, scale, offeredDays float64
	mergeBelow               config.Size
	hourlyLink, vehicleLink  config.Size
	deadline                 config.Duration
	isJSON                   bool
	operations               operationsFlags
}

func (f *simulationFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.Float64Var(&f.load, "load", 1, "multiply file sizes by `X`")
	flags.Float64Var(&f.scale, "scale", 1, "multiply file sizes, quotas and link rates by `X`, keeping each file's k")
	flags.Float64Var(&f.offeredDays, "offered-days", 0, "offer only the files of the first `N` days")
	flags.Var(&f.mergeBelow, "merge-below", "merge files smaller than this, for a faster approximate run")
	flags.Var(&f.hourlyLink, "hourly-link", "give each station a metered link to the base, dialed hourly, with this budget a day and no files")
	flags.Var(&f.vehicleLink, "vehicle-link", "give each vehicle such a link, with this budget a day")
	flags.Var(&f.deadline, "deadline", "find the sustained load: the largest --load with a byte_p99 within this time")
	flags.Uint64Var(&f.runner.Seed, "seed", 1, "seed the nodes' random choices with `N`")
	flags.BoolVar(&f.runner.ResetRelayClocks, "reset-relay-clocks", false, "set each relay's clock to 1970 between contacts")
	flags.BoolVar(&f.runner.RestartRelays, "restart-relays", false, "reset each relay's clock and restart its daemon between contacts")
	flags.BoolVar(&f.isJSON, "json", false, "print JSON")
	f.operations.addTo(command)
}

func (f *simulationFlags) buildRunner() compare.Runner {
	runner := f.runner
	runner.MinPieceBytes = scenario.ScaleBytes(manifest.DefaultMinPieceBytes, f.scale)
	runner.DeadlineSeconds = f.deadline.Seconds()
	runner.Operations = f.operations.getOperations()
	return runner
}

// loadScenario returns the scenario of source, adjusted by the flags.
func (f *simulationFlags) loadScenario(source scorecard.Source) (*scenario.Scenario, error) {
	if !(f.offeredDays >= 0) {
		return nil, newUsageError("--offered-days is %g, expected at least 0", f.offeredDays)
	}
	s, err := source.Load()
	if err != nil {
		return nil, err
	}
	if s = s.LimitOfferedDays(f.offeredDays); len(s.Files) == 0 || len(s.Contacts) == 0 {
		return nil, fmt.Errorf("%s has %d offered files and %d contacts, expected at least 1 of each", source.Name, len(s.Files), len(s.Contacts))
	}
	if err := f.operations.check(s); err != nil {
		return nil, err
	}
	if err := errors.Join(s.CheckFactor("--load", f.load), s.CheckFactor("--scale", f.scale)); err != nil {
		return nil, usageError{err}
	}
	if err := s.CheckFactor("--load times --scale", f.load*f.scale); err != nil {
		return nil, usageError{err}
	}
	return s.MergeSmallFiles(int64(f.mergeBelow)).MultiplyLoad(f.load).Scale(f.scale).AddHourlyLinks(int64(f.hourlyLink), int64(f.vehicleLink)), nil
}

func newDirectorySource(directory string) scorecard.Source {
	return scorecard.Source{Name: directory, Load: func() (*scenario.Scenario, error) { return loadScenario(directory) }}
}

// loadScenario is [scenario.Load] with a hint for a preset that has not been generated.
func loadScenario(directory string) (*scenario.Scenario, error) {
	loaded, err := scenario.Load(directory)
	if errors.Is(err, fs.ErrNotExist) && slices.Contains(generator.ListPresets(), directory) {
		return nil, addHint(err, "create the directory with 'courier scenario generate %s %[1]s'", directory)
	}
	return loaded, err
}
