package base

import (
	"cmp"

	"courier/internal/api"
)

// resolveDestination replaces a pattern that is an absolute path on the base's disk by its station and
// path, so that every command accepts a destination that courier has printed.
func (s *Service) resolveDestination(query api.FileQuery) api.FileQuery {
	stationName, pattern, isDestination := s.layout.ParseDestination(string(query.Pattern))
	if isOtherStation := query.Station != "" && stationName != "" && query.Station != stationName; !isDestination || isOtherStation {
		return query
	}
	query.Station = cmp.Or(stationName, query.Station)
	query.Pattern, query.PatternMode = api.Path(pattern), api.PatternPathOnly
	return query
}
