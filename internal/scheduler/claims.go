package scheduler

import (
	"maps"
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	// claimsRenewalSeconds is the age at which a station publishes unchanged claims again, so that
	// relays do not take it for silent.
	claimsRenewalSeconds = 24 * 3600
	// rescanFilesPerChange amortizes the scans of a large backlog, which otherwise follow each ack.
	rescanFilesPerChange = 256
)

// scanState paces the scans of the inventory, for a station's claims or a relay's stranded pieces.
type scanState struct {
	// changeCount counts the events that may have outdated the scan at scannedAt.
	changeCount int
	scannedAt   fleet.Time
}

func (s scanState) isDue(fileCount int, now fleet.Time) bool {
	return s.changeCount > 0 && (s.changeCount*rescanFilesPerChange >= fileCount || max(now-s.scannedAt, s.scannedAt-now) >= replanSeconds)
}

// claimsWriter is the state from which a station derives its [custody.Claims].
type claimsWriter struct {
	// byClass has the oldest position and the largest size among the files of each class.
	byClass map[sizeClass]custody.Claim
	split   custody.Split

	// addedFiles are not in byClass yet.
	addedFiles []*File
	routes     *routeMap
	// hasExcludedFiles is true if byClass lacks a file that cannot travel whole.
	hasExcludedFiles bool
}

// sizeClass groups the files that fit the same relays and whose sizes are within an eighth.
type sizeClass struct {
	smallerRelayCount int
	roundedSize       uint64
}

func (r *routeMap) classifySize(sizeBytes int64) sizeClass {
	const discardedMantissaBits = 52 - 3
	smallerRelayCount, _ := slices.BinarySearch(r.relayQuotas, sizeBytes)
	return sizeClass{smallerRelayCount, math.Float64bits(float64(sizeBytes)) >> discardedMantissaBits}
}

// getClaim returns the position of f in the fleet-wide order, and the space for k pieces.
func (f *File) getClaim() custody.Claim {
	return custody.Claim{ID: f.ID, Time: f.AcceptedAt, SizeBytes: int64(f.K) * f.estimatePieceBytes()}
}

func compareClaims(a, b *File) int { return a.getClaim().Compare(b.getClaim()) }

// publishClaims brings a station's claims up to date. A claim that outlasts its file for a moment
// only delays other files, so removals are processed in batches.
func (s *Scheduler) publishClaims(now fleet.Time) {
	if s.config.Role != fleet.RoleStation {
		return
	}
	w, routes := &s.claims, s.getRoutes(now)
	if routes != w.routes && (w.hasExcludedFiles || routes.isLarge(s.inventory.maxFileBytes)) {
		s.scan.changeCount++
	}
	w.routes = routes
	published := s.ledger.GetClaims(s.config.Self)
	isRenewalDue := s.inventory.fileCount > 0 && (published == nil || max(now-published.Time, published.Time-now) >= claimsRenewalSeconds)
	switch {
	case w.byClass == nil || s.scan.isDue(s.inventory.fileCount, now):
		s.scanClaims(now)
	case len(w.addedFiles) > 0:
		if excluded := w.addFiles(w.addedFiles); len(excluded) > 0 && w.split.State == custody.SplitNone {
			w.split = s.advanceSplit(w.split, excluded, now)
		}
	case !isRenewalDue:
		return
	}
	w.addedFiles = nil

	claims := &custody.Claims{Time: now, Files: w.listClaims(), Split: w.split}
	if isRenewalDue || !areClaimsEqual(claims, published) {
		s.ledger.Publish(claims)
	}
}

// areClaimsEqual ignores the time of publication. A nil b stands for no claims.
func areClaimsEqual(a, b *custody.Claims) bool {
	if b == nil {
		b = &custody.Claims{}
	}
	return slices.Equal(a.Files, b.Files) && a.Split.State == b.Split.State && a.Split.Claim == b.Split.Claim &&
		slices.Equal(a.Split.Assignments, b.Split.Assignments)
}

// scanClaims computes the claims and the split from the whole inventory.
func (s *Scheduler) scanClaims(now fleet.Time) {
	w := &s.claims
	w.byClass, w.hasExcludedFiles = map[sizeClass]custody.Claim{}, false
	s.scan = scanState{scannedAt: now}
	files := slices.AppendSeq(make([]*File, 0, s.inventory.fileCount), s.inventory.all)
	w.split = s.advanceSplit(w.split, w.addFiles(files), now)
}

// addFiles adds the claims of files, and returns those that have none because they cannot travel whole.
func (w *claimsWriter) addFiles(files []*File) (excluded []*File) {
	for _, f := range files {
		claim := f.getClaim()
		if f.Indexes.IsEmpty() {
			continue
		}
		if !w.routes.mayTravelWhole(f.ID.Station, claim.SizeBytes) {
			excluded, w.hasExcludedFiles = append(excluded, f), true
			continue
		}
		class := w.routes.classifySize(claim.SizeBytes)
		merged, isKnown := w.byClass[class]
		if !isKnown || claim.Compare(merged) < 0 {
			merged.ID, merged.Time = claim.ID, claim.Time
		}
		merged.SizeBytes = max(merged.SizeBytes, claim.SizeBytes)
		w.byClass[class] = merged
	}
	return excluded
}

// listClaims returns the claims, oldest first, without those that an older and larger claim implies.
func (w *claimsWriter) listClaims() (claims []custody.Claim) {
	maxBytesByRelayCount := map[int]int64{}
	compareClasses := func(a, b sizeClass) int { return w.byClass[a].Compare(w.byClass[b]) }
	for _, class := range slices.SortedFunc(maps.Keys(w.byClass), compareClasses) {
		if claim := w.byClass[class]; claim.SizeBytes > maxBytesByRelayCount[class.smallerRelayCount] {
			maxBytesByRelayCount[class.smallerRelayCount] = claim.SizeBytes
			claims = append(claims, claim)
		}
	}
	return claims[:min(len(claims), custody.MaxClaimCount)]
}

// noteAddedFile is called when f enters the inventory.
func (s *Scheduler) noteAddedFile(f *File) {
	if s.config.Role == fleet.RoleStation && s.claims.byClass != nil {
		s.claims.addedFiles = append(s.claims.addedFiles, f)
	}
}

// restoreSplit continues the split of the station's previous run, whose pieces relays still hold.
func (s *Scheduler) restoreSplit() {
	if previous := s.ledger.GetClaims(s.config.Self); previous != nil {
		s.claims.split = previous.Split
	}
}
