// Package policy names the scheduling policies that a daemon can run.
package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"courier/internal/scheduler"
	"courier/internal/scheduler/utility"
)

// DefaultName is the policy of a node that configures none.
const DefaultName = "utility"

var factories = map[string]scheduler.PolicyFactory{
	"utility":      utility.New,
	"first":        newFactory(rankFirst),
	"exact":        newFactory(rankExactData),
	"exact-parity": newFactory(rankExactParity),
}

func newFactory(rank scheduler.RankFunc) scheduler.PolicyFactory {
	return func(*scheduler.Scheduler) scheduler.Policy { return rank }
}

// ListNames returns the names that [Find] accepts, in alphabetical order.
func ListNames() []string { return slices.Sorted(maps.Keys(factories)) }

// Find returns the policy with the given name. The empty name selects [DefaultName].
func Find(name string) (scheduler.PolicyFactory, error) {
	factory := factories[cmp.Or(name, DefaultName)]
	if factory == nil {
		return nil, fmt.Errorf("unknown policy %q: expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	return factory, nil
}
