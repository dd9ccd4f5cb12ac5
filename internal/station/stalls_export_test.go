package station

import "context"

func (s *Service) ReplaceStalledPayloads(ctx context.Context) { s.replaceStalledPayloads(ctx) }
