package base

import (
	"crypto/hpke"
	"fmt"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// selectorRequest asks a station to select files whose IDs the base does not know. It is a standing pattern if its
// action is to expedite. Otherwise it is a query for deliveries that the history lacks.
type selectorRequest struct {
	catalogue.Selector
	action  api.RequestAction
	station fleet.NodeID // 0 for every station
	// sealed is its stored form. A standing pattern has only SealedToBase.
	sealed custody.ResendQuery
}

func (r selectorRequest) isStanding() bool { return r.action == api.RequestExpedite }

// isSelectedBy reports whether each field that query sets equals that of r. The pattern "*" selects all,
// and times distinguish only standing patterns.
func (r selectorRequest) isSelectedBy(query api.FileQuery) bool {
	hasEqualTimes := (query.Since.IsZero() || query.Since.Equal(r.Since)) && (query.Until.IsZero() || query.Until.Equal(r.Until))
	return (query.Pattern == "" || query.Pattern == "*" || string(query.Pattern) == r.Pattern) &&
		(query.Station == "" || fleet.ComputeNodeID(query.Station) == r.station) && (hasEqualTimes || !r.isStanding())
}

func (r selectorRequest) isEqualTo(other selectorRequest) bool {
	return r.action == other.action && r.station == other.station &&
		r.Pattern == other.Pattern && r.Since.Equal(other.Since) && r.Until.Equal(other.Until)
}

// sharesRecordWith reports whether r and other are stored in the same record.
func (r selectorRequest) sharesRecordWith(other selectorRequest) bool {
	return r.action == other.action && (r.isStanding() || r.station == other.station)
}

// listSelectors opens the standing patterns and the queries to every station.
func (s *Service) listSelectors() (selectors []selectorRequest, err error) {
	s.Node.WithState(func(state *node.State) {
		for _, pattern := range state.Ledger.GetStandingPatterns(0).Patterns {
			sealed := custody.ResendQuery{SealedToBase: pattern.Sealed}
			selectors = append(selectors, selectorRequest{action: api.RequestExpedite, station: pattern.Station, sealed: sealed})
		}
		for _, station := range state.Ledger.Settled().ListStations() {
			for _, query := range state.Ledger.ListResendQueries(station) {
				selectors = append(selectors, selectorRequest{action: api.RequestResend, station: station, sealed: query})
			}
		}
	})
	for index, selector := range selectors {
		if selectors[index].Selector, err = catalogue.OpenSelector(selector.sealed.SealedToBase, s.Identity.BasePrivateKey); err != nil {
			return nil, fmt.Errorf("open the pattern of a request to %s: %w", selector.action, err)
		}
	}
	return selectors, nil
}

// changeSelectors applies request to the selectors, and returns one row for each that it concerns.
// The caller holds requestMutex.
func (s *Service) changeSelectors(request api.FileRequest) (rows []api.RequestedFile, err error) {
	open, err := s.listSelectors()
	if err != nil {
		return nil, err
	}
	concerned, err := s.createSelectors(request)
	if err != nil {
		return nil, err
	}
	for _, added := range concerned {
		open = append(slices.DeleteFunc(open, added.isEqualTo), added)
	}
	var kept []selectorRequest
	for _, selector := range open {
		if (request.Action == api.RequestList || request.Action == api.RequestCancel) && !selector.isConfirmation() && selector.isSelectedBy(request.FileQuery) {
			concerned = append(concerned, selector)
		} else {
			kept = append(kept, selector)
		}
	}
	var queried custody.IDSet
	for _, selector := range concerned {
		row := s.describeSelector(selector)
		if request.Action == api.RequestCancel {
			row.Request = api.RequestCancel
		}
		rows = append(rows, row)
		queried = queried.Union(selector.sealed.Files)
	}
	if request.Action == api.RequestList {
		return append(rows, s.listUnavailableMatches(queried)...), nil
	}
	return rows, s.publishSelectors(kept, concerned)
}

// createSelectors returns the sealed selectors that request adds.
func (s *Service) createSelectors(request api.FileRequest) (selectors []selectorRequest, err error) {
	_, parseErr := manifest.ParseFileID(string(request.Pattern))
	isQuery := request.Action == api.RequestResend && parseErr != nil
	if !isQuery && (request.Action != api.RequestExpedite || !request.IsStanding) {
		return nil, nil
	}
	added := selectorRequest{action: request.Action}
	added.Selector = catalogue.Selector{Pattern: string(request.Pattern), Since: request.Since, Until: request.Until}
	if request.Station != "" {
		added.station = fleet.ComputeNodeID(request.Station)
	}
	if added.sealed.SealedToBase, err = added.Seal(s.Identity.BasePublicKey); err != nil {
		return nil, err
	}
	if isQuery {
		return s.createQueries(added)
	}
	return []selectorRequest{added}, nil
}

// createQueries returns a copy of query for each of its stations of which the base cannot name every settled file.
func (s *Service) createQueries(query selectorRequest) (queries []selectorRequest, err error) {
	unrecorded := s.deliveries.ListUnrecorded().Union(s.listUnnamedExpiries())
	if query.station != 0 {
		unrecorded = unrecorded.SelectStation(query.station)
	}
	for _, station := range unrecorded.ListStations() {
		query.station, query.sealed.Files = station, unrecorded.SelectStation(station)
		key, err := s.getSealingKey(station)
		if err != nil {
			return nil, err
		}
		if query.sealed.SealedToStation, err = query.Seal(key); err != nil {
			return nil, err
		}
		queries = append(queries, query)
	}
	return queries, nil
}

// listUnnamedExpiries returns the expired files that no catalogue names. A station reports only its latest expiries.
func (s *Service) listUnnamedExpiries() custody.IDSet {
	var expired custody.IDSet
	s.Node.WithState(func(state *node.State) { expired = state.Ledger.Settled().Subtract(state.Ledger.Delivered()) })
	var omittedIDs []manifest.FileID
	for _, file := range s.readUndelivered(history.Filter{}).listWithExpired() {
		omittedIDs = append(omittedIDs, file.ID, file.Replaces)
	}
	for id := range expired.SelectFiles().All() {
		if expired.Contains(manifest.MarkUnusable(id)) { // Only its payload was replaced.
			omittedIDs = append(omittedIDs, id)
		}
	}
	return expired.SelectFiles().Subtract(custody.NewIDSet(omittedIDs...))
}

func (s *Service) getSealingKey(station fleet.NodeID) (hpke.PublicKey, error) {
	certificate, isKnown := s.Node.Keyring.GetCertificate(station)
	if !isKnown {
		return nil, fmt.Errorf("the certificate of station %s is unknown", station)
	}
	return certificate.GetSealingKey()
}

// publishSelectors replaces each record that stores one of changed with its selectors among open.
// It publishes nothing if one of those records is full.
func (s *Service) publishSelectors(open, changed []selectorRequest) error {
	var records []custody.Hint
	for index, selector := range changed {
		if slices.ContainsFunc(changed[:index], selector.sharesRecordWith) {
			continue
		}
		stored := slices.DeleteFunc(slices.Clone(open), func(other selectorRequest) bool { return !selector.sharesRecordWith(other) })
		if len(stored) > custody.MaxSelectorCount {
			return fmt.Errorf("%d patterns to %s are open, which is the limit: cancel one", custody.MaxSelectorCount, selector.action)
		}
		records = append(records, selector.buildRecord(stored))
	}
	s.Node.WithState(func(state *node.State) {
		for _, record := range records {
			state.Ledger.Publish(record)
		}
	})
	return nil
}

// buildRecord returns the record to which r belongs, with stored as its content.
func (r selectorRequest) buildRecord(stored []selectorRequest) custody.Hint {
	if r.isStanding() {
		record := &custody.StandingPatterns{}
		for _, selector := range stored {
			record.Patterns = append(record.Patterns, custody.StandingPattern{Station: selector.station, Sealed: selector.sealed.SealedToBase})
		}
		return record
	}
	record := &custody.ResendQueries{Station: r.station}
	for _, selector := range stored {
		record.Queries = append(record.Queries, selector.sealed)
	}
	return record
}

func (s *Service) describeSelector(selector selectorRequest) api.RequestedFile {
	file := api.File{Path: api.Path(selector.Pattern), Station: "*", Reason: "standing pattern"}
	if selector.station != 0 {
		file.Station = s.GetNodeName(selector.station)
	}
	if !selector.isStanding() {
		file.State = fleet.FileDelivered
		file.Reason = fmt.Sprintf("the station selects among %s that the history lacks", display.FormatCount(int(selector.sealed.Files.Len()), "file"))
	}
	if !selector.Since.IsZero() {
		file.Reason += ", since " + selector.Since.UTC().Format(time.RFC3339)
	}
	if !selector.Until.IsZero() {
		file.Reason += ", until " + selector.Until.UTC().Format(time.RFC3339)
	}
	return api.RequestedFile{Request: selector.action, IsStanding: selector.isStanding(), File: file}
}

// listUnavailableMatches returns a row for each of the queried files that its station cannot send again.
// It omits those that are also requested by ID, which have their own rows.
func (s *Service) listUnavailableMatches(queried custody.IDSet) (rows []api.RequestedFile) {
	s.Node.WithState(func(state *node.State) { queried = queried.Subtract(state.Ledger.ResendRequested()) })
	for _, entry := range s.listExceptions() {
		if entry.State == catalogue.StateUnavailable && queried.Contains(entry.ID) {
			rows = append(rows, api.RequestedFile{Request: api.RequestResend, File: api.File{
				ID: entry.ID.String(), Path: api.Path(entry.Path), State: fleet.FileDelivered, Station: s.GetNodeName(entry.ID.Station),
				Reason: "unavailable: " + entry.Reason,
			}})
		}
	}
	return rows
}
