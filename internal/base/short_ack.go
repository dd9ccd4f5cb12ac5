package base

import (
	"context"
	"fmt"

	"courier/internal/fleet"
	"courier/internal/node"
)

// exportShortAck implements [api.ExportAckEndpoint].
func (s *Service) exportShortAck(_ context.Context, stationName string) (message []byte, err error) {
	station, isKnown := s.Node.Keyring.GetCertificate(fleet.ComputeNodeID(stationName))
	if !isKnown || station.Role != fleet.RoleStation {
		return nil, fmt.Errorf("%s knows no station named %q", s.Identity.Name, stationName)
	}
	usage := s.store.GetUsage()
	s.Node.WithState(func(state *node.State) {
		state.Scheduler.SetUsage(usage)
		state.Scheduler.Publish(state.Now())
		message = state.Ledger.ExportShortAck(station.ID, state.Now())
	})
	return message, nil
}
