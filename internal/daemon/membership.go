package daemon

import (
	"context"
	"fmt"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

// serveMembership registers the operations behind revoke, expire --fleet and relay mark.
func (d *daemon) serveMembership(server *api.Server) {
	api.PublishEndpoint.Handle(server, d.publishRecord)
	api.MarkRelayEndpoint.Handle(server, d.markRelays)
}

func (d *daemon) publishRecord(_ context.Context, encoded []byte) (api.Empty, error) {
	record, err := custody.DecodeRecord(encoded)
	if err != nil {
		return api.Empty{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	if _, err := d.node.MergeRecords(record); err != nil {
		return api.Empty{}, fmt.Errorf("node %q of fleet %s refused the record: %w", d.identity.Name, d.identity.GetFleetFingerprint(), err)
	}
	return api.Empty{}, d.node.Flush()
}

func (d *daemon) markRelays(_ context.Context, mark api.RelayMark) (api.Empty, error) {
	if d.identity.Role == fleet.RoleRelay {
		return api.Empty{}, d.newRoleError("relay mark", "the base or a station")
	}
	state, err := custody.ParseRelayState(mark.State)
	if err != nil {
		return api.Empty{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	for _, name := range mark.Relays {
		if certificate, found := d.node.Keyring.GetCertificate(fleet.ComputeNodeID(name)); !found || certificate.Role != fleet.RoleRelay {
			return api.Empty{}, fmt.Errorf("%q has not heard of a relay named %q", d.identity.Name, name)
		}
	}
	var until fleet.Time
	if state == custody.RelayAway {
		until = fleet.ConvertTime(mark.Until)
	}
	d.node.WithState(func(s *node.State) {
		for _, name := range mark.Relays {
			s.Ledger.MarkRelay(fleet.ComputeNodeID(name), state, s.Now(), until)
		}
	})
	return api.Empty{}, d.node.Flush()
}
