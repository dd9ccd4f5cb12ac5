package scheduler

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// If the free space completes no file, only an expiry ends a deadlock. A station that still has a file can store it
// again as a new payload, and expire the old one. journal/bugs/E8-full-relays-deadlock.md has the argument.

const (
	// stallTimeoutSeconds applies to a file that the relays cannot rebuild. Any other file gets twice as long.
	stallTimeoutSeconds = 7 * 24 * 3600
	// Each report of the base adds between these limits to a stall, so no blackout or clock step ends a timeout.
	minStallIncrementSeconds = 3600
	maxStallIncrementSeconds = 2 * 24 * 3600
)

// Stall measures how long a file has occupied space that another file needs, without gaining a piece anywhere.
type Stall struct {
	// BlockedTime is the acceptance time of the file that cannot leave, which a replacement keeps.
	BlockedTime fleet.Time `json:"blocked_time"`
	// PieceCount is the highest total so far of the file's pieces on relays and at the base.
	PieceCount int `json:"piece_count"`
	// BaseTime is the time of the last report of the base that Seconds includes.
	BaseTime fleet.Time `json:"base_time"`
	Seconds  fleet.Time `json:"seconds"`
}

// UpdateStalls brings stalls up to date, and returns the payloads that this station should replace and expire. It never
// returns a protected one. The caller keeps stalls across restarts.
func (s *Scheduler) UpdateStalls(stalls map[manifest.FileID]Stall, now fleet.Time) (timedOut []manifest.FileID) {
	s.SetTime(now)
	maps.DeleteFunc(stalls, func(id manifest.FileID, _ Stall) bool {
		f := s.inventory.find(id)
		return f == nil || s.maySurviveLosses(f, f.LossTolerance, now)
	})
	base := s.ledger.GetProfile(s.baseID)
	if base == nil || s.IsConnected(s.baseID) {
		return nil
	}
	blockedTimes := s.findStrandedBlockers(now)
	maps.Copy(blockedTimes, s.findDeadlockBlockers(now))
	for f, blockedTime := range blockedTimes {
		stall, pieceCount := stalls[f.ID], s.GetBaseHolding(f.ID).Indexes.Len()
		for holder := range s.publishedHolders(f.ID) {
			pieceCount += holder.Indexes.Len()
		}
		switch elapsedSeconds := base.Time - stall.BaseTime; {
		case pieceCount > stall.PieceCount || blockedTime != stall.BlockedTime:
			stall = Stall{BlockedTime: blockedTime, PieceCount: pieceCount, BaseTime: base.Time}
		case elapsedSeconds < 0:
			stall.BaseTime = base.Time
		case elapsedSeconds >= minStallIncrementSeconds:
			stall.BaseTime, stall.Seconds = base.Time, stall.Seconds+min(elapsedSeconds, maxStallIncrementSeconds)
		}
		stalls[f.ID] = stall
		if stall.Seconds >= 2*stallTimeoutSeconds || stall.Seconds >= stallTimeoutSeconds && !s.maySurviveLosses(f, 0, now) {
			timedOut = append(timedOut, f.ID)
		}
	}
	slices.SortFunc(timedOut, manifest.FileID.Compare)
	return timedOut
}

// findDeadlockBlockers maps the unprotected files whose expiry could end a deadlock to the time of the deadlocked
// claim. Those are the newest files that have its space on each relay, and its own file if a relay has part of it.
func (s *Scheduler) findDeadlockBlockers(now fleet.Time) map[*File]fleet.Time {
	oldest, isDeadlocked := s.findDeadlockedClaim(now)
	if !isDeadlocked {
		return nil
	}
	graph, blockers, filesByRelay := s.getRoutes(now).getGraph(), map[*File]fleet.Time{}, map[fleet.NodeID][]*File{}
	for f := range s.inventory.all {
		for holder := range s.publishedHolders(f.ID) {
			switch {
			case graph.quotaBytes[holder.ID] == 0 || !s.hasWholeClaim(f, now):
			case f.ID == oldest.ID:
				if holder.Indexes.Len() < int(f.K) {
					blockers[f] = oldest.Time
				}
			case s.isClaimBlocked(holder.ID, oldest.ID, now):
				filesByRelay[holder.ID] = append(filesByRelay[holder.ID], f)
			}
		}
	}
	for relay, files := range filesByRelay {
		holding := s.getHolding(relay, oldest.ID)
		heldBytes := oldest.SizeBytes * int64(holding.Indexes.Len()) / int64(max(holding.Outline.K, 1))
		lackingBytes := oldest.SizeBytes - heldBytes - s.EstimateFreeBytes(relay)
		slices.SortFunc(files, compareClaims)
		for _, f := range slices.Backward(files) {
			if lackingBytes > 0 && !s.maySurviveLosses(f, f.LossTolerance, now) {
				blockers[f], lackingBytes = oldest.Time, lackingBytes-s.countPublishedBytes(relay, f)
			}
		}
	}
	return blockers
}

