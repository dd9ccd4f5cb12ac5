package base

import (
	"context"
	"fmt"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/node"
)

// exportShortAck implements [api.ExportAckEndpoint].
func (s *Service) exportShortAck(_ context.Context, request api.ExportAckRequest) (message []byte, err error) {
	station, isKnown := s.Node.Keyring.GetCertificate(fleet.ComputeNodeID(request.Station))
	if !isKnown || station.Role != fleet.RoleStation {
		return nil, fmt.Errorf("%s knows no station named %q", s.Identity.Name, request.Station)
	}
	usage := s.store.GetUsage()
	s.Node.WithState(func(state *node.State) {
		state.Scheduler.SetUsage(usage)
		state.Scheduler.Publish(state.Now())
		message, err = state.Ledger.ExportShortAck(station.ID, state.Now(), request.MaxBytes)
	})
	return message, err
}
