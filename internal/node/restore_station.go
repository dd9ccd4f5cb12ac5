package node

import (
	"slices"

	"courier/internal/custody"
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

// prepareClearance returns the argument of answerTakeover, or nil if this store has answered the latest takeover
// and cleared every unoffered file. The answer of a lost store says nothing about the files of this one.
// The caller holds the mutex.
func (n *Node) prepareClearance() *custody.Clearance {
	ledger, unoffered := n.state.Ledger, &n.state.unoffered
	latest := ledger.GetTakeover()
	if latest == nil || latest.ID() == unoffered.answered {
		return nil
	}
	unoffered.answered = latest.ID()
	// A power loss or damage can take either half of an answer.
	own, answer := n.Lineage.GetState(), ledger.GetTakeoverAnswer(n.Identity.ID)
	isAnswered := slices.ContainsFunc(answer.VersionLists, func(list *custody.VersionList) bool { return own.HasRun(list.Epoch) }) &&
		slices.ContainsFunc(answer.FirstNewIDs, func(first manifest.FileID) bool { return own.HasRun(first.Epoch) })
	// Any earlier answer covers this run, which declares itself later before it offers a file.
	for first := range unoffered.getFiles().Ranges() {
		isAnswered = isAnswered && (first.Epoch == n.Epoch || ledger.IsCleared(latest.ID(), first))
	}
	if isAnswered {
		return nil
	}
	return &custody.Clearance{Takeover: latest.ID(), Epoch: n.Epoch, Files: unoffered.getFiles()}
}

// VersionLister is implemented by the store of a station.
type VersionLister interface {
	// ListVersions returns a list whose Takeover and Epoch are not set.
	ListVersions() (*custody.VersionList, error)
}

// answerTakeover publishes clearance, unless it is nil, together with a version list. The list takes a scan of
// the whole history, so a run makes one attempt. The caller must not hold the mutex.
func (n *Node) answerTakeover(clearance *custody.Clearance) {
	if clearance == nil {
		return
	}
	var list *custody.VersionList
	if lister, isLister := n.Store.(VersionLister); isLister {
		var err error
		if list, err = lister.ListVersions(); err != nil {
			n.Logger.Warn("cannot list the versions for the restored base, which may ask for files again", "error", err)
		}
	}
	n.WithState(func(s *State) {
		n.declareRun()
		if list != nil {
			list.Takeover, list.Epoch = clearance.Takeover, clearance.Epoch
			s.Ledger.PublishVersionList(list)
		}
		s.Ledger.PublishClearance(clearance.Takeover, clearance.Files)
	})
}
