package scheduler

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// interruptedVisits are the visits of a station's earlier runs in which a relay may have stored pieces without
// reporting them, because the link was cut or the station crashed.
type interruptedVisits struct {
	visits []custody.Visit
	// unreportedRelays have had no later contact with the station.
	unreportedRelays map[fleet.NodeID]bool
}

// hasUnknownEnd reports whether a crash left a restored visit open. See [Scheduler.restoreProfile].
func hasUnknownEnd(visit custody.Visit) bool { return visit.LinkBytes == 1 }

func findInterruptedVisits(restored []custody.Visit) interruptedVisits {
	found := interruptedVisits{unreportedRelays: map[fleet.NodeID]bool{}}
	for _, visit := range restored {
		delete(found.unreportedRelays, visit.Peer)
		if visit.PeerRole == fleet.RoleRelay && (visit.IsCut || hasUnknownEnd(visit)) {
			found.visits, found.unreportedRelays[visit.Peer] = append(found.visits, visit), true
		}
	}
	return found
}

// estimateIssuedIndexes returns the indexes of f that earlier runs of this station may have given to relays: those
// that any relay has published, and the k lowest others for each interrupted visit since the acceptance of f.
func (s *Scheduler) estimateIssuedIndexes(f *File) (issued piece.IndexSet) {
	if f.K == 1 || f.ID.Epoch == s.ledger.GetEpoch() {
		return issued
	}
	for holder := range s.publishedHolders(f.ID) {
		issued = issued.Union(holder.Indexes)
	}
	unpublished := allIndexes.Subtract(issued)
	if len(s.interrupted.unreportedRelays) == 0 || unpublished.IsEmpty() {
		return issued
	}
	skippedCount := 0
	for _, visit := range s.interrupted.visits {
		if visit.End() >= f.AcceptedAt || hasUnknownEnd(visit) {
			skippedCount += int(f.K)
		}
	}
	return issued.Union(unpublished.TakeLowest(skippedCount % unpublished.Len()))
}
