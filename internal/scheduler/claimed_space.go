package scheduler

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// splitClaimTime is the position of a split that is under way, which precedes every file.
const splitClaimTime = math.MinInt64

// handleClaims plans again what the previous claims of a station have held back.
func (s *Scheduler) handleClaims() {
	s.invalidateStranded()
	for _, c := range s.contacts {
		if c.space.awaitsClaims {
			c.space.awaitsClaims, c.hasPlan = false, false
		}
	}
	s.allowRetries(nil)
}

// noteClaims keeps maxClaimBytes current. A disk with that much to spare needs no look at the claims of 500 stations.
func (s *Scheduler) noteClaims(claims *custody.Claims) {
	s.maxClaimBytes = max(s.maxClaimBytes, max(claims.Split.SizeBytes, 1)*int64(claims.Split.K))
	for _, claim := range claims.Files {
		s.maxClaimBytes = max(s.maxClaimBytes, claim.SizeBytes)
	}
}

func (s *Scheduler) restoreMaxClaim() {
	for record := range s.ledger.Records() {
		if claims, isClaims := record.Body.(*custody.Claims); isClaims {
			s.noteClaims(claims)
		}
	}
}

// getCurrentClaims returns the claims of station, or nil if it has published none or has gone silent.
func (s *Scheduler) getCurrentClaims(station fleet.NodeID, now fleet.Time) *custody.Claims {
	claims, profile := s.ledger.GetClaims(station), s.ledger.GetProfile(station)
	if claims == nil || profile == nil {
		return nil
	}
	if ageSeconds := now - claims.Time; ageSeconds > minSilenceSeconds {
		clockLagSeconds := max(s.getRoutes(now).getStationVisitTime(station)-profile.Time, 0)
		if ageSeconds-clockLagSeconds > getSilenceLimit(profile) {
			return nil
		}
	} else if ageSeconds < -maxClockLead && s.getRoutes(now).getTimeSinceVisit(station) > getSilenceLimit(profile) {
		return nil
	}
	return claims
}

// expectsAssignments reports whether the station of a file would divide it among smaller relays. It does not if it is
// silent, has published no claims, or has lost the store that accepted the file and has not split it since.
func (s *Scheduler) expectsAssignments(id manifest.FileID, now fleet.Time) bool {
	claims := s.getCurrentClaims(id.Station, now)
	_, isRestored := s.ledger.FindRestoreAfter(id.Station, id.Epoch)
	return claims != nil && (!isRestored || claims.Split.ID == id)
}

// relayClaims caches, for one revision of the ledger, what the claims mean for each relay.
type relayClaims struct {
	revision uint64
	byRelay  map[fleet.NodeID]diskClaims
}

// diskClaims is the claims of all stations on one relay's disk.
type diskClaims struct {
	// claims has the oldest first.
	claims []relayClaim
	// blockedIDs has the files whose claimed space newer files have taken, according to the relay's hints.
	blockedIDs []manifest.FileID
}

// relayClaim is a claim on one relay's disk.
type relayClaim struct {
	custody.Claim
	// heldBytes is the part of the claim that the relay has published as held.
	heldBytes int64
}

