package base

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/role"
)

// ListUnfinished implements [role.Service].
func (s *Service) ListUnfinished(query api.FileQuery) (files []api.File, err error) {
	filter, err := role.ParseFileQuery(s.resolveDestination(query))
	if err != nil {
		return nil, err
	}
	entries, err := s.store.History().ListUnfinished()
	renamed := s.listRenamedVersions()
	for _, entry := range entries {
		if !renamed.Contains(entry.ID) && filter.Matches(entry.ID, entry.AcceptedAt, entry.Path) {
			files = append(files, s.describeDelivery(entry))
		}
	}
	return files, err
}

// listRenamedVersions returns the unfinished versions that a delivered file of another path continues.
func (s *Service) listRenamedVersions() (renamed custody.IDSet) {
	delivered := s.Node.ListDelivered()
	for _, entry := range s.listExceptions() {
		if unfinished, successors := entry.DecodeRenames(); !successors.IsEmpty() && successors.Subtract(delivered).IsEmpty() {
			renamed = renamed.Union(unfinished)
		}
	}
	return renamed
}
