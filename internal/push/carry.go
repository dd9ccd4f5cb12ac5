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

// heldObserver keeps Service.held equal to the store's contents.
type heldObserver struct {
	piece.Observer // nil: a relay store calls only AddPieces and RemovePieces
	service        *Service
}

func (o heldObserver) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	o.service.core.Node.WithState(func(state *node.State) {
		o.service.held[header.ID] = o.service.held[header.ID].Union(indexes)
		state.NotifyChange()
	})
}

func (o heldObserver) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	o.service.core.Node.WithState(func(state *node.State) {
		o.service.held[id] = o.service.held[id].Subtract(indexes)
		state.NotifyChange()
	})
}

// listHeld returns the pushes of which the node has pieces. It requires the node's mutex, like the
// other methods in this file.
func (s *Service) listHeld() custody.IDSet {
	return custody.NewIDSet(slices.Collect(maps.Keys(s.held))...)
}

func (s *Service) isComplete(push *custody.Push) bool { return s.held[push.ID].Len() == int(push.K) }

// needsPieces reports whether the node lacks pieces of push that it should have. A station takes only
// its own pushes, and the other nodes carry all.
func (s *Service) needsPieces(push *custody.Push) bool {
	isAwaited := push.FindRecipient(s.core.Identity.ID) != nil && !s.state.get().hasProcessed(push.ID)
	return !s.isComplete(push) && push.SizeBytes <= s.maxPushBytes && (isAwaited || s.core.Identity.Role != fleet.RoleStation)
}

// PublishReport implements [contact.Pushes].
func (s *Service) PublishReport(state *node.State) {
	saved, pending := s.state.get(), state.Ledger.ListPendingPushes()
	var missing, acked []manifest.FileID
	for _, push := range pending {
		if s.needsPieces(push) {
			missing = append(missing, push.ID)
		}
		if saved.hasProcessed(push.ID) && (saved.Install == nil || saved.Install.Push != push.ID.String()) {
			acked = append(acked, push.ID)
		}
	}
	report := custody.PushReport{Missing: custody.NewIDSet(missing...), Acked: custody.NewIDSet(acked...), PushOutcome: saved.getOutcome()}
	previous := state.Ledger.GetPushReport(s.core.Identity.ID)
	if report.PushOutcome != previous.PushOutcome || !report.Missing.Equal(previous.Missing) || !report.Acked.Equal(previous.Acked) {
		state.Ledger.Publish(&report)
	}
	if s.core.Identity.Role == fleet.RoleBase {
		s.settleAcked(state.Ledger, pending)
	}
}

// settleAcked publishes the settlement of the pushes that no recipient is waiting for.
func (s *Service) settleAcked(ledger *custody.Ledger, pending []*custody.Push) {
	for _, push := range pending {
		if len(s.listUnacked(ledger, push)) == 0 {
			settlement := &custody.PushSettlement{Pushes: ledger.GetSettledPushes().Union(custody.NewIDSet(push.ID))}
			ledger.Merge(custody.NewFact(s.core.Identity.ID, settlement, s.core.Identity))
		}
	}
}

// listUnacked returns the recipients of push that have neither acked it nor been revoked.
func (s *Service) listUnacked(ledger *custody.Ledger, push *custody.Push) (nodes []fleet.NodeID) {
	for _, recipient := range push.Recipients {
		if !ledger.GetPushReport(recipient.Node).Acked.Contains(push.ID) && !s.core.Node.Keyring.IsRevoked(recipient.Node) {
			nodes = append(nodes, recipient.Node)
		}
	}
	return nodes
}

// ListOffers implements [contact.Pushes]. A peer that runs a release without pushes asks for none.
func (s *Service) ListOffers(state *node.State, peer fleet.NodeID) (offers []scheduler.Transfer) {
	for _, push := range state.Ledger.ListPendingPushes() {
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
	if candidates.IsEmpty() || offer.Count == 0 || !slices.ContainsFunc(state.Ledger.ListPendingPushes(), isNeeded) {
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
