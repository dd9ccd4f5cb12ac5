package daemon

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/node"
)

// registerMembershipEndpoints registers the operations behind revoke, expire --fleet and relay mark.
func (d *daemon) registerMembershipEndpoints(server *api.Server) {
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

// addMembershipWarnings reports refused and cloned keys and the progress of a retirement.
func (d *daemon) addMembershipWarnings(status *api.Status) {
	if err := d.transport.GetKeyRefusal(); err != nil {
		status.AddFault("key_refused", "%v; enroll this machine again", err)
	}
	clones := d.transport.ListClones()
	var isRetired bool
	var fileCount int
	d.node.WithState(func(s *node.State) {
		isRetired, fileCount = s.Ledger.GetMark(d.identity.ID).State == custody.RelayRetired, s.Scheduler.FileCount()
		if s.Ledger.SuspectsClone() && !slices.Contains(clones, d.identity.Name) {
			clones = append(clones, d.identity.Name)
		}
	})
	if len(clones) > 0 {
		status.AddWarning("cloned_identity", "several machines seem to use the key of %s; enroll each under its own name", strings.Join(clones, ", "))
	}
	// Only acks and expiries count here. Copies on other relays are hints, which may be stale.
	if isRetired && fileCount == 0 {
		status.AddWarning("retired_empty", "this relay is retired and holds no undelivered data: it is safe to wipe")
	} else if isRetired {
		status.AddWarning("retired_not_empty", "this relay is retired; do not wipe it yet: it has no ack for %s", display.FormatCount(fileCount, "file"))
	}
}
