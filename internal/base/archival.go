package base

import (
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/node"
)

// archiveResentFiles archives the files whose resends are archived. The hook does that too, but not if the base
// has lost the record of a resend, and has archived it through another.
func (s *Service) archiveResentFiles() {
	var ids []manifest.FileID
	for _, entry := range s.listExceptions() {
		if entry.State == catalogue.StateUnavailable && entry.Reason == catalogue.ReasonResendArchived {
			ids = append(ids, entry.ID)
		}
	}
	if len(ids) == 0 {
		return
	}
	statement := custody.Archival{HasHook: s.hook != nil, Time: fleet.ConvertTime(s.Clock.Now()), Archived: custody.NewIDSet(ids...)}
	s.Node.WithState(func(state *node.State) { state.Ledger.PublishArchival(statement) })
	s.Node.ChangeResendRequests(custody.IDSet{}, statement.Archived)
}

// adoptForgottenAcks acks the files that a station has as delivered by an earlier base whose acks no longer travel.
// The history may lack them, which 'courier recover' then reports.
func (s *Service) adoptForgottenAcks() {
	for _, entry := range s.listExceptions() {
		if entry.State != catalogue.StateUnavailable || entry.Reason != catalogue.ReasonUnacknowledged {
			continue
		}
		d := wire.NewDecoder([]byte(entry.Path))
		if files := custody.ReadIDSet(d).SelectStation(entry.ID.Station).SelectFiles(); d.Finish() == nil {
			s.Node.WithState(func(state *node.State) { state.Ledger.Acknowledge(files) })
		}
	}
}
