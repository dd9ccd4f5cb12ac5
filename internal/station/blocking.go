package station

import (
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/station/store"
)

const (
	// Several stations may share a relay, so the waiting deltas of one block it from this fraction of its space.
	blockingShareDivisor = 16
	// A relay needs this fraction more space than a payload has, for padding and manifests.
	payloadOverheadDivisor = 16
)

// listBlockingDeltas returns the deltas that wait at the base for an earlier payload, and fill a relay that
// has no room for that payload. A relay keeps them until they are settled, so the wait might never end.
func listBlockingDeltas(s *scheduler.Scheduler, payloads map[manifest.FileID]*store.Payload) (ids []manifest.FileID) {
	isAtBase := func(p *store.Payload) bool { return s.GetBaseHolding(p.ID).CountMissing(p.K, piece.IndexSet{}) <= 0 }
	awaited, waitingBytes := map[*store.Payload]*store.Payload{}, map[fleet.NodeID]int64{}
	for _, delta := range payloads {
		if delta.Previous == nil || !isAtBase(delta) {
			continue
		}
		for p := delta.Previous; p != nil; p = p.Previous {
			if largest := awaited[delta]; (largest == nil || p.SizeBytes > largest.SizeBytes) && !isOnLastHop(s, p.Header) && !s.Ledger().Delivered().Contains(p.FileID) {
				awaited[delta] = p
			}
		}
		for _, holder := range s.ListPublishedHolders(delta.ID) {
			waitingBytes[holder.ID] += int64(holder.Indexes.Len())*delta.PieceBytes() + manifest.MaxEncodedBytes
		}
	}
	for delta, p := range awaited {
		isBlocked := func(holder scheduler.Holder) bool {
			profile := s.Ledger().GetProfile(holder.ID)
			if profile == nil || s.IsMissing(holder.ID) {
				return false
			}
			quotaBytes := profile.Usage.QuotaBytes
			neededBytes := estimateNeededBytes(p.Header, quotaBytes)
			return s.EstimateFreeBytes(holder.ID) < neededBytes && waitingBytes[holder.ID] >= (quotaBytes-neededBytes)/blockingShareDivisor
		}
		if slices.ContainsFunc(s.ListPublishedHolders(delta.ID), isBlocked) {
			ids = append(ids, delta.ID)
		}
	}
	return ids
}

// estimateNeededBytes returns the free space with which a relay of quotaBytes admits a payload.
func estimateNeededBytes(payload manifest.Header, quotaBytes int64) int64 {
	return payload.SizeBytes + payload.SizeBytes/payloadOverheadDivisor + manifest.MaxEncodedBytes + manifest.ComputeUrgentReserve(quotaBytes)
}

// fitsEveryRelay reports whether each relay that is not missing has room for payload.
func fitsEveryRelay(s *scheduler.Scheduler, payload manifest.Header) bool {
	for id, profile := range s.Ledger().Profiles() {
		if profile.Role == fleet.RoleRelay && !s.IsMissing(id) && s.EstimateFreeBytes(id) < estimateNeededBytes(payload, profile.Usage.QuotaBytes) {
			return false
		}
	}
	return true
}

// isSpreading implements [store.News.IsSpreading].
func isSpreading(s *scheduler.Scheduler, replacement manifest.Header) bool {
	return fitsEveryRelay(s, replacement) && !s.IsProtected(replacement)
}

// canArrive implements [store.News.CanArrive].
func canArrive(s *scheduler.Scheduler, payload manifest.Header) bool {
	return !s.Ledger().Settled().Contains(payload.ID) &&
		(isOnLastHop(s, payload) || isWithinHops(s, payload, math.MaxInt) && fitsEveryRelay(s, payload))
}

// mayArrive implements [store.News.MayArrive].
func mayArrive(s *scheduler.Scheduler, payload manifest.Header) bool {
	var carried piece.IndexSet
	for holder := range s.Holders(payload.ID) {
		carried = carried.Union(holder.Indexes)
	}
	return !s.Ledger().Settled().Contains(payload.ID) && s.GetBaseHolding(payload.ID).CountMissing(payload.K, carried) <= 0
}

// hasFullHolder implements [store.News.HasFullHolder].
func hasFullHolder(s *scheduler.Scheduler, payload manifest.Header, freedBytes int64) bool {
	return slices.ContainsFunc(s.ListPublishedHolders(payload.ID), func(holder scheduler.Holder) bool {
		profile := s.Ledger().GetProfile(holder.ID)
		if profile == nil || s.IsMissing(holder.ID) {
			return false
		}
		slackBytes, neededBytes := profile.Usage.QuotaBytes, estimateNeededBytes(payload, profile.Usage.QuotaBytes)
		if neededBytes <= slackBytes { // A larger payload crosses the relay in portions.
			slackBytes -= neededBytes
		}
		return s.EstimateFreeBytes(holder.ID) < neededBytes && freedBytes >= slackBytes/blockingShareDivisor
	})
}

// exceedsRelays implements [store.News.ExceedsRelays].
func exceedsRelays(s *scheduler.Scheduler, payload manifest.Header) bool {
	remainingBytes := payload.SizeBytes
	for id, profile := range s.Ledger().Profiles() {
		if profile.Role == fleet.RoleRelay && !s.IsMissing(id) {
			remainingBytes -= min(profile.Usage.QuotaBytes, remainingBytes)
		}
	}
	return remainingBytes > 0
}

// isOnLastHop reports whether payload needs no more space on any relay.
func isOnLastHop(s *scheduler.Scheduler, payload manifest.Header) bool {
	return isWithinHops(s, payload, 1)
}

// isWithinHops reports whether the base and the relays within maxHopCount contacts of it can rebuild payload.
func isWithinHops(s *scheduler.Scheduler, payload manifest.Header, maxHopCount int) bool {
	var carried piece.IndexSet
	for holder := range s.Holders(payload.ID) {
		if s.CanProtect(holder.ID) && s.GetHopCount(holder.ID) <= maxHopCount {
			carried = carried.Union(holder.Indexes)
		}
	}
	return s.GetBaseHolding(payload.ID).CountMissing(payload.K, carried) <= 0
}
