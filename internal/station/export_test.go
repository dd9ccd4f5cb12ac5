package station

import (
	"context"

	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
)

func (s *Service) ReviewDeltas(ctx context.Context) { s.reviewDeltas(ctx) }

func (s *Service) FlushIncrements(ctx context.Context) { s.watchers[0].FlushIncrements(ctx) }

// ListUnavailable returns what the station reports after resends with these results.
func (s *Service) ListUnavailable(results map[manifest.FileID]error) []catalogue.Entry {
	for id, err := range results {
		s.resendResults.Store(id, err)
	}
	return s.listUnavailableEntries()
}
