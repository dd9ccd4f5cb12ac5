package station

import (
	"bytes"
	"context"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/station/store"
	"courier/internal/storage/history"
)

// matchPauseFactor keeps the matching of a large backlog to 2% of one core.
const matchPauseFactor = 50

// publishExpeditedFiles publishes the payloads that relays cannot know to be expedited, whenever the files
// or the base's requests have changed, until ctx ends.
func (s *Service) publishExpeditedFiles(ctx context.Context) {
	var matchedDigest []byte
	var matchedRequest custody.IDSet
	var matchedRevision uint64
	var nextMatchAt time.Time
	repeatEverySecond(ctx, func() {
		var standing custody.StandingPatterns
		var requested custody.IDSet
		s.Node.WithState(func(state *node.State) {
			standing, requested = state.Ledger.GetStandingPatterns(s.Identity.ID), state.Ledger.GetRequest(s.Identity.ID).Expedite
		})
		revision, start := s.store.GetRevision(), time.Now()
		isUnchanged := revision == matchedRevision && bytes.Equal(standing.SourceDigest, matchedDigest) && requested.Equal(matchedRequest)
		if isUnchanged || start.Before(nextMatchAt) {
			return
		}
		s.publishMatches(ctx)
		matchedDigest, matchedRequest, matchedRevision = standing.SourceDigest, requested, revision
		nextMatchAt = start.Add(min(matchPauseFactor*time.Since(start), time.Minute))
	})
}

// publishMatches lists every payload that a requested file or a match of patterns needs.
func (s *Service) publishMatches(ctx context.Context) {
	s.publisher.matchMutex.Lock()
	defer s.publisher.matchMutex.Unlock()
	var standing custody.StandingPatterns
	var requested custody.IDSet
	s.Node.WithState(func(state *node.State) {
		standing, requested = state.Ledger.GetStandingPatterns(s.Identity.ID), state.Ledger.GetRequest(s.Identity.ID).Expedite
	})
	var ids []manifest.FileID
	var filters []history.Filter
	for _, pattern := range standing.Patterns {
		filter, err := s.openFilter(pattern.Sealed)
		if err != nil { // The base seals it again when it learns of this station's new key.
			s.Logger.Debug("cannot open a standing pattern", "error", err)
			continue
		}
		filters = append(filters, filter)
	}
	bundleIDs, err := s.store.ExpediteMembers(s.matchMembers(ctx, standing.SourceDigest, filters).Union(requested))
	if err != nil {
		s.Logger.Warn("expedited files stay in their bundles", "error", err)
	}
	for _, filter := range filters {
		for _, file := range slices.Concat(s.store.ListSingles(filter), s.store.ListParts(filter)) {
			ids = append(ids, file.ID)
		}
	}
	if selected := custody.NewIDSet(ids...).Union(requested); !selected.IsEmpty() {
		isListed := map[*store.Payload]bool{}
		for id, payload := range s.store.ListDeltaPayloads() {
			for p := payload; p != nil && !isListed[p] && selected.Contains(id); p = p.Previous {
				ids, isListed[p] = append(ids, p.ID), true
			}
		}
	}
	matches := custody.NewIDSet(append(ids, bundleIDs...)...)
	s.Node.WithState(func(state *node.State) {
		published := state.Ledger.GetPatternMatches(s.Identity.ID)
		if !matches.Equal(published) {
			state.Ledger.Publish(&custody.PatternMatches{Station: s.Identity.ID, Files: matches})
		}
	})
}

// memberMatches has the members that match the patterns of digest, so that each member is read once.
type memberMatches struct {
	digest           []byte
	filterCount      int
	scanned, matched custody.IDSet
}

// matchMembers returns the pending members that match any of filters. It requires matchMutex.
func (s *Service) matchMembers(ctx context.Context, digest []byte, filters []history.Filter) custody.IDSet {
	cache, pending := &s.publisher.memberMatches, s.store.Members().GetPendingIDs()
	if !bytes.Equal(digest, cache.digest) || len(filters) != cache.filterCount {
		*cache = memberMatches{digest: digest, filterCount: len(filters)}
	}
	cache.matched = cache.matched.Intersect(pending)
	for _, filter := range filters {
		matched, err := s.store.Members().MatchMembers(ctx, pending.Subtract(cache.scanned), filter)
		if cache.matched = cache.matched.Union(matched); err != nil { // The next call scans them again.
			return cache.matched
		}
	}
	cache.scanned = pending
	return cache.matched
}

// openFilter returns the filter of a selector that the base has sealed to this station.
func (s *Service) openSelector(sealed []byte) (catalogue.Selector, error) {
	key, err := s.Identity.GetOpeningKey()
	if err != nil {
		return catalogue.Selector{}, err
	}
	return catalogue.OpenSelector(sealed, key)
}

func (s *Service) openFilter(sealed []byte) (history.Filter, error) {
	selector, err := s.openSelector(sealed)
	if err != nil {
		return history.Filter{}, err
	}
	return selector.ParseFilter()
}
