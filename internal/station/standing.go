package station

import (
	"bytes"
	"context"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// matchPauseFactor keeps the matching of a large backlog to 2% of one core.
const matchPauseFactor = 50

// matchStandingPatterns publishes the pending files that match the base's standing patterns, whenever
// the files or the patterns have changed, until ctx ends.
func (s *Service) matchStandingPatterns(ctx context.Context) {
	var matchedDigest []byte
	var matchedFileCount int
	var nextMatchAt time.Time
	repeatEverySecond(ctx, func() {
		var standing custody.StandingPatterns
		s.Node.WithState(func(state *node.State) { standing = state.Ledger.GetStandingPatterns(s.Identity.ID) })
		statistics, start := s.store.GetStatistics(), time.Now()
		fileCount := statistics.Pending.FileCount + statistics.Delivered.FileCount + statistics.Expired.FileCount
		if fileCount == matchedFileCount && bytes.Equal(standing.SourceDigest, matchedDigest) || start.Before(nextMatchAt) {
			return
		}
		s.publishMatches(standing.Patterns)
		matchedDigest, matchedFileCount = standing.SourceDigest, fileCount
		nextMatchAt = start.Add(min(matchPauseFactor*time.Since(start), time.Minute))
	})
}

func (s *Service) publishMatches(patterns []custody.StandingPattern) {
	var ids []manifest.FileID
	for _, pattern := range patterns {
		filter, err := s.openFilter(pattern.Sealed)
		if err != nil { // The base seals it again when it learns of this station's new key.
			s.Logger.Debug("cannot open a standing pattern", "error", err)
			continue
		}
		for _, file := range s.store.ListPending(filter) {
			ids = append(ids, file.ID)
		}
	}
	matches := custody.NewIDSet(ids...)
	s.Node.WithState(func(state *node.State) {
		published := state.Ledger.GetPatternMatches(s.Identity.ID)
		if !matches.Equal(published) {
			state.Ledger.Publish(&custody.PatternMatches{Station: s.Identity.ID, Files: matches})
		}
	})
}

// openFilter returns the filter of a selector that the base has sealed to this station.
func (s *Service) openFilter(sealed []byte) (history.Filter, error) {
	key, err := s.Identity.GetOpeningKey()
	if err != nil {
		return history.Filter{}, err
	}
	selector, err := catalogue.OpenSelector(sealed, key)
	if err != nil {
		return history.Filter{}, err
	}
	return selector.ParseFilter()
}
