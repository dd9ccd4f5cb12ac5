package compare

import (
	"cmp"
	"context"
	"errors"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/bound"
)

const (
	// TuningFileCount is the size of a workload on which parameters are ranked, and EstimateFileCount that of
	// one whose latencies are reported.
	TuningFileCount   = 2000
	EstimateFileCount = 8000
	// loadTolerance is the relative precision of a policy's sustained load.
	loadTolerance = 0.02
)

// ReduceWorkload merges a much larger workload to about fileCount files, for a search that runs it many times.
func ReduceWorkload(s *scenario.Scenario, fileCount int) *scenario.Scenario {
	if len(s.Files) <= 2*fileCount {
		return s
	}
	return s.MergeSmallFiles(s.OfferedBytes() / int64(fileCount))
}

// FindSustainedLoad returns the largest multiple of the file sizes of s at which the policy's
// byte_p99 is at most deadlineSeconds, within the range of [bound.SearchLoad].
func (r Runner) FindSustainedLoad(ctx context.Context, s *scenario.Scenario, policyName string, deadlineSeconds float64) (load float64, err error) {
	if policyName == BoundName {
		return awaitBound(ctx, func() float64 { return bound.New(s.ConvertToPayloads().Scenario).FindSustainedLoad(deadlineSeconds) })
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