// findStrandedBlockers maps each unprotected file whose stranded pieces may keep another file off a relay to its own
// acceptance time. Stranded pieces within a relay's reserve would only be sent again.
func (s *Scheduler) findStrandedBlockers(now fleet.Time) map[*File]fleet.Time {
	blockers, split := map[*File]fleet.Time{}, s.claims.split
	for relay, profile := range s.ledger.Profiles() {
		reserveBytes := profile.Usage.QuotaBytes / splitReserveDivisor
		if s.ledger.GetStranded(relay).SizeBytes <= reserveBytes || s.findOnlyVisit(relay) != nil {
			continue
		}
		for f := range s.inventory.all {
			isSplit := f.ID == split.ID && split.State != custody.SplitRequested
			if s.countStrandedBytes(relay, f) > reserveBytes && !isSplit && !s.hasWholeClaim(f, now) && !s.mayBeSplitAmongNewRelays(f) &&
				!s.maySurviveLosses(f, f.LossTolerance, now) && s.mayExcludeFile(relay, f, now) {
				blockers[f] = f.AcceptedAt
			}
		}
	}
	return blockers
}

// mayBeSplitAmongNewRelays reports whether relays that have visited once may still bring the rest of f. If a relay
// has taken all of f, no split has placed its pieces.
func (s *Scheduler) mayBeSplitAmongNewRelays(f *File) bool {
	for holder := range s.publishedHolders(f.ID) {
		if holder.Indexes.Len() >= int(f.K) {
			return false
		}
	}
	return s.expectsNewRelays(f)
}

// mayExcludeFile reports whether a file other than stranded may fit relay only without the stranded pieces. Such a
// file has no claim, so the backlog of another station stands for its largest file.
func (s *Scheduler) mayExcludeFile(relay fleet.NodeID, stranded *File, now fleet.Time) bool {
	routes := s.getRoutes(now)
	usableBytes, maxBytes := routes.getGraph().quotaBytes[relay], min(s.ledger.GetProfile(relay).Usage.QuotaBytes, routes.baseQuotaBytes)
	if usableBytes == 0 || usableBytes >= maxBytes {
		return false
	}
	for f := range s.inventory.all {
		if sizeBytes := f.getClaim().SizeBytes; f != stranded && sizeBytes > usableBytes && sizeBytes <= maxBytes && !s.hasWholeClaim(f, now) {
			return true
		}
	}
	return slices.ContainsFunc(routes.stations, func(station fleet.NodeID) bool {
		sizeBytes := min(s.ledger.GetProfile(station).Usage.UsedBytes, maxBytes)
		return station != s.config.Self && sizeBytes > usableBytes && !routes.mayTravelWhole(station, sizeBytes) &&
			s.getCurrentClaims(station, now) != nil && s.sharesRelayWith(station)
	})
}

// maySurviveLosses reports whether the relays can rebuild f after the loss of any lossCount of them. Unlike
// [Scheduler.IsProtected], it counts an overdue relay until that is silent.
func (s *Scheduler) maySurviveLosses(f *File, lossCount uint8, now fleet.Time) bool {
	var holders []piece.IndexSet
	for holder := range s.publishedHolders(f.ID) {
		if s.getRoutes(now).getGraph().quotaBytes[holder.ID] > 0 || s.CanProtect(holder.ID) {
			holders = append(holders, holder.Indexes)
		}
	}
	slices.SortFunc(holders, func(a, b piece.IndexSet) int { return b.Len() - a.Len() })
	search := lossSearch{requiredCount: int(f.K), remainingSteps: maxLossSearchSteps}
	return search.survivesLosses(piece.IndexSet{}, holders, int(lossCount)) || search.remainingSteps < 0
}
