package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// publishStranded brings a relay's [custody.Stranded] up to date.
func (s *Scheduler) publishStranded(now fleet.Time) {
	if s.config.Role != fleet.RoleRelay || !s.scan.isDue(s.inventory.fileCount, now) {
		return
	}
	stranded, published := s.findStranded(now), s.ledger.GetStranded(s.config.Self)
	if stranded.SizeBytes != published.SizeBytes || stranded.Largest != published.Largest || stranded.ExceedsBase != published.ExceedsBase {
		s.ledger.Publish(&stranded)
	}
	s.scan = scanState{scannedAt: now}
}

// invalidateStranded is called when a record has changed on which [Scheduler.findStranded] depends.
func (s *Scheduler) invalidateStranded() {
	if s.config.Role == fleet.RoleRelay {
		s.scan.changeCount++
	}
}

func (s *Scheduler) findStranded(now fleet.Time) (stranded custody.Stranded) {
	var ids []manifest.FileID
	var largestBytes int64
	files := s.inventory.all
	if s.inventory.fileCount == 0 || s.inventory.maxFileBytes <= s.getRoutes(now).minQuotaBytes { // Every file fits every node.
		files = s.inventory.iterateIncomplete
	}
	for f := range files {
		exceedsBase := f.getClaim().SizeBytes > s.getRoutes(now).baseQuotaBytes
		if !exceedsBase && !s.isAbandoned(f, now) {
			continue
		}
		heldBytes := int64(f.Indexes.Len()) * f.estimatePieceBytes()
		ids = append(ids, f.ID)
		stranded.SizeBytes += heldBytes
		if heldBytes > largestBytes {
			largestBytes = heldBytes
			stranded.Largest, stranded.ExceedsBase = f.ID, exceedsBase
		}
	}
	stranded.Files = custody.NewIDSet(ids...)
	return stranded
}

// isAbandoned reports whether the station of f is silent or no longer claims space for it, although f
// needs that station: it must be split, or the base and the remaining relays have fewer than k pieces.
func (s *Scheduler) isAbandoned(f *File, now fleet.Time) bool {
	hasRoute := s.getRoutes(now).mayTravelWhole(s.config.Self, f.getClaim().SizeBytes)
	if hasRoute && f.Indexes.Len() >= int(f.K) || s.ledger.GetClaims(f.ID.Station) == nil {
		return false
	}
	coversFile := func(claim custody.Claim) bool {
		return claim.Compare(f.getClaim()) <= 0 && claim.SizeBytes >= f.SizeBytes
	}
	claims := s.getCurrentClaims(f.ID.Station, now)
	if claims != nil {
		isSplit := claims.Split.ID == f.ID && claims.Split.State != custody.SplitRequested
		if isSplit || claims.Time <= f.AcceptedAt || slices.ContainsFunc(claims.Files, coversFile) {
			return false
		}
	}
	if !hasRoute {
		return true
	}
	indexes := f.Indexes.Union(s.GetBaseHolding(f.ID).Indexes)
	for holder := range s.publishedHolders(f.ID) {
		if !s.IsMissing(holder.ID) {
			indexes = indexes.Union(holder.Indexes)
		}
	}
	return indexes.Len() < int(f.K)
}

// getUsableQuota returns the part of quotaBytes that relay has free once all deliverable files are acked.
// It is positive, because the route graph takes 0 for a relay that is gone.
func (s *Scheduler) getUsableQuota(relay fleet.NodeID, quotaBytes int64) int64 {
	return max(quotaBytes-s.ledger.GetStranded(relay).SizeBytes, 1)
}

// countStrandedBytes returns the space that [Scheduler.getUsableQuota] subtracts for the pieces of f.
func (s *Scheduler) countStrandedBytes(relay fleet.NodeID, f *File) int64 {
	if !s.ledger.GetStranded(relay).Files.Contains(f.ID) {
		return 0
	}
	return s.countPublishedBytes(relay, f)
}

// countPublishedBytes returns the space of the pieces of f in the holdings of relay.
func (s *Scheduler) countPublishedBytes(relay fleet.NodeID, f *File) int64 {
	return int64(s.getHolding(relay, f.ID).Indexes.Len()) * f.estimatePieceBytes()
}
