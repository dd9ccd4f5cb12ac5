package station

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/station/store"
	"courier/internal/station/watch"
)

const (
	// exceptionPauseFactor keeps the search for exceptions to 0.5% of the time.
	exceptionPauseFactor = 200
	// catalogueTimeout limits how long a contact waits for the catalogue. The rest follows during it.
	catalogueTimeout = 100 * time.Millisecond
)

// cataloguePublisher is the store's observer. It notes the files that the catalogue may lack.
type cataloguePublisher struct {
	piece.Observer
	publishMutex sync.Mutex // keeps an older record of a range from replacing a newer one
	matchMutex   sync.Mutex // does the same for publishMatches
	mutex        sync.Mutex
	addedIDs     []manifest.FileID
	// members has the pending members that have entered addedIDs.
	members       custody.IDSet
	memberMatches memberMatches
	exceptions    exceptionReport
	watches       watchReport
	pieceQuery    pieceQueryState
	days          dayTracker
}

func (p *cataloguePublisher) AddSource(header manifest.Header) {
	p.Observer.AddSource(header)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addedIDs = append(p.addedIDs, header.ID)
}

// addMembers notes as many of the pending members as the catalogue has room for.
func (p *cataloguePublisher) addMembers(pending custody.IDSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.members = p.members.Intersect(pending)
	var added []manifest.FileID
	roomCount := catalogue.MaxNamedMembers - int(p.members.Len())
	for id := range pending.Subtract(p.members).All() {
		if len(added) >= roomCount {
			break
		}
		added = append(added, id)
	}
	p.addedIDs, p.members = append(p.addedIDs, added...), p.members.Union(custody.NewIDSet(added...))
}

func (p *cataloguePublisher) countAddedIDs() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.addedIDs)
}

func (p *cataloguePublisher) takeAddedID() (id manifest.FileID, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.addedIDs) == 0 {
		p.addedIDs = nil // frees the array
		return id, false
	}
	id, p.addedIDs = p.addedIDs[0], p.addedIDs[1:]
	return id, true
}

// PrepareContact implements [role.Service].
func (s *Service) PrepareContact(ctx context.Context) {
	s.prepareBundles(ctx)
	s.prepareIncrements(ctx)
	s.advancePieceQuery()
	s.awaitClosingScans(ctx)
	ctx, cancel := context.WithTimeout(ctx, catalogueTimeout)
	defer cancel()
	s.publishCatalogue(ctx)
	if s.publisher.exceptions.coveredUntil.Load() != int64(getLastClosingTime(s.Clock.Now())) {
		s.publishExceptions(ctx)
	}
}

// publishCatalogue adds the files accepted so far to the catalogue, until ctx ends.
func (s *Service) publishCatalogue(ctx context.Context) {
	s.publisher.addMembers(s.store.Members().GetPendingIDs())
	// Files that arrive meanwhile wait for the next call, so that a range is not sealed for each.
	for range s.publisher.countAddedIDs() + 1 { // One more awaits a range that another call is sealing.
		if ctx.Err() != nil || !s.publishNextRange() {
			return
		}
	}
}

// publishNextRange makes the catalogue cover the next added file. It returns false if there is none.
func (s *Service) publishNextRange() bool {
	s.publisher.publishMutex.Lock()
	defer s.publisher.publishMutex.Unlock()
	id, isFound := s.publisher.takeAddedID()
	if !isFound {
		return false
	}
	var isPublished bool
	s.Node.WithState(func(state *node.State) { isPublished = catalogue.IsPublished(state.Ledger, id) })
	if isPublished {
		return true
	}
	listEntries := s.listFileEntries
	if id.IsBundle() {
		listEntries = s.listBundleEntries
	}
	if entries := listEntries(catalogue.LocateRange(id)); len(entries) > 0 {
		s.publishSealed(catalogue.SealRange(entries, s.Identity.BasePublicKey))
	}
	return true
}

func (s *Service) listFileEntries(first manifest.FileID) (entries []catalogue.Entry) {
	files, err := s.store.ListRange(first, catalogue.RangeSize)
	if err != nil {
		s.Logger.Warn("the base may not learn the name of every pending file", "error", err)
	}
	for _, file := range files {
		entry := newCatalogueEntry(file, fleet.FileAccepted, "")
		if file.IsInquiry {
			entry.Reason = catalogue.ReasonInquiry
		}
		if file.PayloadID != file.ID {
			entry.ID, entry.Replaces = file.PayloadID, file.ID
		}
		entries = append(entries, entry)
	}
	return entries
}

