package base

import (
	"context"

	"courier/internal/api"
	"courier/internal/base/store/delivery"
	"courier/internal/storage/history"
)

func (s *Service) pruneVersions(ctx context.Context, query api.PruneQuery, emit func(api.PrunedVersion) error) error {
	query.PatternMode = api.PatternPathOnly
	filter, err := s.parseArchiveQuery(query.FileQuery)
	if err != nil {
		return err
	}
	options := delivery.PruneOptions{IsDryRun: !query.Delete, IgnoresMissing: query.IgnoresMissing, Archival: s.Node.GetArchival()}
	return s.deliveries.PruneVersions(ctx, filter, options, func(entry *history.Entry) error {
		return emit(api.PrunedVersion{
			ID: entry.ID.String(), Station: entry.StationName, Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes, Deleted: query.Delete,
		})
	})
}
