package daemon

import (
	"context"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// changeRequests implements [api.RequestEndpoint].
func (d *daemon) changeRequests(ctx context.Context, request api.FileRequest) ([]api.RequestedFile, error) {
	if d.base == nil {
		return nil, d.newRoleError("request", "the base")
	}
	files, ids, err := d.selectRequestedFiles(ctx, request)
	if err != nil || request.Action == api.RequestList {
		return files, err
	}
	fulfilled, err := d.findFulfilledResends()
	if err != nil {
		return nil, err
	}
	d.node.WithState(func(s *node.State) {
		for _, station := range ids.ListStations() {
			record, selected := s.Ledger.GetRequest(station), ids.SelectStation(station)
			record.Expedite = record.Expedite.Subtract(s.Ledger.Settled()).Subtract(selected)
			record.Resend = record.Resend.Subtract(fulfilled).Subtract(selected)
			switch request.Action {
			case api.RequestExpedite:
				record.Expedite = record.Expedite.Union(selected)
			case api.RequestResend:
				record.Resend = record.Resend.Union(selected)
			}
			s.Ledger.Publish(&record)
		}
	})
	return files, d.node.Flush()
}

// selectRequestedFiles returns the files that match request and to which its action can apply.
func (d *daemon) selectRequestedFiles(ctx context.Context, request api.FileRequest) ([]api.RequestedFile, custody.IDSet, error) {
	var (
		expedited, resendRequested custody.IDSet
		records                    []*custody.Record
		files                      []api.RequestedFile
		ids                        []manifest.FileID
	)
	d.node.WithState(func(s *node.State) {
		expedited, resendRequested, records = s.Ledger.Expedited(), s.Ledger.ResendRequested(), s.Ledger.ListCatalogueRecords()
	})
	failures := map[manifest.FileID]string{}
	for _, entry := range d.catalogue.ListEntries(records, history.Filter{}) {
		if entry.State == catalogue.StateUnavailable {
			failures[entry.ID] = "unavailable: " + entry.Reason
		}
	}
	selectsOpenRequests := request.Action == api.RequestList || request.Action == api.RequestCancel
	err := d.ListFiles(ctx, request.FileQuery, func(file api.File) error {
		if file.ID == "" { // never accepted
			return nil
		}
		id, err := manifest.ParseFileID(file.ID)
		if err != nil {
			return err
		}
		action := request.Action
		if selectsOpenRequests && expedited.Contains(id) {
			action = api.RequestExpedite
		} else if selectsOpenRequests && resendRequested.Contains(id) {
			action = api.RequestResend
		}
		isSettled := file.State == api.StateDelivered || file.State == api.StateExpired
		canApply := action == api.RequestExpedite && !isSettled
		if action == api.RequestResend && isSettled {
			canApply, err = d.isNewestVersion(id)
		}
		if canApply {
			if request.Action == api.RequestCancel {
				action = api.RequestCancel
			}
			file.Reason = failures[id]
			files, ids = append(files, api.RequestedFile{File: file, Request: action}), append(ids, id)
		}
		return err
	})
	return files, custody.NewIDSet(ids...), err
}

// findFulfilledResends returns the requested files whose path has since received a newer version.
func (d *daemon) findFulfilledResends() (custody.IDSet, error) {
	var requested custody.IDSet
	d.node.WithState(func(s *node.State) { requested = s.Ledger.ResendRequested() })
	var fulfilled []manifest.FileID
	for id := range requested.All() {
		if isNewest, err := d.isNewestVersion(id); err != nil {
			return custody.IDSet{}, err
		} else if !isNewest {
			fulfilled = append(fulfilled, id)
		}
	}
	return custody.NewIDSet(fulfilled...), nil
}

// isNewestVersion reports whether the base has delivered no later version of the path of id.
func (d *daemon) isNewestVersion(id manifest.FileID) (bool, error) {
	entry, err := d.base.History().GetEntry(id)
	if err != nil || entry == nil {
		return err == nil, err
	}
	latest, err := d.base.History().GetLatest(entry.PathKey())
	return err == nil && (latest == nil || latest.Version <= entry.Version), err
}