// listBundleEntries returns entries with the members in place of a path. They tell the base who holds a member, and a
// station that loses its store that relays may still deliver its members.
func (s *Service) listBundleEntries(first manifest.FileID) (entries []catalogue.Entry) {
	for _, bundle := range s.store.Members().ListBundles() {
		if catalogue.LocateRange(bundle.ID) == first {
			entries = append(entries, catalogue.Entry{
				ID: bundle.ID, Path: catalogue.EncodeMembers(bundle.Members), SizeBytes: bundle.SizeBytes, ModTime: bundle.AcceptedAt, AcceptedAt: bundle.AcceptedAt,
				K: bundle.K, LossTolerance: bundle.LossTolerance, Priority: bundle.Priority, State: fleet.FileAccepted,
			})
		}
	}
	return entries
}

func (s *Service) publishSealed(hint custody.Hint, sealErr error) {
	if sealErr != nil {
		s.Logger.Error("cannot seal a catalogue record", "error", sealErr)
		return
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.Publish(hint) })
}

func newCatalogueEntry(file *store.File, state fleet.FileState, reason string) catalogue.Entry {
	return catalogue.Entry{
		ID: file.ID, Path: file.Path, SizeBytes: file.SizeBytes, ModTime: fleet.ConvertTime(file.ModTime),
		AcceptedAt: file.AcceptedAt, K: file.K, LossTolerance: file.LossTolerance, Priority: file.Priority, State: state, Reason: reason,
		HasReference: file.HasReference,
	}
}

// exceptionReport is the state of publishExceptions between its calls.
type exceptionReport struct {
	mutex        sync.Mutex
	nextSearchAt time.Time
	published    []catalogue.Entry
	// expired is the newest part of the history's expiredCount expired files.
	expired      []catalogue.Entry
	expiredCount int
	// expiredByDate has all of them.
	expiredByDate map[string]custody.IDSet
	// resendsOfExpired has the delivered resend of each expired file that has one.
	resendsOfExpired map[manifest.FileID]manifest.FileID
	// coverage is the encoding of the published coverage, and coveredUntil its Until.
	coverage     []byte
	coveredUntil atomic.Int64
	// closedAt is the result of getScannedClosingTime at the last search.
	closedAt fleet.Time
}

// publishExceptions tells the base about the files that are not on their way, if they have changed.
func (s *Service) publishExceptions(ctx context.Context) {
	report := &s.publisher.exceptions
	report.mutex.Lock()
	defer report.mutex.Unlock()
	start, closedAt := time.Now(), s.getScannedClosingTime(getLastClosingTime(s.Clock.Now()))
	if count := s.store.GetStatistics().Expired.FileCount; count != report.expiredCount {
		expired, expiredByDate := s.listExpiredEntries(ctx)
		if ctx.Err() != nil { // The list is incomplete, so the next call scans again.
			return
		}
		report.expired, report.expiredByDate, report.expiredCount = expired, expiredByDate, count
	} else if start.Before(report.nextSearchAt) && closedAt == report.closedAt {
		return
	}
	hasScanned := s.HasScannedWatches()
	detailed, abridged := abridgeReasons(s.listUnavailableEntries())
	// A full record omits the last entries.
	entries := slices.Concat(s.listUnacknowledgedEntries(), s.listResentEntries(), catalogue.SummarizeUnavailable(abridged),
		detailed, s.listWatchEntries(), s.listRefusedEntries(), report.expired, s.listLostEntries(), abridged)
	coverage, err := s.computeCoverage(ctx, entries[:catalogue.CountFittingEntries(entries)], report.expiredByDate)
	if err != nil { // The earlier report stays, which covers fewer days.
		return
	}
	if s.store.GetStatistics().Expired.FileCount != report.expiredCount { // A file may be neither pending nor in expiredByDate.
		return
	}
	if encoded := catalogue.AppendCoverage(nil, coverage); !slices.Equal(entries, report.published) || !slices.Equal(encoded, report.coverage) {
		report.published, report.coverage = entries, encoded
		s.publishSealed(catalogue.SealReport(s.Identity.ID, entries, coverage, s.Identity.BasePublicKey))
	}
	report.coveredUntil.Store(int64(coverage.Until))
	if report.closedAt = closedAt; !hasScanned {
		return
	}
	report.nextSearchAt = start.Add(min(exceptionPauseFactor*time.Since(start), time.Minute))
}

