package base

import (
	"fmt"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// parseArchiveQuery rejects an unknown query.Station, because a check of no file would look like a successful one.
func (s *Service) parseArchiveQuery(query api.FileQuery) (history.Filter, error) {
	if query.Station != "" {
		id := fleet.ComputeNodeID(query.Station)
		certificate, isKnown := s.Node.Keyring.GetCertificate(id)
		if (!isKnown || certificate.Role != fleet.RoleStation) && s.Node.ListSettled().SelectStation(id).IsEmpty() {
			return history.Filter{}, api.MarkError(fmt.Errorf("the base knows no station %q", query.Station), api.ErrInvalidRequest)
		}
	}
	return role.ParseFileQuery(s.resolveDestination(query))
}
