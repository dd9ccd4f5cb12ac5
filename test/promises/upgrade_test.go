package promises

import (
	"context"
	"slices"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// planUpgrades puts every daemon on the released binary, and chooses the order of their upgrades: the
// base, and then the others at random. A disk is opened by the binary of whichever host it is plugged into.
func (t *trial) planUpgrades() {
	others := t.listNodes(rules.RoleStation, rules.RoleRelay)
	t.upgradeOrder = append(t.listNodes(rules.RoleBase), workload.SelectSome(t.newRandom("upgrades"), others, len(others))...)
	for _, n := range t.upgradeOrder {
		n.runsRelease.Store(true)
	}
}

func (n *node) getBinary() string {
	if n.runsRelease.Load() {
		return n.trial.releaseBinary
	}
	return n.trial.binary
}

// listUpgradeFaults returns the faults that precede the node's others: its upgrade, and a crash
// for each upgrade of another node and for the time before the first.
func (n *node) listUpgradeFaults() []rules.FaultKind {
	order := n.trial.upgradeOrder
	if !slices.Contains(order, n) {
		return nil
	}
	kinds := slices.Repeat([]rules.FaultKind{rules.FaultCrash}, 1+len(order))
	kinds[1+slices.Index(order, n)] = rules.FaultUpgrade
	return kinds
}

// waitForEarlierUpgrades returns once the nodes before this one serve requests with the new binary.
func (n *node) waitForEarlierUpgrades(ctx context.Context) error {
	position := slices.Index(n.trial.upgradeOrder, n)
	return waitUntil(ctx, func() bool {
		return position == 0 || n.trial.upgradeOrder[position-1].endedFaultCount.Load() > int64(position)
	})
}
