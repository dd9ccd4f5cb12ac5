package node

import (
	"math/rand/v2"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node/lineage"
	"courier/internal/storage/vfs"
)

// This file is what the base does after its restore. restore_station.go has the station's answer.

// DeliveryScope says which files the base may deliver.
type DeliveryScope uint8

// The scopes.
const (
	// DeliverAll: the store is the original, or an operator has confirmed it.
	DeliverAll DeliveryScope = iota
	// DeliverCleared: the store was restored, so a file needs its station's [custody.Clearance].
	DeliverCleared
	// DeliverNothing: another machine has taken over from this one.
	DeliverNothing
)

// GetDeliveryScope returns the base's present scope.
func (n *Node) GetDeliveryScope() (scope DeliveryScope) {
	n.WithState(func(*State) { scope = n.computeScope() })
	return scope
}

func (n *Node) computeScope() DeliveryScope {
	own, latest := n.Lineage.GetState(), n.state.Ledger.GetTakeover()
	switch {
	case latest != nil && slices.Contains(latest.Replaced, own.Token):
		return DeliverNothing
	case own.IsCatchingUp:
		return DeliverCleared
	}
	return DeliverAll
}

// IsHeld reports whether the base must not deliver a file, because another base may have done so.
func (n *Node) IsHeld(id manifest.FileID) (isHeld bool) {
	n.WithState(func(s *State) {
		scope := n.computeScope()
		isHeld = scope == DeliverNothing || scope == DeliverCleared && !n.isCleared(id) || s.Ledger.Delivered().Contains(id)
	})
	return isHeld
}

func (n *Node) isCleared(id manifest.FileID) bool {
	latest := n.state.Ledger.GetTakeover()
	return latest != nil && n.state.Ledger.IsCleared(latest.ID(), id)
}

// ReportHistoryLoss durably narrows the scope to [DeliverCleared], because the base's history is damaged.
func (n *Node) ReportHistoryLoss() error {
	n.WithState(func(s *State) {
		s.recorded = custody.IDSet{}
		n.beginTakeover("the history or the imported rows are missing or damaged in both replicas")
	})
	return n.Lineage.Save()
}

// ConfirmBase durably widens the scope to [DeliverAll], and reports whether it was narrower.
func (n *Node) ConfirmBase() (wasRestricted bool, err error) {
	n.WithState(func(s *State) {
		scope := n.computeScope()
		if scope == DeliverNothing {
			n.publishTakeover(n.renewToken())
		}
		wasRestricted = scope != DeliverAll
		n.Lineage.Update(func(own *lineage.State) { own.IsCatchingUp = false })
		s.needsRemoval = true
	})
	return wasRestricted, n.Flush()
}

// publishTakeover requires the mutex.
func (n *Node) publishTakeover(token uint64) {
	n.state.Ledger.PublishTakeover(token)
	n.publishRecorded()
}

// publishRecorded tells the stations which rows the history has, if the latest takeover is this store's. It requires the mutex.
func (n *Node) publishRecorded() {
	if latest := n.state.Ledger.GetTakeover(); latest != nil && latest.Token == n.Lineage.GetState().Token {
		recorded := custody.Recorded{Takeover: latest.ID(), Files: n.state.recorded}
		if own := n.state.ownArchival; own.HasHook {
			recorded.Unarchived = recorded.Files.Subtract(own.Archived).Subtract(own.Exempt)
		}
		n.state.Ledger.PublishRecorded(recorded)
	}
}

func (n *Node) renewToken() uint64 {
	token := max(rand.Uint64(), 1)
	n.Lineage.Update(func(own *lineage.State) { own.Token = token })
	n.state.expectsOtherRuns = true
	return token
}

// beginTakeover voids all clearances and asks for new ones. The caller holds the mutex.
func (n *Node) beginTakeover(evidence string) {
	if n.computeScope() != DeliverNothing {
		n.Lineage.Update(func(own *lineage.State) {
			own.MarkRestored(n.state.Now().UTC())
			own.NeedsAnswers = true
		})
		n.publishTakeover(n.renewToken())
		n.Logger.Error(`holding back the files that another base may have delivered; see "courier confirm --help"`, "evidence", evidence)
	}
}

// resumeTakeover continues from the lineage and the archive at a start. The caller holds the mutex.
func (n *Node) resumeTakeover() {
	own, ledger := n.Lineage.GetState(), n.state.Ledger
	if own.IsCatchingUp && own.Token == 0 {
		n.beginTakeover("the store is a copy")
	}
	n.defendTakeover()
	latest := ledger.GetTakeover()
	n.state.expectsOtherRuns = latest != nil && !ledger.HasClearance(latest.ID())
}

