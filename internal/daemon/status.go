package daemon

import (
	"courier/internal/api"
	"courier/internal/daemon/version"
	"courier/internal/node"
)

// getStoreStatus returns the part of the status that comes from the store and the contacts. The
// monitor adds the rest, and calls this before every contact, so it must be fast.
func (d *daemon) getStoreStatus() api.Status {
	usage := d.node.Store.GetUsage()
	status := api.Status{
		Name: d.identity.Name, Role: d.identity.Role.String(), Kind: d.identity.Kind, Version: version.String(),
		ListenAddress: d.transport.Address(), UsedBytes: usage.UsedBytes, QuotaBytes: usage.QuotaBytes,
		IsLimitedByDisk: usage.QuotaBytes < int64(d.Config.Quota),
	}
	d.addMembershipWarnings(&status)
	status.Contacts, status.Totals = d.contacts.list()
	d.node.WithState(func(s *node.State) {
		status.Time, status.DeliveredFiles = s.Now().UTC(), int(s.Ledger.Delivered().Len())
	})
	if d.base != nil {
		d.addBaseStatus(&status)
	}
	if d.station != nil {
		d.addStationStatus(&status)
	}
	d.addStatusPage(&status)
	return status
}
