package station

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/scheduler"
	"courier/internal/station/store"
)

const (
	// incrementTimeout limits how long a contact waits for the first increments. The rest follow during it.
	incrementTimeout = 500 * time.Millisecond
	// reviewPauseFactor keeps the reviews of many deltas to 2% of one core.
	reviewPauseFactor = 50
	maxReviewInterval = 10 * time.Second
)

func (s *Service) isConnected() (isConnected bool) {
	s.Node.WithState(func(state *node.State) {
		isConnected = slices.ContainsFunc(state.Scheduler.Visits(), func(visit custody.Visit) bool { return state.Scheduler.IsConnected(visit.Peer) })
	})
	return isConnected
}

// prepareIncrements lets a contact start with what the growing files have gained.
func (s *Service) prepareIncrements(ctx context.Context) {
	s.store.NoteContactStart()
	s.sends.renewWait()
	s.review.needsPartQuery.Store(true)
	s.noteRefusingWatchers()
	for _, watcher := range s.watchers {
		watcher.NoteContactStart()
	}
	s.preparation.flushCount.Add(1)
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		s.flushIncrements(ctx)
	}()
	select {
	case <-flushed:
	case <-time.After(incrementTimeout):
	}
}

// deltaReview is the state of reviewDeltas between its calls.
type deltaReview struct {
	mutex       sync.Mutex
	revisions   revisions
	hasWorkLeft bool
	// needsPartQuery limits listIncompleteParts, which writes a file, to one run per contact.
	needsPartQuery atomic.Bool
	// givenUp belongs to giveUpUnknownFiles.
	givenUp      custody.IDSet
	givenUpMutex sync.Mutex
}

// revisions changes whenever the store or the ledger does.
type revisions struct{ store, ledger uint64 }

func (s *Service) getRevisions() (current revisions) {
	s.Node.WithState(func(state *node.State) { current.ledger = state.Ledger.Revision() })
	current.store = s.store.GetRevision()
	return current
}

// runDeltaReviews calls reviewDeltas until ctx ends.
func (s *Service) runDeltaReviews(ctx context.Context) {
	var nextReviewAt time.Time
	repeatEverySecond(ctx, func() {
		if start := time.Now(); !start.Before(nextReviewAt) {
			s.reviewDeltas(ctx)
			nextReviewAt = start.Add(min(reviewPauseFactor*time.Since(start), maxReviewInterval))
		}
	})
}

// reviewDeltas has the store replace the unusable deltas, and then expires them, which frees them on relays.
func (s *Service) reviewDeltas(ctx context.Context) {
	s.review.mutex.Lock()
	defer s.review.mutex.Unlock()
	var expired []manifest.FileID
	if current := s.getRevisions(); current != s.review.revisions || s.review.hasWorkLeft {
		news, reported := s.collectNews()
		var needsReissue bool
		s.Node.WithState(func(state *node.State) { needsReissue = isBaseWithoutBundles(state) })
		review := s.store.ReviewDeltas(ctx, news)
		if needsReissue {
			reissue := s.store.ReissueLight(ctx, news)
			review.Expired, review.HasWorkLeft = append(review.Expired, reissue.Expired...), review.HasWorkLeft || reissue.HasWorkLeft
		}
		expired = slices.Concat(review.Expired, s.store.ListExpirableBundles(news), s.selectOrphanedParts(reported), s.listIncompleteParts())
		s.review.revisions, s.review.hasWorkLeft = current, review.HasWorkLeft
	}
	if len(expired) == 0 {
		return
	}
	s.publishCatalogue(ctx) // so that the base learns of a replacement no later than of the expiry
	if err := s.publishExpiry(expired, nil); err != nil {
		s.Logger.Warn("cannot save the expiry of unusable deltas", "error", err)
	}
}

