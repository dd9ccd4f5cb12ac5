package role

import (
	"context"
	"fmt"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

func (c *Core) publishRecord(_ context.Context, encoded []byte) (api.Empty, error) {
	record, err := custody.DecodeRecord(encoded)
	if err != nil {
		return api.Empty{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	if _, err := c.Node.MergeRecords(record); err != nil {
		return api.Empty{}, fmt.Errorf("node %q of fleet %s refused the record: %w", c.Identity.Name, c.Identity.GetFleetFingerprint(), err)
	}
	return api.Empty{}, c.Node.Flush()
}

func (c *Core) listCertificates(_ context.Context, name string) (encoded [][]byte, _ error) {
	for _, certificate := range c.Node.Keyring.ListCertificates(fleet.ComputeNodeID(name)) {
		encoded = append(encoded, certificate.DER)
	}
	return encoded, nil
}

func (c *Core) markRelays(_ context.Context, mark api.RelayMark) (api.Empty, error) {
	if c.Identity.Role == fleet.RoleRelay {
		return api.Empty{}, c.NewRoleError("relay mark", "the base or a station")
	}
	relayState, err := custody.ParseRelayState(mark.State)
	if err != nil {
		return api.Empty{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	for _, name := range mark.Relays {
		if certificate, found := c.Node.Keyring.GetCertificate(fleet.ComputeNodeID(name)); !found || certificate.Role != fleet.RoleRelay {
			return api.Empty{}, fmt.Errorf("%q has not heard of a relay named %q", c.Identity.Name, name)
		}
	}
	var until fleet.Time
	if relayState == custody.RelayAway {
		until = fleet.ConvertTime(mark.Until)
	}
	c.Node.WithState(func(state *node.State) {
		for _, name := range mark.Relays {
			state.Ledger.MarkRelay(fleet.ComputeNodeID(name), relayState, state.Now(), until)
		}
	})
	return api.Empty{}, c.Node.Flush()
}
