package compare

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator/bound"
)

// boundFractions are the byte quantiles at which the bound's latency curve is computed.
var boundFractions = []float64{0.1, 0.3, 0.5, 0.7, 0.9, 0.95, 0.99}

// Comparison is the outcomes of several policies on one scenario.
type Comparison struct {
	Outcomes []*Outcome
	// Sizing is that of the first policy, or nil if that is a bound.
	Sizing *Sizing

	scenario        *scenario.Scenario
	deadlineSeconds float64
	boundLatencies  []scenario.Latency // at boundFractions
}

// ComparePolicies evaluates policyNames, up to workerCount at once, and calls reportOutcome, never
// concurrently, as each finishes. Unlike [Runner.EvaluatePolicy], it merges the small files of a
// large workload to search for sustained loads.
func (r Runner) ComparePolicies(ctx context.Context, s *scenario.Scenario, policyNames []string, workerCount int, reportOutcome func(*Outcome)) (*Comparison, error) {
	c := &Comparison{Outcomes: make([]*Outcome, len(policyNames)), scenario: s, deadlineSeconds: r.DeadlineSeconds}
	r.DeadlineSeconds = 0
	reduced := ReduceWorkload(s, EstimateFileCount)
	var reportMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index, policyName := range policyNames {
		group.Go(func() error {
			outcome, err := r.EvaluatePolicy(ctx, s, policyName)
			if err != nil {
				return err
			}
			if err := r.addSustainedLoad(ctx, reduced, outcome, c.deadlineSeconds); err != nil {
				return err
			}
			c.Outcomes[index] = outcome
			reportMutex.Lock()
			defer reportMutex.Unlock()
			reportOutcome(outcome)
			return nil
		})
	}
	group.Go(func() (err error) {
		c.boundLatencies, err = awaitBound(ctx, func() (latencies []scenario.Latency) {
			b := bound.New(s.ConvertToPayloads().Scenario)
			for i := 0; i < len(boundFractions) && ctx.Err() == nil; i++ {
				latencies = append(latencies, b.FindByteQuantile(boundFractions[i]))
			}
			return latencies
		})
		return cmp.Or(err, ctx.Err())
	})
	if bounds[policyNames[0]] == nil {
		c.Sizing = r.startSizing(ctx, group, reduced, policyNames[0])
	}
	if err := group.Wait(); err != nil {
		return c, err
	}
	if c.Sizing != nil {
		c.Outcomes[0].Advice = c.Sizing.buildAdvice()
	}
	return c, nil
}
