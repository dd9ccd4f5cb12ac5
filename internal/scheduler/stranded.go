package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Stranded sums a relay's pieces that no ack will free as the fleet stands.
type Stranded struct {
	SizeBytes int64
	// Largest is the file that takes the most of that space. It either exceeds the base's quota, or its
	// station has lost it before k pieces left.
	Largest     manifest.FileID
	ExceedsBase bool
}

// FindStranded scans a relay's inventory.
func (s *Scheduler) FindStranded(now fleet.Time) (stranded Stranded) {
	var largestBytes int64
	for f := range s.inventory.all {
		exceedsBase := f.getClaim().SizeBytes > s.getRoutes(now).baseQuotaBytes
		if !exceedsBase && !s.isAbandoned(f, now) {
			continue
		}
		heldBytes := int64(f.Indexes.Len()) * f.estimatePieceBytes()
		stranded.SizeBytes += heldBytes
		if heldBytes > largestBytes {
			largestBytes = heldBytes
			stranded.Largest, stranded.ExceedsBase = f.ID, exceedsBase
		}
	}
	return stranded
}

// isAbandoned reports whether the station of f no longer claims space for it, although fewer than k
// pieces are known to exist.
func (s *Scheduler) isAbandoned(f *File, now fleet.Time) bool {
	if f.Indexes.Len() >= int(f.K) {
		return false
	}
	claims := s.getCurrentClaims(f.ID.Station, now)
	if claims == nil || claims.Time <= f.AcceptedAt || claims.Split.ID == f.ID || len(claims.Files) > 0 && claims.Files[0].Compare(f.getClaim()) <= 0 {
		return false
	}
	indexes := f.Indexes.Union(s.GetBaseHolding(f.ID).Indexes)
	for holder := range s.Holders(f.ID) {
		indexes = indexes.Union(holder.Indexes)
	}
	return indexes.Len() < int(f.K)
}
