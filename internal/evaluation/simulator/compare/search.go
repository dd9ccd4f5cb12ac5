package compare

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/evaluation/simulator/bound"
)

const (
	// searchFileCount is about the number of files to which a larger workload is merged for a search.
	searchFileCount = 8000
	// tuningPassCount limits how often the search visits each parameter.
	tuningPassCount = 2
	// loadTolerance is the relative precision of a policy's sustained load.
	loadTolerance = 0.02
)

// compareOutcomes orders by byte_p99, then by bytes undelivered, then by byte_p50.
func compareOutcomes(a, b *Outcome) int {
	return cmp.Or(cmp.Compare(a.ByteP99, b.ByteP99), cmp.Compare(b.DeliveredBytes, a.DeliveredBytes), cmp.Compare(a.ByteP50, b.ByteP50))
}

// reduceWorkload returns s with few enough files for a search that runs it many times.
func reduceWorkload(s *scenario.Scenario) *scenario.Scenario {
	if len(s.Files) <= 2*searchFileCount {
		return s
	}
	return s.MergeSmallFiles(s.OfferedBytes() / searchFileCount)
}

// TunePolicy returns the name of a baseline with the parameters that give it the lowest byte_p99
// on s, found by coordinate descent. It returns any other policyName, including a baseline that
// has parameters, unchanged.
func (r Runner) TunePolicy(ctx context.Context, s *scenario.Scenario, policyName string) (string, error) {
	if !slices.Contains(baseline.ListNames(), policyName) {
		return policyName, nil
	}
	initial, err := baseline.Parse(policyName)
	if err != nil {
		return "", err
	}
	t := tuner{runner: r, scenario: reduceWorkload(s), isTried: map[string]bool{}}
	for _, start := range initial.ListSearchStarts() {
		if err := t.tryVariants(ctx, start); err != nil {
			return "", err
		}
		for step := range tuningPassCount * start.ParameterCount() {
			if err := t.tryVariants(ctx, t.best.VaryParameter(step%start.ParameterCount())...); err != nil {
				return "", err
			}
		}
	}
	return t.best.String(), nil
}

// tuner keeps the best of the variants that it has run, and ends a run once it is certain to be worse.
type tuner struct {
	runner      Runner
	scenario    *scenario.Scenario
	isTried     map[string]bool
	best        baseline.Variant
	bestOutcome *Outcome
}

func (t *tuner) tryVariants(ctx context.Context, variants ...baseline.Variant) error {
	for _, variant := range variants {
		if t.isTried[variant.String()] {
			continue
		}
		t.isTried[variant.String()] = true
		switch outcome, err := t.runner.RunPolicy(ctx, t.scenario, variant.String()); {
		case errors.Is(err, simulator.ErrDeadlineMissed):
		case err != nil:
			return err
		case t.bestOutcome == nil || compareOutcomes(outcome, t.bestOutcome) < 0:
			t.best, t.bestOutcome, t.runner.MaxByteP99 = variant, outcome, outcome.ByteP99
		}
	}
	return nil
}

// FindSustainedLoad returns the largest multiple of the file sizes of s at which the policy's
// byte_p99 is at most deadlineSeconds, within the range of [bound.SearchLoad].
func (r Runner) FindSustainedLoad(ctx context.Context, s *scenario.Scenario, policyName string, deadlineSeconds float64) (load float64, err error) {
	if policyName == BoundName {
		return bound.New(s).FindSustainedLoad(deadlineSeconds), nil
	}
	r.MaxByteP99 = scenario.Latency(deadlineSeconds)
	load = bound.SearchLoad(s, loadTolerance, func(load float64) bool {
		outcome, runErr := r.RunPolicy(ctx, s.MultiplyLoad(load), policyName)
		if !errors.Is(runErr, simulator.ErrDeadlineMissed) {
			err = cmp.Or(err, runErr)
		}
		return runErr == nil && outcome.ByteP99 <= r.MaxByteP99
	})
	return load, err
}

// EvaluatePolicy runs a policy, after tuning it if IsTuned is set, and then finds its sustained
// load if DeadlineSeconds is set.
func (r Runner) EvaluatePolicy(ctx context.Context, s *scenario.Scenario, policyName string) (outcome *Outcome, err error) {
	if r.IsTuned {
		if policyName, err = r.TunePolicy(ctx, s, policyName); err != nil {
			return nil, err
		}
	}
	if outcome, err = r.RunPolicy(ctx, s, policyName); err != nil {
		return nil, err
	}
	return outcome, r.addSustainedLoad(ctx, s, outcome, r.DeadlineSeconds)
}

// addSustainedLoad sets the SustainedLoad of outcome, unless deadlineSeconds is 0.
func (r Runner) addSustainedLoad(ctx context.Context, s *scenario.Scenario, outcome *Outcome, deadlineSeconds float64) error {
	if deadlineSeconds == 0 {
		return nil
	}
	load, err := r.FindSustainedLoad(ctx, s, outcome.Policy, deadlineSeconds)
	outcome.SustainedLoad = &load
	return err
}
