// Package scorecard judges routing policies on many scenarios: against the bound, against the best
// baseline of each scenario tuned with hindsight, and against routing on the true plan.
package scorecard

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/evaluation/simulator/compare"
)

// ReferenceSeed seeds the runs of the references. It is the default of courier simulate, which therefore
// reproduces them.
const ReferenceSeed = 1

// Reference is a result that policies are compared with, besides the bound.
type Reference string

// The references.
const (
	ReferenceClassic Reference = "classic" // the best of [baseline.ClassicNames]
	ReferenceLearned Reference = "learned" // the best of [baseline.LearnedNames]
	ReferenceCGR     Reference = compare.CGRName
)

// Source is a scenario that is loaded when its turn comes.
type Source struct {
	Name string
	Load func() (*scenario.Scenario, error)
}

// Options configures [Evaluate].
type Options struct {
	PolicyNames []string
	References  []Reference
	// MaxBound excludes the scenarios whose bound of byte_p99 is higher.
	MaxBound scenario.Latency
	// Variation, unless nil, changes the scenario of the policies. The references keep the original.
	Variation func(*scenario.Scenario) *scenario.Scenario
	// Runner has the settings of the policies' runs.
	Runner compare.Runner

	// CacheDirectory, unless empty, keeps the result of every run. Those of the policies are reused by
	// the same Build only, and those of the bound and the references by any.
	CacheDirectory string
	Build          string
	WorkerCount    int
	// ReportRow is called, never concurrently, when a scenario is finished.
	ReportRow func(*Row)
}

// Row is the scores on one scenario.
type Row struct {
	Scenario string `json:"scenario"`
	Bound    *Score `json:"bound"`
	// Policies is parallel to [Options.PolicyNames]. An excluded scenario has none, and no references.
	Policies   []*Score             `json:"policies"`
	References map[Reference]*Score `json:"references"`
}

type evaluator struct {
	Options
	// workers limits the concurrent simulations.
	workers *semaphore.Weighted
	// mutex guards Row.References and the calls of ReportRow.
	mutex sync.Mutex
}

