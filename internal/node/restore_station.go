package node

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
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

// answerTakeover clears every unoffered file for the latest takeover. The caller holds the mutex.
func (n *Node) answerTakeover() {
	ledger, unoffered := n.state.Ledger, &n.state.unoffered
	latest := ledger.GetTakeover()
	if latest == nil || latest.ID() == unoffered.answered {
		return
	}
	unoffered.answered = latest.ID()
	// Any earlier answer covers this run, which declares itself later before it offers a file.
	isCleared := ledger.GetTakeoverAnswer(n.Identity.ID).HasClearance
	for first := range unoffered.getFiles().Ranges() {
		isCleared = isCleared && (first.Epoch == n.Epoch || ledger.IsCleared(latest.ID(), first))
	}
	if !isCleared {
		n.declareRun()
		ledger.PublishClearance(latest.ID(), unoffered.getFiles())
	}
}

// VersionLister is implemented by the store of a station.
type VersionLister interface {
	// ListVersions returns a list whose Takeover is not set.
	ListVersions() (*custody.VersionList, error)
}

// publishVersionList completes a station's answer to the latest takeover. It reads the whole history, so it
// makes one attempt in a run. The caller must not hold the mutex.
func (n *Node) publishVersionList() {
	lister, isStation := n.Store.(VersionLister)
	if !isStation {
		return
	}
	var takeover custody.TakeoverID
	var isDue bool
	n.WithState(func(s *State) {
		takeover = s.unoffered.answered
		isDue = takeover != s.unoffered.listed && len(s.Ledger.GetTakeoverAnswer(n.Identity.ID).VersionLists) == 0
		s.unoffered.listed = takeover
	})
	if !isDue {
		return
	}
	list, err := lister.ListVersions()
	if err != nil {
		n.Logger.Warn("cannot list the versions for the restored base, which may ask for files again", "error", err)
		return
	}
	list.Takeover = takeover
	n.WithState(func(s *State) { s.Ledger.PublishVersionList(list) })
}
