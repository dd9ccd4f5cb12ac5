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
		}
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
