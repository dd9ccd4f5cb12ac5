package station

import (
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// unacknowledgedFiles caches the history's answer for listUnacknowledgedEntries.
type unacknowledgedFiles struct{ candidates, delivered custody.IDSet }

// listUnacknowledgedEntries tells the base about the deliveries whose acks no longer travel, as those of a revoked
// base do not. Only publishExceptions calls it.
func (s *Service) listUnacknowledgedEntries() []catalogue.Entry {
	candidates := s.store.History().CollectIDs() // It is read first, because a file enters it after its ack has arrived.
	s.Node.WithState(func(state *node.State) {
		for _, record := range state.Ledger.Facts() {
			switch fact := record.Body.(type) {
			case *custody.Ack:
				candidates = candidates.Subtract(fact.Files)
			case *custody.Expiry:
				candidates = candidates.Subtract(fact.Files)
			}
		}
	})
	cache := &s.unacknowledged
	if !candidates.Equal(cache.candidates) {
		if delivered, err := s.store.SelectDelivered(candidates); err == nil { // Maintain reports a damaged history.
			cache.candidates, cache.delivered = candidates, delivered
		}
	}
	if cache.delivered.IsEmpty() {
		return nil
	}
	return []catalogue.Entry{{
		ID: manifest.FileID{Station: s.Identity.ID}, State: catalogue.StateUnavailable, Reason: catalogue.ReasonUnacknowledged,
		Path: string(custody.AppendIDSet(nil, cache.delivered)),
	}}
}
