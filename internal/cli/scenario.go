package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
	"courier/internal/evaluation/scenario/importer"
	"courier/internal/format/display"
)

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{Use: "scenario", Short: "Generate, import or export a scenario"}
	command.AddCommand(newScenarioGenerateCommand(), newScenarioPresetsCommand(), newScenarioImportCommand(), newScenarioExportCommand())
	return command
}

func newScenarioGenerateCommand() *cobra.Command {
	var seed uint32
	command := &cobra.Command{
		Use:   "generate PRESET|DESCRIPTION.toml OUTPUT_DIRECTORY",
		Short: "Generate a scenario from a preset or a fleet description",
		Long: `Write a scenario into OUTPUT_DIRECTORY, which must be new or empty. The output
depends only on the description and the seed. 'courier scenario presets' lists the
presets, and prints one as a description to edit. With "random" and "random-wide"
the seed also determines the structure of the fleet, so they have no description.`,
		Example:   "  courier scenario generate govan govan --seed 7\n  courier scenario generate fleet.toml season",
		Args:      cobra.ExactArgs(2),
		ValidArgs: generator.ListPresets(),
		RunE: func(command *cobra.Command, arguments []string) error {
			generate, err := generator.Find(arguments[0])
			if err != nil {
				return err
			}
			return saveScenario(command, generate(seed), arguments[1])
		},
	}
	command.Flags().Uint32Var(&seed, "seed", 1, "seed `N` of the movements, losses and files")
	return command
}

func newScenarioPresetsCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "presets [NAME]",
		Short:     "List the presets, or print the fleet description of one",
		Example:   "  courier scenario presets govan > fleet.toml",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: generator.ListPresets(),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				text, err := generator.ReadPreset(arguments[0])
				if err != nil {
					return usageError{err}
				}
				_, err = fmt.Fprint(command.OutOrStdout(), text)
				return err
			}
			var rows [][]string
			for _, name := range generator.ListPresets() {
				description, err := generator.LoadDescription(name)
				if err != nil {
					return err
				}
				rows = append(rows, []string{name, description.Summary})
			}
			for _, family := range generator.Families {
				rows = append(rows, []string{family.Name, family.Summary})
			}
			return printRows(command, rows)
		},
	}
}

func newScenarioImportCommand() *cobra.Command {
	var (
		options                importer.Options
		start, end, offeredFor config.Duration
		totalSize, diskSize    config.Size = 0, 2e12
	)
	command := &cobra.Command{
		Use:   "import PLAN_OR_TRACE OUTPUT_DIRECTORY",
		Short: "Convert an ION or HDTN plan, or a ONE, dtnsim2 or DieselNet trace",
		Long: `Write a scenario with the contacts of PLAN_OR_TRACE and a generated workload into
OUTPUT_DIRECTORY, which must be new or empty. Both directions and overlapping
contacts of a pair are merged. Every approximation and default is reported.`,
		Example: "  courier scenario import global.ionrc plan --station 1 --base 4 --total-size 5MB",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.StartSeconds, options.EndSeconds, options.OfferedSeconds = start.Seconds(), end.Seconds(), offeredFor.Seconds()
			options.TotalBytes, options.DiskBytes = int64(totalSize), int64(diskSize)
			if err := options.Validate(); err != nil {
				return usageError{err}
			}
			imported, notes, err := importer.Import(arguments[0], options)
			if err != nil {
				return err
			}
			for _, note := range notes {
				fmt.Fprintln(command.ErrOrStderr(), "note:", note)
			}
			return saveScenario(command, imported, arguments[1])
		},
	}
	addChoiceFlag(command, &options.Format, "format", "input format, recognized by default", importer.ListFormats()...)
	flags := command.Flags()
	flags.StringVar(&options.Base, "base", "", "`NODE` that is the base (default: the one with the most contacts)")
	flags.StringSliceVar(&options.Stations, "station", nil, "`NODE` that is a station; repeatable (default: one that seldom meets the base)")
	flags.Float64Var(&options.MbitPerSecond, "rate", 10, "rate in `MBIT_S` of contacts that have none")
	flags.Float64Var(&options.RateFactor, "rate-factor", 1, "multiply every rate by `X`")
	flags.Var(&start, "start", "omit the input before this offset")
	flags.Var(&end, "end", "omit the input after this offset")
	flags.Var(&diskSize, "quota", "disk quota of every node")
	flags.IntVar(&options.FileCount, "file-count", 0, "offer `N` files to each station (default: one per 100 kB, at most 2000)")
	flags.Var(&totalSize, "total-size", "total size of each station's files (default: 10% of what can be delivered after the last offer)")
	flags.Var(&offeredFor, "offered-for", "length of the offer period (default: half of the time in which delivery is possible)")
	flags.Uint32Var(&options.Seed, "seed", 1, "seed `N` of the files")
	return command
}

// saveScenario writes s into directory, unless that could overwrite a file, and prints its size.
func saveScenario(command *cobra.Command, s *scenario.Scenario, directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return addHint(fmt.Errorf("output directory %s is not empty", directory), "remove it, or name a new one")
	}
	if err := s.Save(directory); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s, %s in %s, %s with %s\n", directory,
		display.FormatCount(len(s.Nodes), "node"), display.FormatCount(len(s.Contacts), "contact"), scenario.Latency(s.EndSeconds()),
		display.FormatCount(len(s.Files), "file"), display.FormatBytes(s.OfferedBytes()))
	return err
}
