// Package compare runs routing policies by name on a scenario, tunes the baselines, finds sustained
// loads, and reports the results side by side.
package compare

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/evaluation/simulator/bound"
	"courier/internal/evaluation/simulator/cgr"
	"courier/internal/scheduler"
	"courier/internal/scheduler/policy"
	"courier/internal/scheduler/utility"
)

// These names select, in place of a policy, a result that needs knowledge of the future.
const (
	BoundName         = "bound"
	ProtocolBoundName = "protocol-bound"
	CGRName           = "cgr"
)

// bounds are the lower bounds that can be named in place of a policy.
var bounds = map[string]func(*scenario.Scenario) *bound.Bound{
	BoundName: bound.New,
	ProtocolBoundName: func(s *scenario.Scenario) *bound.Bound {
		return bound.NewForProtocol(s, simulator.HandshakeRoundTrips)
	},
}

// variants are changes of the utility policy that show what one of its parts gains.
var variants = map[string]scheduler.PolicyFactory{"utility-never-repair": baseline.DisableRepair(utility.New)}

// Outcome is the result of one policy on one scenario.
type Outcome struct {
	// Policy is the policy's name, followed by the parameters if it is a baseline.
	Policy string `json:"policy"`
	// Result has no diagnostics and no traffic for the bound.
	*simulator.Result
	// SustainedLoad is nil unless it was measured.
	SustainedLoad *float64 `json:"sustained_load,omitempty"`
	// Advice is set only in the first outcome of a [Comparison].
	Advice *Advice `json:"advice,omitempty"`
}

// Name returns Policy without parameters.
func (o *Outcome) Name() string { return trimParameters(o.Policy) }

func trimParameters(policyName string) string {
	name, _, _ := strings.Cut(policyName, ":")
	return name
}

// Runner runs policies under common settings.
type Runner struct {
	// Options apply to every run, except NewPolicy.
	simulator.Options
	// IsIndexBlind applies [baseline.MakeIndexBlind] to every policy.
	IsIndexBlind bool
	// IsTuned and DeadlineSeconds select the steps of [Runner.EvaluatePolicy].
	IsTuned         bool
	DeadlineSeconds float64
}

// ListPolicyNames returns the names that [Runner.RunPolicy] accepts.
func ListPolicyNames() []string {
	return slices.Concat(policy.ListNames(), baseline.ListNames(), []string{CGRName}, slices.Sorted(maps.Keys(bounds)))
}

// CheckPolicy returns an error unless [Runner.RunPolicy] accepts policyName.
func CheckPolicy(policyName string) error {
	if bounds[policyName] != nil || policyName == CGRName {
		return nil
	}
	_, _, err := findPolicy(policyName)
	return err
}

// findPolicy returns the full name of a policy of the daemon or of a baseline, and a factory for one run.
func findPolicy(policyName string) (string, scheduler.PolicyFactory, error) {
	if slices.Contains(baseline.ListNames(), trimParameters(policyName)) {
		variant, err := baseline.Parse(policyName)
		if err != nil {
			return "", nil, err
		}
		return variant.String(), variant.NewFactory(), nil
	}
	if factory := variants[policyName]; factory != nil {
		return policyName, factory, nil
	}
	factory, err := policy.Find(policyName)
	if err != nil {
		return "", nil, fmt.Errorf("unknown policy %q: expected one of %s", policyName, strings.Join(ListPolicyNames(), ", "))
	}
	return cmp.Or(policyName, policy.DefaultName), factory, nil
}

// RunPolicy runs a policy of the daemon, a baseline in the form of [baseline.Parse], or the bound.
func (r Runner) RunPolicy(ctx context.Context, s *scenario.Scenario, policyName string) (*Outcome, error) {
	if newBound := bounds[policyName]; newBound != nil {
		return awaitBound(ctx, func() *Outcome {
			return &Outcome{Policy: policyName, Result: &simulator.Result{Result: newBound(s.ConvertToPayloads().Scenario).Measure()}}
		})
	}
	if policyName == CGRName {
		r.NewOracle = cgr.NewFactory
		return r.simulateScenario(ctx, s, policyName)
	}
	fullName, factory, err := findPolicy(policyName)
	if err != nil {
		return nil, err
	}
	r.HasIndependentPolicies = !r.IsIndexBlind && slices.Contains(policy.ListNames(), fullName)
	if r.NewPolicy = factory; r.IsIndexBlind {
		r.NewPolicy = baseline.MakeIndexBlind(factory)
	}
	return r.simulateScenario(ctx, s, fullName)
}

// awaitBound returns the result of compute, or the error of ctx as soon as that ends. One maximum flow can take
// a minute, so compute is abandoned instead of interrupted.
func awaitBound[T any](ctx context.Context, compute func() T) (result T, err error) {
	if err := ctx.Err(); err != nil {
		return result, err
	}
	results := make(chan T, 1)
	go func() { results <- compute() }()
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (r Runner) simulateScenario(ctx context.Context, s *scenario.Scenario, fullName string) (*Outcome, error) {
	result, err := simulator.Run(ctx, s, r.Options)
	if err != nil {
		return nil, fmt.Errorf("simulate %s: %w", fullName, err)
	}
	return &Outcome{Policy: fullName, Result: result}, nil
}
