package base

import (
	"courier/internal/api"
	"courier/internal/role"
)

// ListUnfinished implements [role.Service].
func (s *Service) ListUnfinished(query api.FileQuery) (files []api.File, err error) {
	filter, err := role.ParseFileQuery(s.resolveDestination(query))
	if err != nil {
		return nil, err
	}
	entries, err := s.history.ListUnfinished()
	archival := s.Node.GetArchival()
	for _, entry := range entries {
		if filter.Matches(entry.ID, entry.AcceptedAt, entry.Path) {
			files = append(files, s.describeDelivery(archival, entry))
		}
	}
	return files, err
}