// Evaluate returns a row for each of sources. The rows do not depend on options.WorkerCount.
func Evaluate(ctx context.Context, sources []Source, options Options) ([]*Row, error) {
	e := &evaluator{Options: options, workers: semaphore.NewWeighted(int64(options.WorkerCount))}
	rows := make([]*Row, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.WorkerCount)
	for index, source := range sources {
		group.Go(func() (err error) {
			if rows[index], err = e.evaluateSource(ctx, source); err != nil {
				return fmt.Errorf("scenario %s: %w", source.Name, err)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.ReportRow(rows[index])
			return nil
		})
	}
	return rows, group.Wait()
}

func (e *evaluator) evaluateSource(ctx context.Context, source Source) (*Row, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s, err := source.Load()
	if err != nil {
		return nil, err
	}
	if len(s.Files) == 0 || len(s.Contacts) == 0 {
		return nil, fmt.Errorf("%d files and %d contacts, expected at least 1 of each", len(s.Files), len(s.Contacts))
	}
	s = s.ConvertToPayloads().Scenario // so that the bound and the policies measure the same bytes
	run := e.newRunFunc(s, compare.Runner{Options: simulator.Options{Seed: ReferenceSeed}}, "")
	row := &Row{Scenario: source.Name, References: map[Reference]*Score{}}
	if row.Bound, err = run(ctx, compare.ProtocolBoundName, 0); err != nil || row.Bound.ByteP99 > e.MaxBound {
		return row, err
	}

	group, ctx := errgroup.WithContext(ctx)
	varied := s
	if e.Variation != nil {
		varied = e.Variation(s)
	}
	runVaried := e.newRunFunc(varied, e.Runner, "+build="+computeDigest(fmt.Append(nil, e.Build, e.Runner)))
	row.Policies = make([]*Score, len(e.PolicyNames))
	for index, policyName := range e.PolicyNames {
		group.Go(func() (err error) {
			row.Policies[index], err = runVaried(ctx, policyName, 0)
			return err
		})
	}
	for _, reference := range e.References {
		group.Go(func() error {
			score, err := e.evaluateReference(ctx, s, run, reference)
			e.mutex.Lock()
			defer e.mutex.Unlock()
			row.References[reference] = score
			return err
		})
	}
	return row, group.Wait()
}

// evaluateReference tunes a group of baselines on a workload of merged files, and returns the best
// score that one of the leaders has on s itself.
func (e *evaluator) evaluateReference(ctx context.Context, s *scenario.Scenario, run runFunc, reference Reference) (*Score, error) {
	names := map[Reference][]string{ReferenceClassic: baseline.ClassicNames, ReferenceLearned: baseline.LearnedNames}[reference]
	if names == nil {
		return run(ctx, string(reference), 0)
	}
	runMerged := e.newRunFunc(compare.ReduceWorkload(s, compare.TuningFileCount), compare.Runner{Options: simulator.Options{Seed: ReferenceSeed, EndsAtDelivery: true}}, "+search")
	leaders, err := compare.TuneBaselines(ctx, names, func(ctx context.Context, policyName string, deadline scenario.Latency) (*compare.Outcome, error) {
		score, err := runMerged(ctx, policyName, deadline)
		if err != nil {
			return nil, err
		}
		return &score.Outcome, nil
	})
	if err != nil {
		return nil, err
	}
	best, err := run(ctx, leaders[0], 0)
	if err != nil {
		return nil, err
	}
	for _, policyName := range leaders[1:] {
		switch score, err := run(ctx, policyName, best.ByteP99); {
		case errors.Is(err, simulator.ErrDeadlineMissed):
		case err != nil:
			return nil, err
		case score.ByteP99 < best.ByteP99:
			best = score
		}
	}
	return best, nil
}

// runFunc runs a policy on one scenario, with deadline as [simulator.Options.MaxByteP99].
type runFunc func(ctx context.Context, policyName string, deadline scenario.Latency) (*Score, error)

// newRunFunc returns a function that uses the cache and the workers. cacheSuffix identifies the
// settings of runner.
func (e *evaluator) newRunFunc(s *scenario.Scenario, runner compare.Runner, cacheSuffix string) runFunc {
	getDigest := sync.OnceValues(func() (string, error) { return computeScenarioDigest(s) })
	return func(ctx context.Context, policyName string, deadline scenario.Latency) (*Score, error) {
		digest, err := getDigest()
		if err != nil {
			return nil, err
		}
		runName := fmt.Sprintf("%s+deadline=%.3f%s", policyName, deadline, cacheSuffix)
		entry, err := cache(e.CacheDirectory).ensureEntry(digest, runName, func() (cacheEntry, error) {
			limited := runner
			limited.MaxByteP99 = deadline
			return e.simulatePolicy(ctx, s, limited, policyName)
		})
		if err == nil && entry.Score == nil {
			err = simulator.DeadlineError{Seconds: entry.MissedSeconds}
		}
		return entry.Score, err
	}
}

func (e *evaluator) simulatePolicy(ctx context.Context, s *scenario.Scenario, runner compare.Runner, policyName string) (cacheEntry, error) {
	if err := e.workers.Acquire(ctx, 1); err != nil {
		return cacheEntry{}, err
	}
	defer e.workers.Release(1)
	outcome, err := runner.RunPolicy(ctx, s, policyName)
	if missed, ok := errors.AsType[simulator.DeadlineError](err); ok {
		return cacheEntry{MissedSeconds: missed.Seconds}, nil
	}
	if err != nil {
		return cacheEntry{}, err
	}
	return cacheEntry{Score: &Score{*outcome, measureBacklogGrowth(s, outcome.Timeline), e.Build}}, nil
}
