package node

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node/lineage"
)

// This file is what a station does after its own restore, and after that of the base. See docs/design.md.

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
	if n.Identity.Role == fleet.RoleStation && n.IsCatchingUp() {
		n.WithState(func(*State) { n.markCaughtUp() })
	}
}

func (n *Node) markCaughtUp() {
	n.Lineage.Update(func(own *lineage.State) { own.IsCatchingUp = false })
	n.state.NotifyChange()
	n.RequestFlush()
}

// checkRoundTrip lets a station catch up through an ack of a file that it accepted after its restore, in
// case its only peer never disconnects. The caller holds the mutex.
func (n *Node) checkRoundTrip() {
	own := n.Lineage.GetState()
	if !own.IsCatchingUp {
		return
	}
	for first := range n.state.Ledger.Delivered().SelectStation(n.Identity.ID).SelectFiles().Ranges() {
		if slices.Contains(own.Epochs, first.Epoch) {
			n.markCaughtUp()
			return
		}
	}
}

// answerTakeover publishes a clearance, unless this store has answered the latest takeover and cleared every unoffered file.
// The answer of a lost store says nothing about the files of this one. The caller holds the mutex.
func (n *Node) answerTakeover() {
	ledger, unoffered := n.state.Ledger, &n.state.unoffered
	latest := ledger.GetTakeover()
	if latest == nil || latest.ID() == unoffered.answered {
		return
	}
	unoffered.answered = latest.ID()
	own := n.Lineage.GetState()
	isAnswered := slices.ContainsFunc(ledger.GetTakeoverAnswer(n.Identity.ID).FirstNewIDs, func(first manifest.FileID) bool { return own.HasRun(first.Epoch) })
	// Any earlier answer covers this run, which declares itself later before it offers a file.
	for first := range unoffered.getFiles().Ranges() {
		isAnswered = isAnswered && (first.Epoch == n.Epoch || ledger.IsCleared(latest.ID(), first))
	}
	if !isAnswered {
		n.declareRun()
		ledger.PublishClearance(latest.ID(), unoffered.getFiles())
	}
}
