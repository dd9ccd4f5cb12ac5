package push

import (
	"maps"
	"math/rand/v2"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/scheduler"
)

// heldObserver keeps pieceStore.held equal to the store's contents.
type heldObserver struct {
	piece.Observer // nil: a relay store calls only AddPieces and RemovePieces
	service        *Service
	held           map[manifest.FileID]piece.IndexSet
}

func (o heldObserver) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	o.service.core.Node.WithState(func(state *node.State) {
		o.held[header.ID] = o.held[header.ID].Union(indexes)
		o.service.isHistoryCurrent = false
		state.NotifyChange()
	})
}

func (o heldObserver) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	o.service.core.Node.WithState(func(state *node.State) {
		o.held[id] = o.held[id].Subtract(indexes)
		o.service.isHistoryCurrent = false
		state.NotifyChange()
	})
}

// listHeld returns the pushes of which the node has pieces. It requires the node's mutex, like the
// other methods in this file.
func (s *Service) listHeld() custody.IDSet {
	var ids []manifest.FileID
	for _, store := range s.listStores() {
		ids = slices.AppendSeq(ids, maps.Keys(store.held))
	}
	return custody.NewIDSet(ids...)
}

func (s *Service) isComplete(push *custody.Push) bool { return s.held[push.ID].Len() == int(push.K) }

// needsPieces reports whether the node lacks pieces of push that it should have. A station takes only
// its own pushes, and the other nodes carry all.
func (s *Service) needsPieces(push *custody.Push) bool {
	isAwaited := push.FindRecipient(s.core.Identity.ID) != nil && !s.state.get().hasProcessed(push.ID)
	return !s.hasEveryPiece(push) && push.SizeBytes <= s.maxPushBytes && (isAwaited || s.core.Identity.Role != fleet.RoleStation)
}

// findBase returns the ID of the base, or 0 if the node has not heard of it.
func (s *Service) findBase(ledger *custody.Ledger) fleet.NodeID {
	if s.base == 0 {
		for id, profile := range ledger.Profiles() {
			if profile.Role == fleet.RoleBase {
				s.base = id
			}
		}
	}
	return s.base
}

// listPending returns the pushes that are not settled or that the base replays, oldest first. The base omits those
// that it holds back, so that it does not offer them.
func (s *Service) listPending(ledger *custody.Ledger) []*custody.Push {
	pending := ledger.ListPendingPushes()
	for _, replayed := range ledger.GetPushReplay(s.findBase(ledger)).Pushes {
		index, isListed := slices.BinarySearchFunc(pending, replayed, func(a, b *custody.Push) int { return custody.ComparePushIDs(a.ID, b.ID) })
		isHeld := s.core.Identity.Role == fleet.RoleBase && !ledger.GetSettledPushes().Contains(replayed.ID)
		if !isListed && !isHeld && !ledger.GetExpiredPushes().Contains(replayed.ID) {
			pending = slices.Insert(pending, index, replayed)
		}
	}
	return pending
}

// PublishReport implements [contact.Pushes].
func (s *Service) PublishReport(state *node.State) {
	saved := s.state.get()
	s.publishResults(state.Ledger, saved)
	s.publishLog(state.Ledger, saved.LogReply)
	s.publishAcks(state.Ledger, saved)
	if s.core.Identity.Role == fleet.RoleBase && !s.isHistoryCurrent {
		pending := state.Ledger.ListPendingPushes()
		s.extendHistory(state.Ledger, pending)
		s.settleAcked(state.Ledger, pending)
		s.updateReplay(state)
		s.isHistoryCurrent = true
	}
}

