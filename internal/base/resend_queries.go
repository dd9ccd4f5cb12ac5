package base

import (
	"errors"
	"fmt"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// changeResendQueries applies request to the deliveries that the history lacks, whose paths and times
// only their stations know. It returns one row for each query concerned. The caller holds requestMutex.
func (s *Service) changeResendQueries(request api.FileRequest) (rows []api.RequestedFile, err error) {
	if _, err := manifest.ParseFileID(string(request.Pattern)); err == nil || request.Action == api.RequestExpedite {
		return nil, nil
	}
	unrecorded := s.store.ListUnrecorded()
	for _, station := range unrecorded.ListStations() {
		if request.Station != "" && station != fleet.ComputeNodeID(request.Station) {
			continue
		}
		stationRows, err := s.changeStationQueries(request, station, unrecorded.SelectStation(station))
		if err != nil {
			return nil, err
		}
		rows = append(rows, stationRows...)
	}
	return rows, nil
}

func (s *Service) changeStationQueries(request api.FileRequest, station fleet.NodeID, files custody.IDSet) (rows []api.RequestedFile, err error) {
	var open, kept []custody.ResendQuery
	var queried custody.IDSet
	s.Node.WithState(func(state *node.State) { open = state.Ledger.ListResendQueries(station) })
	for _, query := range open {
		selector, err := catalogue.OpenSelector(query.SealedToBase, s.Identity.BasePrivateKey)
		if err != nil {
			return nil, err
		}
		if request.Action == api.RequestResend || request.Pattern != "" && request.Pattern != "*" && string(request.Pattern) != selector.Pattern {
			kept = append(kept, query)
		} else {
			rows = append(rows, s.describeQuery(request.Action, station, selector, query.Files))
			queried = queried.Union(query.Files)
		}
	}
	if request.Action == api.RequestList {
		rows = append(rows, s.listUnavailableMatches(queried)...)
	}
	if request.Action == api.RequestResend {
		if len(kept) == custody.MaxResendQueryCount {
			return nil, fmt.Errorf("%s has %d open queries, which is the limit: cancel those that are fulfilled", s.GetNodeName(station), len(kept))
		}
		selector := catalogue.Selector{Pattern: string(request.Pattern), Since: request.Since, Until: request.Until}
		query, err := s.sealQuery(station, selector, files)
		if err != nil {
			return nil, err
		}
		kept = append(kept, query)
		rows = append(rows, s.describeQuery(request.Action, station, selector, files))
	}
	if request.Action != api.RequestList && len(rows) > 0 {
		s.Node.WithState(func(state *node.State) { state.Ledger.Publish(&custody.ResendQueries{Station: station, Queries: kept}) })
	}
	return rows, nil
}

// listUnavailableMatches returns a row for each of the queried files that its station cannot send again.
// It omits those that are also requested by ID, which have their own rows.
func (s *Service) listUnavailableMatches(queried custody.IDSet) (rows []api.RequestedFile) {
	var records []*custody.Record
	s.Node.WithState(func(state *node.State) {
		records = state.Ledger.ListCatalogueRecords()
		queried = queried.Subtract(state.Ledger.ResendRequested())
	})
	for _, entry := range s.catalogue.ListEntries(records, history.Filter{}) {
		if entry.State == catalogue.StateUnavailable && queried.Contains(entry.ID) {
			rows = append(rows, api.RequestedFile{Request: api.RequestResend, File: api.File{
				ID: entry.ID.String(), Path: api.Path(entry.Path), State: fleet.FileDelivered, Station: s.GetNodeName(entry.ID.Station),
				Reason: "unavailable: " + entry.Reason,
			}})
		}
	}
	return rows
}

func (s *Service) sealQuery(station fleet.NodeID, selector catalogue.Selector, files custody.IDSet) (custody.ResendQuery, error) {
	certificate, isKnown := s.Node.Keyring.GetCertificate(station)
	if !isKnown {
		return custody.ResendQuery{}, fmt.Errorf("the certificate of station %s is unknown", station)
	}
	key, err := certificate.GetSealingKey()
	if err != nil {
		return custody.ResendQuery{}, err
	}
	toStation, stationErr := selector.Seal(key)
	toBase, baseErr := selector.Seal(s.Identity.BasePublicKey)
	return custody.ResendQuery{Files: files, SealedToStation: toStation, SealedToBase: toBase}, errors.Join(stationErr, baseErr)
}

func (s *Service) describeQuery(action api.RequestAction, station fleet.NodeID, selector catalogue.Selector, files custody.IDSet) api.RequestedFile {
	if action == api.RequestList {
		action = api.RequestResend
	}
	return api.RequestedFile{Request: action, File: api.File{
		Path: api.Path(selector.Pattern), State: fleet.FileDelivered, Station: s.GetNodeName(station),
		Reason: fmt.Sprintf("the station selects among %s that the history lacks", display.FormatCount(int(files.Len()), "file")),
	}}
}