// collectNews also returns the result of listReportedDeltas.
func (s *Service) collectNews() (news store.News, reported []manifest.FileID) {
	payloads := s.store.ListDeltaPayloads()
	s.Node.WithState(func(state *node.State) {
		state.Scheduler.SetTime(state.Now())
		reported = listReportedDeltas(state.Ledger, s.Identity.ID)
		unusable := custody.NewIDSet(slices.Concat(reported, listBlockingDeltas(state.Scheduler, payloads))...)
		news = store.News{IsDelivered: state.Ledger.Delivered().Contains, IsUnusable: unusable.Contains, IsGivenUp: listFleetExpiries(state.Ledger).Contains}
		news.LacksBasis = state.Ledger.GetRequest(s.Identity.ID).Resend.Contains
	})
	news.IsSpreading = s.bindScheduler(isSpreading)
	news.IsProtected = s.bindScheduler((*scheduler.Scheduler).IsProtected)
	news.CanArrive = s.bindScheduler(canArrive)
	news.MayArrive = s.bindScheduler(mayArrive)
	news.ExceedsRelays = s.bindScheduler(exceedsRelays)
	news.HasFullHolder = func(payload manifest.Header, freedBytes int64) (isFull bool) {
		s.Node.WithState(func(state *node.State) { isFull = hasFullHolder(state.Scheduler, payload, freedBytes) })
		return isFull
	}
	news.IsCatchingUp = s.Node.IsCatchingUp()
	news.HasUnheardRelays = len(s.listUnheardRelays()) > 0
	hasLostVersions := sync.OnceValue(func() bool { return news.HasUnheardRelays || len(s.listCompleteUnknownVersions()) > 0 })
	news.MayHaveLostSuccessor = func(id manifest.FileID) bool { return id.Epoch != s.Node.Epoch && hasLostVersions() }
	return news, reported
}

// bindScheduler returns a function that calls predicate with the node's scheduler locked.
func (s *Service) bindScheduler(predicate func(*scheduler.Scheduler, manifest.Header) bool) func(manifest.Header) bool {
	return func(header manifest.Header) (result bool) {
		s.Node.WithState(func(state *node.State) { result = predicate(state.Scheduler, header) })
		return result
	}
}

// listReportedDeltas returns the unsettled deltas that the base has reported as unusable.
func listReportedDeltas(ledger *custody.Ledger, station fleet.NodeID) (ids []manifest.FileID) {
	for mark := range ledger.GetRequest(station).Resend.All() {
		if id, isMark := manifest.ParseUnusable(mark); isMark && !ledger.Settled().Contains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func listFleetExpiries(ledger *custody.Ledger) (files custody.IDSet) {
	for _, record := range ledger.Facts() {
		if expiry, isExpiry := record.Body.(*custody.Expiry); isExpiry && record.Author == fleet.Authority {
			files = files.Union(expiry.Files)
		}
	}
	return files
}

// selectOrphanedParts returns the reported parts of an earlier store, unless one of its versions may need them.
func (s *Service) selectOrphanedParts(reported []manifest.FileID) []manifest.FileID {
	parts := s.store.SelectUnknown(slices.Values(slices.DeleteFunc(reported, manifest.FileID.IsFile)))
	if len(parts) == 0 {
		return nil
	}
	if versions, _ := s.listUnknownIDs(); len(versions) > 0 {
		return nil
	}
	return parts
}

// listIncompleteParts returns the parts of an earlier store of which the whole fleet is known to have too few pieces.
// While a file is lost, only [Service.ListRecoverability] starts a query.
func (s *Service) listIncompleteParts() []manifest.FileID {
	if !s.review.needsPartQuery.Swap(false) || len(s.store.GetStatistics().UnreadableSpools) > 0 {
		return nil
	}
	versions, parts := s.listUnknownIDs()
	if len(parts) > 0 && len(s.listUnknownFiles()) > len(versions) { // Only its replacement keeps such a version listed.
		return nil
	}
	if len(versions)+len(s.store.ListLost()) == 0 {
		s.queryPieces(custody.NewIDSet(parts...))
	}
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	parts = slices.DeleteFunc(parts, func(id manifest.FileID) bool { return !q.incomplete.Contains(id) })
	s.Node.WithState(func(state *node.State) {
		for _, member := range s.listQueriedNodes(state) {
			if !slices.Contains(q.counted, member.ID) { // It has entered service since the query.
				parts = nil
			}
		}
	})
	return parts
}
