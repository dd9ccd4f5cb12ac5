package base

import (
	"context"

	"courier/internal/api"
)

func (s *Service) PruneVersions(ctx context.Context, query api.PruneQuery, emit func(api.PrunedVersion) error) error {
	return s.pruneVersions(ctx, query, emit)
}