func (s *Scheduler) getDiskClaims(relay fleet.NodeID, now fleet.Time) diskClaims {
	if s.relayClaims.byRelay == nil || s.relayClaims.revision != s.ledger.Revision() {
		s.relayClaims = relayClaims{s.ledger.Revision(), map[fleet.NodeID]diskClaims{}}
	}
	disk, isCached := s.relayClaims.byRelay[relay]
	if isCached {
		return disk
	}
	profile := cmp.Or(s.ledger.GetProfile(relay), &custody.Profile{})
	quotaBytes := s.getUsableQuota(relay, profile.Usage.QuotaBytes)
	for _, station := range s.getRoutes(now).stations {
		stationClaims := s.getCurrentClaims(station, now)
		if stationClaims == nil {
			continue
		}
		for _, claim := range stationClaims.Files {
			holding := s.getHolding(relay, claim.ID)
			heldBytes := claim.SizeBytes * int64(holding.Indexes.Len()) / int64(max(holding.Outline.K, 1))
			disk.claims = append(disk.claims, relayClaim{Claim: claim, heldBytes: heldBytes})
		}
		split := stationClaims.Split
		if split.State != custody.SplitNone && slices.Contains(profile.Stations, station) {
			disk.claims = append(disk.claims, s.getSplitClaim(split, relay, quotaBytes))
		}
	}
	slices.SortFunc(disk.claims, func(a, b relayClaim) int { return a.Compare(b.Claim) })
	availableBytes := profile.Usage.FreeBytes()
	for _, claim := range disk.claims {
		availableBytes += claim.heldBytes
		if availableBytes < claim.SizeBytes && claim.SizeBytes <= quotaBytes {
			disk.blockedIDs = append(disk.blockedIDs, claim.ID)
		}
	}
	s.relayClaims.byRelay[relay] = disk
	return disk
}

// getSplitClaim claims all that a relay could be assigned, because assignments grow after a loss.
func (s *Scheduler) getSplitClaim(split custody.Split, relay fleet.NodeID, quotaBytes int64) relayClaim {
	pieceBytes := max(split.SizeBytes, 1)
	claim := relayClaim{Claim: split.Claim, heldBytes: pieceBytes * int64(s.getHolding(relay, split.ID).Indexes.Len())}
	claim.SizeBytes = pieceBytes * int64(countCarriablePieces(int(split.K), pieceBytes, quotaBytes))
	if split.State != custody.SplitRequested {
		claim.Time = splitClaimTime
	}
	return claim
}

func (s *Scheduler) getHolding(node fleet.NodeID, id manifest.FileID) custody.Holding {
	chunk, offset := custody.LocateFile(id)
	return s.ledger.GetHoldings(node, chunk).Find(offset)
}

// getClaimedBytes returns the space that a relay must leave free when it takes pieces of the file with
// header: enough for the rest of any one older file. A shuttle at the file's station leaves room only for a
// split that is under way. countStoredBytes returns what the relay has of a file.
func (s *Scheduler) getClaimedBytes(
	header manifest.Header, relay fleet.NodeID, quotaBytes int64, isShuttleVisit bool, now fleet.Time,
	countStoredBytes func(manifest.FileID) int64,
) (claimedBytes int64) {
	if s.getActiveSplit(header.ID, now) != nil {
		return 0
	}
	position := custody.Claim{ID: header.ID, Time: header.AcceptedAt}
	if isShuttleVisit {
		position.Time = splitClaimTime + 1
	}
	blockedIDs := s.listBlockedClaims(relay, header, now)
	for _, claim := range s.getDiskClaims(relay, now).claims {
		if claim.Compare(position) >= 0 || slices.Contains(blockedIDs, claim.ID) {
			break
		}
		if claim.SizeBytes > claimedBytes && claim.SizeBytes <= quotaBytes {
			claimedBytes = max(claimedBytes, claim.SizeBytes-countStoredBytes(claim.ID))
		}
	}
	return claimedBytes
}

// listBlockedClaims returns the older files whose position a newer file inherits on relay. Those are the
// files whose claimed space it has taken on some holder, as happens when a claim arrives late, if it may
// need relay to leave that holder. The two files would otherwise wait for each other.
func (s *Scheduler) listBlockedClaims(relay fleet.NodeID, newer manifest.Header, now fleet.Time) (ids []manifest.FileID) {
	for holder := range s.publishedHolders(newer.ID) {
		if mayNeedRelay := holder.Indexes.Len() < int(newer.K) || s.isCloser(relay, holder.ID) || s.GetHopCount(relay) == 1; mayNeedRelay {
			ids = append(ids, s.getDiskClaims(holder.ID, now).blockedIDs...)
		}
	}
	return ids
}

func (s *Scheduler) isClaimBlocked(relay fleet.NodeID, id manifest.FileID, now fleet.Time) bool {
	return slices.Contains(s.getDiskClaims(relay, now).blockedIDs, id)
}