// defendTakeover replaces the latest takeover if its author has not heard of this store's. That author
// may be dead. One that has heard of it ran at the same time, and this base yields to it, so
// exactly one of two clones continues. The caller holds the mutex.
func (n *Node) defendTakeover() {
	token, latest := n.Lineage.GetState().Token, n.state.Ledger.GetTakeover()
	switch {
	case token == 0 && latest != nil:
		n.beginTakeover("another base has announced a takeover")
	case token != 0 && (latest == nil || latest.Token != token && !slices.Contains(latest.Replaced, token)):
		n.publishTakeover(token)
	}
}

// confirmLeadership fails at a deposed leader of a base group if records has one of an unknown run of this base. That run
// may be its successor's, which would obey a takeover. The caller does not hold the mutex.
func (n *Node) confirmLeadership(records []*custody.Record) error {
	if n.Identity.Role == fleet.RoleBase && slices.ContainsFunc(records, func(record *custody.Record) bool {
		return record.Author == n.Identity.ID && !n.Lineage.GetState().HasRun(record.Version.Epoch)
	}) {
		return vfs.ConfirmLeadership(n.fileSystem)
	}
	return nil
}

// checkOwnRecord looks for another base in a record of this base that is about to be merged. A
// takeover already accounts for what its predecessors did. The caller holds the mutex.
func (n *Node) checkOwnRecord(record *custody.Record) {
	own := n.Lineage.GetState()
	if ack, ok := record.Body.(*custody.Ack); ok {
		for _, last := range ack.Files.SelectFiles().Subtract(n.state.Ledger.Delivered()).Ranges() {
			if own.Token == 0 || n.isCleared(last) {
				n.beginTakeover("a peer has an ack of files that this base did not deliver")
				return
			}
		}
	}
	if version := record.Version; version.Generation > own.KnownGeneration && !own.HasRun(version.Epoch) {
		n.Lineage.Update(func(own *lineage.State) { own.KnownGeneration = version.Generation })
		if !n.state.expectsOtherRuns {
			n.beginTakeover("a peer has a record from a run that this store does not know")
		}
	}
}

// checkForOtherBase begins a takeover if record is the profile of a base with another name. The takeover
// then stops one of the two, as it does a clone. The caller holds the mutex.
func (n *Node) checkForOtherBase(record *custody.Record) {
	if record.Body.Kind() != custody.KindProfile || n.Lineage.GetState().Token != 0 {
		return
	}
	if certificate, isKnown := n.Keyring.GetCertificate(record.Author); isKnown && certificate.Role == fleet.RoleBase {
		n.beginTakeover("the fleet has a second base, " + certificate.Name)
	}
}

// IsTakeoverAnswered reports whether every known station, and at least one, has answered the latest takeover.
func (n *Node) IsTakeoverAnswered() (isAnswered bool) {
	n.WithState(func(s *State) {
		latest := s.Ledger.GetTakeover()
		isAnswered = latest != nil && s.Ledger.HasClearance(latest.ID())
		for id, profile := range s.Ledger.Profiles() {
			isAnswered = isAnswered && (profile.Role != fleet.RoleStation || s.Ledger.GetTakeoverAnswer(id).HasClearance)
		}
	})
	return isAnswered
}

// ListDelivered returns the files that have an ack.
func (n *Node) ListDelivered() (files custody.IDSet) {
	n.WithState(func(s *State) { files = s.Ledger.Delivered() })
	return files
}

// ListSettled returns the files that have an ack or an expiry.
func (n *Node) ListSettled() (files custody.IDSet) {
	n.WithState(func(s *State) { files = s.Ledger.Settled() })
	return files
}

// GetTakeoverAnswer returns a station's answer to the latest takeover, and [lineage.State.NeedsAnswers].
func (n *Node) GetTakeoverAnswer(station fleet.NodeID) (answer custody.TakeoverAnswer, isRequired bool) {
	n.WithState(func(s *State) {
		answer = s.Ledger.GetTakeoverAnswer(station)
		isRequired = n.Lineage.GetState().NeedsAnswers
	})
	return answer, isRequired
}

// ChangeResendRequests adds files to and withdraws files from those that the base asks to send again.
func (n *Node) ChangeResendRequests(added, withdrawn custody.IDSet) {
	n.WithState(func(s *State) {
		s.Ledger.ChangeRequests(func(all *custody.Request) { all.Resend = all.Resend.Union(added).Subtract(withdrawn) })
	})
}

// IsResendRequested reports whether the base still asks for a file to be sent again.
func (n *Node) IsResendRequested(id manifest.FileID) (isRequested bool) {
	n.WithState(func(s *State) { isRequested = s.Ledger.ResendRequested().Contains(id) })
	return isRequested
}

// IsRunOrderAwaited is [custody.Ledger.IsRunOrderAwaited].
func (n *Node) IsRunOrderAwaited(station fleet.NodeID, a, b fleet.Epoch) (isAwaited bool) {
	n.WithState(func(s *State) { isAwaited = s.Ledger.IsRunOrderAwaited(station, a, b) })
	return isAwaited
}
