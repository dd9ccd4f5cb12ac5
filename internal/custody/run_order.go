package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// RunOrder orders the runs of a station without a clock: a run is later than every other that it
// has heard of. The last of Runs published the fact. See journal/version-order.md.
type RunOrder struct{ Runs []Run }

// Run is one start of a station's daemon that accepted files.
type Run struct {
	// Epoch is that of the run's file IDs.
	Epoch fleet.Epoch
	// IsOrdered states that the run is later than all that precede it in the list.
	IsOrdered bool
}

// Kind implements [Body].
func (*RunOrder) Kind() Kind { return KindRunOrder }

// IsAuthorized implements [Body].
func (*RunOrder) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleStation }

// implies reports whether other is a subsequence of o.
func (o *RunOrder) implies(other Body) bool {
	order, ok := other.(*RunOrder)
	if !ok {
		return false
	}
	remaining := order.Runs
	for _, run := range o.Runs {
		if len(remaining) > 0 && remaining[0] == run {
			remaining = remaining[1:]
		}
	}
	return len(remaining) == 0
}

// findRun returns the index of epoch, or -1.
func (o *RunOrder) findRun(epoch fleet.Epoch) int {
	return slices.IndexFunc(o.Runs, func(run Run) bool { return run.Epoch == epoch })
}

func (o *RunOrder) provesEarlier(earlier, later fleet.Epoch) bool {
	i, j := o.findRun(earlier), o.findRun(later)
	return 0 <= i && i < j && o.Runs[j].IsOrdered
}

func (o *RunOrder) appendTo(b []byte) []byte {
	return wire.AppendList(b, o.Runs, func(b []byte, run Run) []byte {
		return wire.AppendBool(wire.AppendUvarint(b, run.Epoch), run.IsOrdered)
	})
}

func readRunOrder(d *wire.Decoder) Body {
	return &RunOrder{wire.ReadList(d, func(d *wire.Decoder) Run { return Run{readEpoch(d), d.ReadBool()} })}
}

func (l *Ledger) listRunOrders(station fleet.NodeID) (orders []*RunOrder) {
	for _, record := range l.listFactsAbout(KindRunOrder, station) {
		orders = append(orders, record.Body.(*RunOrder))
	}
	return orders
}

// DeclareRun states that this station is accepting files under epoch. From the first call on, the
// ledger keeps a [RunOrder] published in which epoch follows every run that it has heard of.
// restoredEpochs are the runs since the store was restored. They too follow the runs that it has lost.
func (l *Ledger) DeclareRun(epoch fleet.Epoch, restoredEpochs ...fleet.Epoch) {
	if l.ownRuns != nil {
		return
	}
	l.ownRuns = l.extendOrder(epoch, restoredEpochs)
	l.restoredEpochs = restoredEpochs
	l.publishRunOrder()
}

// extendOrder returns runs whose fact replaces an existing one, so restarts add no fact. It extends the order
// that the latest of ownEpochs has published, and among equals the longest.
func (l *Ledger) extendOrder(epoch fleet.Epoch, ownEpochs []fleet.Epoch) []Run {
	findPublisher := func(runs []Run) int {
		if len(runs) == 0 {
			return -1
		}
		return slices.Index(ownEpochs, runs[len(runs)-1].Epoch)
	}
	var best []Run
	for _, order := range l.listRunOrders(l.self.id) {
		if cmp.Or(cmp.Compare(findPublisher(order.Runs), findPublisher(best)), cmp.Compare(len(order.Runs), len(best))) > 0 {
			best = order.Runs
		}
	}
	return append(slices.Clip(best), Run{epoch, true})
}

// DeclareEarlierRun precedes [Ledger.DeclareRun]. epochs are this store's runs in their order. It declares
// epochs[index], unless that or a later one is declared. A run that crashes just after its first acceptance is not.
func (l *Ledger) DeclareEarlierRun(epochs []fleet.Epoch, index int) {
	for _, order := range l.listRunOrders(l.self.id) {
		if slices.ContainsFunc(order.Runs, func(run Run) bool { return slices.Contains(epochs[index:], run.Epoch) }) {
			return
		}
	}
	l.Merge(NewFact(l.self.id, &RunOrder{l.extendOrder(epochs[index], epochs)}, l.signer))
}

// publishRunOrder inserts the runs that l.ownRuns lacks before those that are known to be later, and publishes the result.
func (l *Ledger) publishRunOrder() {
	runs, isListed := slices.Clone(l.ownRuns), map[fleet.Epoch]bool{}
	for _, run := range runs {
		isListed[run.Epoch] = true
	}
	for _, order := range l.listRunOrders(l.self.id) {
		var unlisted []Run
		for _, run := range order.Runs {
			if !isListed[run.Epoch] {
				unlisted, isListed[run.Epoch] = append(unlisted, Run{Epoch: run.Epoch}), true
			}
		}
		index := len(runs) - 1
		for index > 0 && slices.Contains(l.restoredEpochs, runs[index-1].Epoch) && order.findRun(runs[index-1].Epoch) < 0 {
			index--
		}
		runs = slices.Insert(runs, index, unlisted...)
	}
	l.ownRuns = runs
	l.Merge(NewFact(l.self.id, &RunOrder{runs}, l.signer))
}

// CompareRuns returns -1 if the run of station with epoch a is known to be earlier than that with
// epoch b, 1 if it is known to be later, and otherwise 0, as for two clones that ran at once.
func (l *Ledger) CompareRuns(station fleet.NodeID, a, b fleet.Epoch) int {
	var isEarlier, isLater bool
	for _, order := range l.listRunOrders(station) {
		isEarlier, isLater = isEarlier || order.provesEarlier(a, b), isLater || order.provesEarlier(b, a)
	}
	switch {
	case isEarlier == isLater:
		return 0
	case isEarlier:
		return -1
	}
	return 1
}

// IsRunOrderAwaited reports whether two runs of station are declared, and no run has yet stated that it knows both.
// The station does so once it has heard of them.
func (l *Ledger) IsRunOrderAwaited(station fleet.NodeID, a, b fleet.Epoch) bool {
	var isADeclared, isBDeclared bool
	for _, order := range l.listRunOrders(station) {
		hasA, hasB := order.findRun(a) >= 0, order.findRun(b) >= 0
		if hasA && hasB {
			return false
		}
		isADeclared, isBDeclared = isADeclared || hasA, isBDeclared || hasB
	}
	return isADeclared && isBDeclared
}
