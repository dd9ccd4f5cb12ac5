package daemon

import (
	"context"

	"courier/internal/api"
	"courier/internal/node"
	"courier/internal/version"
)

func (d *daemon) GetStatus(context.Context) (api.Status, error) {
	usage := d.node.Store.GetUsage()
	status := api.Status{
		Name: d.identity.Name, Role: d.identity.Role.String(), Kind: d.identity.Kind, Version: version.String(),
		ListenAddress: d.transport.Address(), UsedBytes: usage.UsedBytes, QuotaBytes: usage.QuotaBytes,
	}
	status.Contacts, status.Totals = d.contacts.list()
	d.node.WithState(func(s *node.State) {
		status.Time, status.DeliveredFiles = s.Now().UTC(), int(s.Ledger.Delivered().Len())
		for file := range s.Scheduler.Files() {
			status.PendingFiles++
			status.PendingBytes += file.SizeBytes
			if d.station == nil {
				status.PieceCount += file.Indexes.Len()
			}
		}
	})
	if d.base != nil {
		d.addBaseStatus(&status)
	}
	if d.station != nil {
		status.DeliveredFiles = d.station.GetStatistics().Delivered.FileCount
	}
	return status, nil
}