// HasScannedWatches reports whether every watcher has ended a scan since the start.
func (s *Service) HasScannedWatches() bool {
	return !slices.ContainsFunc(s.watchers, func(watcher *watch.Watcher) bool { return !watcher.HasScanned() })
}

func (s *Service) listExpiredEntries(ctx context.Context) (entries []catalogue.Entry, _ map[string]custody.IDSet) {
	expired := idsByDate{}
	resendIDs := map[manifest.FileID]manifest.FileID{}
	s.publisher.exceptions.resendsOfExpired = resendIDs
	err := s.store.ListExpired(ctx, func(file *store.File) error {
		if file.State == fleet.FileExpired {
			if resendID, isResent := s.store.FindResend(file.ID); isResent {
				resendIDs[file.ID] = resendID
			}
			entries = append(entries[len(entries)/catalogue.MaxExceptionsPerList:], newCatalogueEntry(file, fleet.FileExpired, ""))
			expired.addRange(file.ID, 1, listDates(file.AcceptedAt, fleet.ConvertTime(file.ModTime), 0))
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("the base may not learn the name of every expired file", "error", err)
	}
	return entries, expired.build()
}

func (s *Service) listUnavailableEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	var answeredIDs, originalsOfFailed []manifest.FileID
	addEntry := func(id manifest.FileID, reason string) {
		entries = append(entries, catalogue.Entry{ID: id, State: catalogue.StateUnavailable, Reason: reason})
	}
	archival := s.Node.GetArchival()
	for key, result := range s.resendResults.Range {
		id := key.(manifest.FileID)
		switch err, hasFailed := result.(error); {
		case archival.IsAwaited(id) && s.store.HasResendIn(id, archival.Archived):
			addEntry(id, catalogue.ReasonResendArchived)
		case hasFailed:
			addEntry(id, err.Error())
			originalsOfFailed = append(originalsOfFailed, s.store.ListOriginals(id)...)
		default:
			answeredIDs = append(answeredIDs, id)
		}
	}
	failed := custody.NewIDSet(originalsOfFailed...)
	for _, id := range answeredIDs {
		if failed.Contains(id) {
			addEntry(id, "the station cannot repeat its resend")
		}
	}
	slices.SortFunc(entries, func(a, b catalogue.Entry) int { return a.ID.Compare(b.ID) })
	return entries
}

// abridgeReasons splits unavailable entries into the first of each kind and the rest, whose reasons name no file and
// so compress well. Those with [catalogue.ReasonResendArchived] count separately, so that failures cannot displace them.
func abridgeReasons(entries []catalogue.Entry) (detailed, abridged []catalogue.Entry) {
	countsByIsArchived := map[bool]int{}
	for _, entry := range entries {
		isArchived := entry.Reason == catalogue.ReasonResendArchived
		countsByIsArchived[isArchived]++
		switch {
		case countsByIsArchived[isArchived] <= catalogue.MaxExceptionsPerList:
			detailed = append(detailed, entry)
			continue
		case strings.HasPrefix(entry.Reason, catalogue.ReasonUnknownFile):
			entry.Reason = catalogue.ReasonUnknownFile
		case !isArchived:
			entry.Reason = "see the station's log"
		}
		abridged = append(abridged, entry)
	}
	return detailed, abridged
}

// listLostEntries returns only IDs, because the catalogue already has the names of pending files.
func (s *Service) listLostEntries() []catalogue.Entry {
	ids := s.listUnknownFiles()
	for _, file := range s.store.ListLost() {
		ids = append(ids, file.ID)
	}
	entries := make([]catalogue.Entry, len(ids))
	for i, id := range ids {
		entries[i] = catalogue.Entry{ID: id, State: fleet.FileSourceLost}
	}
	return entries
}
