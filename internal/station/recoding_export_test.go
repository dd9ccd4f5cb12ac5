package station

import "courier/internal/station/store"

func (s *Service) GetRecodingConditions() store.RecodingConditions { return s.getRecodingConditions() }
