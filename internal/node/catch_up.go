package node

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/node/lineage"
)

// declareRun gives this run its order among those of the station. The caller holds the mutex.
func (n *Node) declareRun() {
	var restoredEpochs []fleet.Epoch
	if own := n.Lineage.GetState(); !own.RestoredAt.IsZero() {
		restoredEpochs = own.Epochs
	}
	n.state.Ledger.DeclareRun(n.Epoch, restoredEpochs...)
}

// MarkCaughtUp reports that the node has all records of a peer that knew it. It affects only a station.
func (n *Node) MarkCaughtUp() {
	if n.Identity.Role == fleet.RoleStation && n.Lineage.GetState().IsBehind {
		n.WithState(func(*State) { n.markCaughtUp() })
	}
}

func (n *Node) markCaughtUp() {
	n.Lineage.Update(func(own *lineage.State) { own.IsBehind = false })
	n.state.NotifyChange()
	n.RequestFlush()
}

// checkRoundTrip lets a station catch up through an ack of a file that it accepted after its restore, in
// case its only peer never disconnects. The caller holds the mutex.
func (n *Node) checkRoundTrip() {
	own := n.Lineage.GetState()
	if !own.IsBehind {
		return
	}
	for first := range n.state.Ledger.Delivered().SelectStation(n.Identity.ID).SelectFiles().Ranges() {
		if slices.Contains(own.Epochs, first.Epoch) {
			n.markCaughtUp()
			return
		}
	}
}
