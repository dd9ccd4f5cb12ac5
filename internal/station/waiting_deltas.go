package station

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
)

// waitingDeltas has statements of the base, by the ID of the delta.
type waitingDeltas map[manifest.FileID]custody.WaitingDelta

func (w waitingDeltas) containsID(id manifest.FileID) bool {
	_, exists := w[id]
	return exists
}

// selectCompleteAtBase returns the payloads in ids that may be waiting deltas.
func (s *Service) selectCompleteAtBase(ids custody.IDSet) custody.IDSet {
	var selected []manifest.FileID
	s.Node.WithState(func(state *node.State) {
		for id := range ids.All() {
			if holding := state.Scheduler.GetBaseHolding(id); !holding.Indexes.IsEmpty() && holding.CountMissing(holding.Outline.K, piece.IndexSet{}) <= 0 {
				selected = append(selected, id)
			}
		}
	})
	return custody.NewIDSet(selected...)
}

// findWaitingDeltas returns the payloads in ids, and their predecessors, that were waiting at the base when it last answered a query.
func (s *Service) findWaitingDeltas(ids custody.IDSet) waitingDeltas {
	s.advancePieceQuery()
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	all, waiting := waitingDeltas{}, waitingDeltas{}
	for _, delta := range q.waiting {
		all[delta.ID] = delta
	}
	for id := range ids.All() {
		for ; all.containsID(id) && !waiting.containsID(id); id = all[id].Needed {
			waiting[id] = all[id]
		}
	}
	q.waiting = slices.Collect(maps.Values(waiting))
	return waiting
}

// getNeededPayloadID returns the ID under which the predecessor of delta travels, as far as the store knows.
func (s *Service) getNeededPayloadID(delta custody.WaitingDelta) manifest.FileID {
	if payload := s.store.GetPayload(delta.Needed); payload != nil {
		return payload.ID
	}
	return delta.Needed
}

// listNeededPayloads returns the predecessors that only other nodes can supply. No catalogue need mention them.
func (s *Service) listNeededPayloads(waiting waitingDeltas) custody.IDSet {
	var ids []manifest.FileID
	for _, delta := range waiting {
		if !delta.IsUnusable && !s.store.MaySupplyContent(delta.Needed) {
			ids = append(ids, s.getNeededPayloadID(delta))
		}
	}
	return custody.NewIDSet(ids...).SelectStation(s.Identity.ID)
}

// selectUnusableDeltas returns the deltas whose earlier bytes no node can supply. incomplete is a result of queryPieces.
// mayHaveOtherCopy reports a payload of unknown content that can still arrive.
func (s *Service) selectUnusableDeltas(waiting waitingDeltas, incomplete custody.IDSet, mayHaveOtherCopy bool) custody.IDSet {
	var ids []manifest.FileID
	delivered := s.Node.ListDelivered()
	results := map[manifest.FileID]bool{}
	var isUnusable func(manifest.FileID) bool
	isUnusable = func(id manifest.FileID) bool {
		if _, isKnown := results[id]; !isKnown && waiting.containsID(id) {
			delta := waiting[id]
			results[id] = false // That ends a cycle.
			isNeededLost := !delivered.Contains(delta.Needed) && (incomplete.Contains(s.getNeededPayloadID(delta)) || isUnusable(delta.Needed))
			results[id] = (delta.IsUnusable || isNeededLost) && !s.store.MaySupplyContent(delta.Needed)
		}
		return results[id]
	}
	for _, delta := range waiting {
		if !mayHaveOtherCopy && isUnusable(delta.ID) {
			ids = append(ids, delta.ID)
		}
	}
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unusable = custody.NewIDSet(ids...)
	return q.unusable
}

func (s *Service) getUnusableDeltas() custody.IDSet {
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.unusable
}
