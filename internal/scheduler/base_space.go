package scheduler

import "courier/internal/fleet"

// mustAwaitBaseSpace reports whether a station withholds f because the base, when last heard of, had
// room for f or for an older file, but not for both. A part of one at the base and all of the other on
// a relay would wait for each other, unless they fit the reserve of every relay.
func (s *Scheduler) mustAwaitBaseSpace(f *File) bool {
	base := s.ledger.GetProfile(s.baseID)
	if s.config.Role != fleet.RoleStation || base == nil {
		return false
	}
	spareBytes := base.Usage.QuotaBytes - estimateFileBytes(f.Header)
	if spareBytes < 0 || spareBytes >= s.inventory.maxFileBytes {
		return false
	}
	if state := s.Describe(f.ID); len(state.Holders) > 0 || !state.BaseIndexes.IsEmpty() {
		return false // admission relies on the completion of started files
	}
	reserveBytes, maxQuotaBytes := f.SizeBytes, int64(0)
	for _, profile := range s.ledger.Profiles() {
		if profile.Role == fleet.RoleRelay {
			reserveBytes = min(reserveBytes, profile.Usage.QuotaBytes/reserveDivisor)
			maxQuotaBytes = max(maxQuotaBytes, profile.Usage.QuotaBytes)
		}
	}
	return f.SizeBytes > reserveBytes && s.inventory.hasOlderFile(f, func(other *File) bool {
		otherBytes := estimateFileBytes(other.Header)
		return otherBytes > max(spareBytes, reserveBytes) && otherBytes <= base.Usage.QuotaBytes && canCarry(maxQuotaBytes, other)
	})
}
