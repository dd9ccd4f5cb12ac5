package station

import "context"

func (s *Service) ReviewDeltas(ctx context.Context) { s.reviewDeltas(ctx) }

func (s *Service) FlushIncrements(ctx context.Context) { s.watchers[0].FlushIncrements(ctx) }