// publishResults publishes the node's results once the fleet has had a push. Empty results tell the base that
// a restored node has lost all of its pushes.
func (s *Service) publishResults(ledger *custody.Ledger, saved *savedState) {
	if s.resultsSource != saved {
		s.resultsSource, s.results = saved, saved.listResults(len(s.core.Config.InboxHook) > 0)
	}
	previous, isPublished := ledger.GetHint(s.core.Identity.ID, custody.KindPushResults, custody.Chunk{}).(*custody.PushResults)
	switch {
	case isPublished && previous.NewestTimestamp == s.results.NewestTimestamp && slices.Equal(previous.Results, s.results.Results):
	case isPublished || len(saved.Processed) > 0 || len(ledger.ListPendingPushes()) > 0 || !ledger.GetSettledPushes().IsEmpty():
		ledger.Publish(s.results)
	}
}

func (s *Service) publishAcks(ledger *custody.Ledger, saved *savedState) {
	var missing, acked []manifest.FileID
	for _, push := range s.listPending(ledger) {
		if s.needsPieces(push) {
			missing = append(missing, push.ID)
		}
		if saved.hasProcessed(push.ID) && (saved.Install == nil || saved.Install.Push != push.ID.String()) {
			acked = append(acked, push.ID)
		}
	}
	report := custody.PushReport{Missing: custody.NewIDSet(missing...), Acked: custody.NewIDSet(acked...), PushOutcome: saved.getOutcome()}
	previous := ledger.GetPushReport(s.core.Identity.ID)
	if report.PushOutcome != previous.PushOutcome || !report.Missing.Equal(previous.Missing) || !report.Acked.Equal(previous.Acked) {
		ledger.Publish(&report)
	}
}

// settleAcked publishes the settlement of the pushes that no recipient is waiting for. A settlement
// removes the record, which a replay then takes from the history.
func (s *Service) settleAcked(ledger *custody.Ledger, pending []*custody.Push) {
	for _, push := range pending {
		if len(s.listUnacked(ledger, push)) == 0 && s.isHistorySaved(push) {
			s.settlePush(ledger, push.ID)
		}
	}
}

// listUnacked returns the recipients of push that are active and have not acked it.
func (s *Service) listUnacked(ledger *custody.Ledger, push *custody.Push) (nodes []fleet.NodeID) {
	for _, recipient := range push.Recipients {
		if !ledger.GetPushReport(recipient.Node).Acked.Contains(push.ID) && s.isActive(ledger, recipient.Node) {
			nodes = append(nodes, recipient.Node)
		}
	}
	return nodes
}

// isActive reports whether pushes wait for a node. A relay that is marked lost and returns gets a replay.
func (s *Service) isActive(ledger *custody.Ledger, id fleet.NodeID) bool {
	return !s.core.Node.Keyring.IsRevoked(id) && ledger.GetMark(id).State != custody.RelayLost
}

// ListOffers implements [contact.Pushes].
func (s *Service) ListOffers(state *node.State, peer fleet.NodeID) (offers []scheduler.Transfer) {
	for _, push := range s.listPending(state.Ledger) {
		if indexes := s.held[push.ID]; !indexes.IsEmpty() && state.Ledger.GetPushReport(peer).Missing.Contains(push.ID) {
			offers = append(offers, scheduler.Transfer{Header: push.Header, Indexes: indexes, Count: 1})
		}
	}
	return offers
}

// Admit implements [contact.Pushes]. It resumes a cut piece, and otherwise draws one, so that concurrent
// contacts rarely bring the same.
func (s *Service) Admit(state *node.State, offer scheduler.Offer, resumable []piece.Range) []piece.Range {
	isNeeded := func(push *custody.Push) bool { return push.Header == offer.Header && s.needsPieces(push) }
	candidates := offer.Indexes.Intersect(piece.NewIndexRange(0, int(offer.Header.K))).Subtract(s.held[offer.Header.ID])
	if candidates.IsEmpty() || offer.Count == 0 || !slices.ContainsFunc(s.listPending(state.Ledger), isNeeded) {
		return nil
	}
	for _, r := range resumable {
		if candidates.Contains(r.Index) {
			return []piece.Range{r}
		}
	}
	indexes := slices.Collect(candidates.All())
	return []piece.Range{{Index: indexes[rand.IntN(len(indexes))]}}
}
