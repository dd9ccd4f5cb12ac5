package daemon

import (
	"errors"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/daemon/version"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/transport"
)

// getStoreStatus returns the part of the status that comes from the store and the contacts. The
// monitor adds the rest, and calls this before every contact, so it must be fast.
func (d *daemon) getStoreStatus() api.Status {
	status := role.GetStoreStatus(d.Service)
	status.Version, status.ListenAddress = version.String(), d.transport.Address()
	status.Contacts, status.Totals = d.contacts.list()
	status.MissingJournal = d.missingJournal
	d.addKeyWarnings(&status)
	d.addOutdatedPeerWarning(&status)
	d.addLinkStatus(&status)
	d.addStatusPage(&status)
	d.pushes.AddStatus(&status)
	if d.member != nil {
		d.member.addGroupStatus(&status)
	}
	if d.unflushedDisk != "" {
		status.AddWarning("disk_not_flushed", "the USB disk %s reports no write cache, so Linux never flushes it, and a power cut can lose "+
			"confirmed data if it has one; see \"USB disks\" in docs/deployment.md", d.unflushedDisk)
	}
	return status
}

// addKeyWarnings reports refused and cloned keys.
func (d *daemon) addKeyWarnings(status *api.Status) {
	if err := d.transport.GetKeyRefusal(); errors.Is(err, transport.ErrUnconfirmedRefusal) {
		status.AddWarning("key_refused_by_relay", "%v: run 'courier recover'", err)
	} else if err != nil {
		status.AddFault("key_refused", "%v; enroll this machine again", err)
	}
	clones := d.transport.ListClones()
	d.node.WithState(func(s *node.State) {
		if s.Ledger.SuspectsClone() && !slices.Contains(clones, d.identity.Name) {
			clones = append(clones, d.identity.Name)
		}
	})
	if len(clones) > 0 {
		status.AddWarning("cloned_identity", "several machines seem to use the key of %s; enroll each under its own name", strings.Join(clones, ", "))
	}
}
