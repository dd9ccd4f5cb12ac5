package station

import "context"

func (s *Service) ServeRefills(ctx context.Context) { s.serveRefills(ctx) }

func (s *Service) FlushIncrements(ctx context.Context) { s.watchers[0].FlushIncrements(ctx) }
