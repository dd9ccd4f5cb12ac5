package custody

import (
	"slices"

	"courier/internal/fleet"
)

// forgottenHints is what a peer gets back of its earlier runs, in case it has lost its store.
type forgottenHints struct {
	isCollected bool
	// urgent and catalogue wait for the next listing.
	urgent, catalogue []*Record
	// isReturned has the records that the peer has been sent, and answeredRuns is its [RestoredRuns] at the last
	// listForgottenCatalogue.
	isReturned   map[*Record]bool
	answeredRuns Body
}

// collectForgotten acts once in a contact. It must precede the peer's records, which withdraw those of its earlier run or key.
func (l *Ledger) collectForgotten(peer *Summary) {
	a, forgotten := l.authorByID[peer.node], &peer.forgotten
	isDue := !forgotten.isCollected && a != nil
	if forgotten.isCollected = true; !isDue {
		return
	}
	peerIncarnation := a.incarnation
	if cursor := peer.authors[a.id]; cursor != nil {
		peerIncarnation = cursor.incarnation
	}
	for _, f := range a.feeds {
		var records []*Record
		switch {
		case f.station != 0 && !peer.servesStation(f.station):
		case peer.mayHaveForgotten(a, f):
			records = slices.Collect(f.iterateRecords)
		case a.incarnation.compare(peerIncarnation) > 0: // The peer must publish above them.
			records = peer.ensureCursor(a.id, a.incarnation, f.station).appendMissing(nil, f, l.revision)
		}
		if forgotten.markReturned(records); f.station == a.id {
			forgotten.catalogue = append(forgotten.catalogue, records...)
		} else {
			forgotten.urgent = append(forgotten.urgent, records...)
		}
	}
	forgotten.catalogue = append(forgotten.catalogue, a.listFormerRequests()...)
}

// mayHaveForgotten reports whether the peer needs a feed back from a, an earlier run of its own that it
// outranks. An equal generation proves a lost store, because a restart with an intact one raises it.
// A higher one proves nothing, so the catalogue, which alone names the lost files, returns anyway.
// So do the base's requests, and its profile, in which it recognizes a run that was not its own.
func (s *Summary) mayHaveForgotten(a *author, f *feed) bool {
	cursor := s.authors[a.id]
	return cursor != nil && cursor.incarnation.compare(a.incarnation) > 0 &&
		(f.station == a.id || a.hasRole(fleet.RoleBase) || cursor.incarnation.Generation == a.incarnation.Generation)
}

func (h *forgottenHints) markReturned(records []*Record) {
	if h.isReturned == nil {
		h.isReturned = map[*Record]bool{}
	}
	for _, record := range records {
		h.isReturned[record] = true
	}
}
