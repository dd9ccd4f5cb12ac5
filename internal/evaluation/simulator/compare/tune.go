package compare

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
)

const (
	// tuningPassCount limits how often a search visits each parameter.
	tuningPassCount = 2
	// contenderRatio is how far a baseline's byte_p99 may be above the best one's while its runs are completed.
	contenderRatio = 1.25
	// leaderRatio is the same for a leader, which gets a second pass and may be the best once its files
	// are not merged.
	leaderRatio    = 1.15
	maxLeaderCount = 3
)

// RunFunc runs a policy on one scenario with deadline as [simulator.Options.MaxByteP99]. It is called
// concurrently.
type RunFunc func(ctx context.Context, policyName string, deadline scenario.Latency) (*Outcome, error)

// trial is one run of a search.
type trial struct {
	variant baseline.Variant
	// result has an infinite byte_p99 if the run was abandoned, which was at missedSeconds.
	result        scenario.Result
	missedSeconds float64
}

// compareTrials orders by byte_p99. Of two abandoned runs, the one that met the deadline for longer is
// better, which leads a search from a poor start towards the deadline.
func compareTrials(a, b *trial) int {
	return cmp.Or(cmp.Compare(a.result.ByteP99, b.result.ByteP99), cmp.Compare(b.missedSeconds, a.missedSeconds),
		cmp.Compare(b.result.DeliveredBytes, a.result.DeliveredBytes), cmp.Compare(a.result.ByteP50, b.result.ByteP50))
}

// descent is the coordinate descent of one baseline.
type descent struct{ trials []*trial }

func (d *descent) getBest() *trial { return slices.MinFunc(d.trials, compareTrials) }

// startTrials runs, in group, those of variants that d has not tried. A run is abandoned once it is
// certain to exceed deadline or the best byte_p99 of d.
func (d *descent) startTrials(ctx context.Context, group *errgroup.Group, run RunFunc, variants []baseline.Variant, deadline scenario.Latency) {
	if len(d.trials) > 0 {
		deadline = min(deadline, d.getBest().result.ByteP99)
	}
	for _, variant := range variants {
		if slices.ContainsFunc(d.trials, func(t *trial) bool { return t.variant.String() == variant.String() }) {
			continue
		}
		t := &trial{variant: variant, result: scenario.Result{ByteP99: scenario.Latency(math.Inf(1))}}
		d.trials = append(d.trials, t)
		group.Go(func() error {
			outcome, err := run(ctx, variant.String(), deadline)
			if missed, ok := errors.AsType[simulator.DeadlineError](err); ok {
				t.missedSeconds = missed.Seconds
				return nil
			}
			if err == nil {
				t.result = outcome.Result.Result
			}
			return err
		})
	}
}

// TuneBaselines searches for the parameters with the lowest byte_p99 of each baseline in names. It
// returns the best baseline and those close to it, best first, in the form of [baseline.Parse].
//
// The searches advance in rounds, in each of which every baseline varies one parameter. All runs of a
// round are concurrent, and their deadlines depend only on earlier rounds.
func TuneBaselines(ctx context.Context, names []string, run RunFunc) ([]string, error) {
	var descents []*descent
	bestLatency, roundCount := scenario.Latency(math.Inf(1)), 0
	runRound := func(descents []*descent, listVariants func(*descent) []baseline.Variant) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, d := range descents {
			d.startTrials(ctx, group, run, listVariants(d), contenderRatio*bestLatency)
		}
		err := group.Wait()
		for _, d := range descents {
			bestLatency = min(bestLatency, d.getBest().result.ByteP99)
		}
		return err
	}
	for _, name := range names { // one at a time, so that the first gives the others a deadline
		initial, err := baseline.Parse(name)
		if err != nil {
			return nil, err
		}
		descents = append(descents, &descent{})
		roundCount = max(roundCount, tuningPassCount*initial.ParameterCount())
		if err := runRound(descents[len(descents)-1:], func(*descent) []baseline.Variant { return initial.ListSearchStarts() }); err != nil {
			return nil, err
		}
	}
	for round := range roundCount {
		err := runRound(descents, func(d *descent) []baseline.Variant {
			best := d.getBest()
			pass := round / best.variant.ParameterCount()
			if pass >= tuningPassCount || pass > 0 && best.result.ByteP99 > leaderRatio*bestLatency {
				return nil
			}
			return best.variant.VaryParameter(round % best.variant.ParameterCount())
		})
		if err != nil {
			return nil, err
		}
	}

	slices.SortStableFunc(descents, func(a, b *descent) int { return compareTrials(a.getBest(), b.getBest()) })
	var leaders []string
	for _, d := range descents[:min(len(descents), maxLeaderCount)] {
		if best := d.getBest(); best.result.ByteP99 <= leaderRatio*bestLatency {
			leaders = append(leaders, best.variant.String())
		}
	}
	return leaders, nil
}

// TunePolicy returns the name of a baseline with the parameters that give it the lowest byte_p99 on s.
// It returns any other policyName, including a baseline that has parameters, unchanged. It runs one
// simulation at a time.
func (r Runner) TunePolicy(ctx context.Context, s *scenario.Scenario, policyName string) (string, error) {
	if !slices.Contains(baseline.ListNames(), policyName) {
		return policyName, nil
	}
	s, r.EndsAtDelivery = ReduceWorkload(s, TuningFileCount), true
	var mutex sync.Mutex
	leaders, err := TuneBaselines(ctx, []string{policyName}, func(ctx context.Context, variant string, deadline scenario.Latency) (*Outcome, error) {
		mutex.Lock()
		defer mutex.Unlock()
		r.MaxByteP99 = deadline
		return r.RunPolicy(ctx, s, variant)
	})
	if err != nil {
		return "", err
	}
	return leaders[0], nil
}
