package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// Admission keeps room for the oldest file only as far as its claim has arrived in time. Otherwise two files can
// each hold space that the other needs. A recovery split ends that deadlock: it divides one of the files, although
// that has a whole route, among the space that is still free. journal/deadlock-recovery.md has the cases.

// deadlockTimeoutSeconds is the age from which a blocked file counts as deadlocked.
const deadlockTimeoutSeconds = minSilenceSeconds

// findDeadlockedClaim returns the fleet's oldest claim if newer files have taken its space on every route. Its age
// is that at the base's last report, because a blackout is no deadlock.
func (s *Scheduler) findDeadlockedClaim(now fleet.Time) (oldest custody.Claim, isDeadlocked bool) {
	routes, base := s.getRoutes(now), s.ledger.GetProfile(s.baseID)
	if base == nil || !routes.isLarge(s.inventory.maxFileBytes) {
		return oldest, false
	}
	claims := s.listFleetClaims(now)
	if len(claims) == 0 {
		return oldest, false
	}
	oldest = slices.MinFunc(claims, custody.Claim.Compare)
	blackoutSeconds := now - base.Time - s.EstimateClockLag(s.baseID, now)
	if s.measureClaimAge(oldest, now)-blackoutSeconds < deadlockTimeoutSeconds {
		return oldest, false
	}
	graph := routes.getGraph()
	hasRoom := func(relay fleet.NodeID) bool {
		regainsSpace := graph.connectsDirectly(relay, oldest.ID.Station, s.baseID)
		return oldest.SizeBytes <= graph.quotaBytes[relay] && (regainsSpace || !s.isClaimBlocked(relay, oldest.ID, now))
	}
	return oldest, graph.findPath(oldest.ID.Station, s.baseID, hasRoom, hasRoom) == nil
}

// isLarge reports whether a file takes more of the smallest node than a split leaves to other files.
func (r *routeMap) isLarge(sizeBytes int64) bool {
	return sizeBytes > r.minQuotaBytes/splitReserveDivisor
}

// listDeadlockedFiles returns this station's files whose ack could end a deadlock, oldest first.
func (s *Scheduler) listDeadlockedFiles(now fleet.Time) (files []*File) {
	oldest, isDeadlocked := s.findDeadlockedClaim(now)
	if !isDeadlocked {
		return nil
	}
	for f := range s.inventory.all {
		if s.hasWholeClaim(f, now) && (f.ID == oldest.ID || s.exceedsReserve(f, now)) {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, compareClaims)
	return files
}

// hasWholeClaim reports whether this station claims space for all of f, so that a split of f is a recovery split.
func (s *Scheduler) hasWholeClaim(f *File, now fleet.Time) bool {
	return !f.Indexes.IsEmpty() && s.getRoutes(now).mayTravelWhole(s.config.Self, f.getClaim().SizeBytes)
}

func (s *Scheduler) isRecoverySplit(split custody.Split, now fleet.Time) bool {
	return s.getRoutes(now).mayTravelWhole(split.ID.Station, int64(split.K)*split.SizeBytes)
}

// precedesRequest reports whether split goes before request. Recovery splits go before other requests,
// because those wait for the deadlocked files.
func (s *Scheduler) precedesRequest(split, request custody.Split, now fleet.Time) bool {
	if split.State != custody.SplitRequested {
		return split.State != custody.SplitNone
	}
	if isRecovery := s.isRecoverySplit(split, now); isRecovery != s.isRecoverySplit(request, now) {
		return isRecovery
	}
	return split.Compare(request.Claim) < 0
}
