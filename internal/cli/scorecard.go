package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
	"courier/internal/evaluation/scorecard"
	"courier/internal/evaluation/simulator/compare"
	"courier/internal/scheduler/policy"
)

// simulationGCPercent trades memory for time: a simulation allocates quickly and retains little.
const simulationGCPercent = 300

type scorecardFlags struct {
	options                  scorecard.Options
	seeds                    string
	references               []string
	maxBound                 config.Duration
	mergeBelow, minPieceSize config.Size
	bulkShare                float64
	lossTolerance            uint8
	isJSON                   bool
}

func newScorecardCommand() *cobra.Command {
	f := scorecardFlags{maxBound: config.Duration{Duration: 72 * time.Hour}}
	command := &cobra.Command{
		Use:   "scorecard SCENARIO... | scorecard --seeds LIST PRESET|DESCRIPTION.toml...",
		Short: "Judge routing policies on many scenarios",
		Long: `Simulate each policy on each scenario, and compare its byte_p99 with the bound, with
the best baseline of that scenario, and with contact graph routing on the true plan.

With --cache, the bound and the references of a scenario are computed once, and a
policy once for each build of courier. An interrupted command resumes.

--merge-below, --bulk-share, --loss-tolerance and --min-piece-size apply to the
policies only, so they reuse the cached references.

Exit codes: 0 finished, 1 failure or a violated promise, 2 invalid usage.`,
		Example: `  courier scorecard random --seeds 1-100 --cache results
  courier scorecard fleets/* --references none --policy utility --policy first`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringVar(&f.seeds, "seeds", "", "generate each argument with this `LIST` of seeds, such as 1-20,31")
	flags.StringArrayVar(&f.options.PolicyNames, "policy", []string{policy.DefaultName}, "policy `NAME`, as in simulate; repeatable")
	flags.StringSliceVar(&f.references, "references", []string{"cgr", "classic", "learned"}, "`LIST` of what to compare with besides the bound, or none")
	flags.StringVar(&f.options.CacheDirectory, "cache", "", "keep the result of every run in `DIRECTORY`")
	flags.Var(&f.maxBound, "max-bound", "exclude scenarios whose bound of byte_p99 is above this")
	flags.Var(&f.mergeBelow, "merge-below", "merge files smaller than this, for a faster approximate run")
	flags.Float64Var(&f.bulkShare, "bulk-share", 0, "make the share `X` of the normal files bulk")
	flags.Uint8Var(&f.lossTolerance, "loss-tolerance", 0, "give every file the loss tolerance `F` (default: that of the scenario)")
	flags.Var(&f.minPieceSize, "min-piece-size", "smallest piece; a size above that of every file makes k = 1")
	flags.IntVar(&f.options.WorkerCount, "jobs", runtime.GOMAXPROCS(0), "run `N` simulations at once")
	flags.BoolVar(&f.isJSON, "json", false, "print one JSON object for each scenario")
	return command
}

func (f *scorecardFlags) run(command *cobra.Command, arguments []string) error {
	options, err := f.buildOptions(command.Flags().Changed("loss-tolerance"))
	if err != nil {
		return usageError{err}
	}
	sources, err := listScenarioSources(arguments, f.seeds)
	if err != nil {
		return err
	}
	if options.Build, err = scorecard.IdentifyBuild(); err != nil {
		return err
	}
	var violations []string
	finishedCount, reusedCount := 0, 0
	options.ReportRow = func(row *scorecard.Row) {
		finishedCount++
		fmt.Fprintf(command.ErrOrStderr(), "finished %s (%d of %d)\n", row.Scenario, finishedCount, len(sources))
		for _, score := range row.Policies {
			for _, violation := range score.Violations {
				violations = append(violations, fmt.Sprintf("%s on %s %s", score.Policy, row.Scenario, violation))
			}
		}
		for _, score := range row.References {
			if score.Build != options.Build {
				reusedCount++
			}
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
	rows, err := scorecard.Evaluate(command.Context(), sources, options)
	if err != nil {
		return err
	}
	if reusedCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "note: another build computed %d cached references; remove %s to compute them again\n", reusedCount, options.CacheDirectory)
	}
	if err := printScorecard(command, rows, options, f.isJSON); err != nil {
		return err
	}
	return reportViolations(command.ErrOrStderr(), violations)
}

func (f *scorecardFlags) buildOptions(hasLossTolerance bool) (scorecard.Options, error) {
	options := f.options
	if !(f.bulkShare >= 0 && f.bulkShare <= 1) {
		return options, fmt.Errorf("--bulk-share is %g, expected 0 to 1", f.bulkShare)
	}
	if slices.Contains(options.PolicyNames, compare.BoundName) || slices.Contains(options.PolicyNames, compare.ProtocolBoundName) {
		return options, errors.New("--policy names a bound, expected a policy: every scorecard has the bound")
	}
	for _, name := range f.references {
		switch reference := scorecard.Reference(name); reference {
		case "none":
		case scorecard.ReferenceCGR, scorecard.ReferenceClassic, scorecard.ReferenceLearned:
			options.References = append(options.References, reference)
		default:
			return options, fmt.Errorf("--references has %q, expected cgr, classic, learned or none", name)
		}
	}
	options.MaxBound = scenario.Latency(f.maxBound.Seconds())
	options.Runner.Seed = scorecard.ReferenceSeed
	options.Runner.MinPieceBytes = int64(f.minPieceSize)
	options.Variation = func(s *scenario.Scenario) *scenario.Scenario {
		if hasLossTolerance {
			s = s.ReplaceLossTolerance(int(f.lossTolerance))
		}
		return s.MarkBulkFiles(f.bulkShare).MergeSmallFiles(int64(f.mergeBelow))
	}
	return options, checkPolicyFlags(options.PolicyNames, options.WorkerCount)
}

// listScenarioSources returns the scenario directories in arguments or, with seedList, a generated scenario for
// each argument and seed.
func listScenarioSources(arguments []string, seedList string) (sources []scorecard.Source, err error) {
	seeds, err := parseSeeds(seedList)
	if err != nil {
		return nil, usageError{err}
	}
	for _, argument := range arguments {
		if len(seeds) == 0 {
			sources = append(sources, newDirectorySource(argument))
			continue
		}
		generate, err := generator.Find(argument)
		if err != nil {
			return nil, err
		}
		for _, seed := range seeds {
			name := fmt.Sprintf("%s/%d", argument, seed)
			sources = append(sources, scorecard.Source{Name: name, Load: func() (*scenario.Scenario, error) { return generate(seed), nil }})
		}
	}
	return sources, nil
}

// parseSeeds reads a comma-separated list of seeds and ranges, and returns the distinct seeds in ascending order.
func parseSeeds(text string) (seeds []uint32, err error) {
	const maxSeedCount = 10_000
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 32)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 32)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("--seeds has %q, expected a number or an ascending range such as 1-20", item)
		}
		if uint64(len(seeds))+last-first >= maxSeedCount {
			return nil, fmt.Errorf("--seeds has over %d seeds", maxSeedCount)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, uint32(seed))
		}
	}
	slices.Sort(seeds)
	return slices.Compact(seeds), nil
}

func printScorecard(command *cobra.Command, rows []*scorecard.Row, options scorecard.Options, isJSON bool) error {
	if isJSON {
		return printJSONLines(command.OutOrStdout(), rows)
	}
	separator := [][]string{{}}
	return printRows(command, slices.Concat(scorecard.BuildScenarioTable(rows, options), separator, scorecard.BuildSummaryTable(rows, options)))
}
