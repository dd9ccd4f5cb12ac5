package base

import (
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// addInstruments adds the watched directories of all stations, as they last reported them.
func (s *Service) addInstruments(status *api.Status) {
	for _, entry := range s.listExceptions() {
		if entry.State == catalogue.StateDirectory {
			status.Instruments = append(status.Instruments,
				api.Instrument{Station: s.GetNodeName(entry.ID.Station), Prefix: entry.Path, NewestFileAt: entry.ModTime.UTC()})
		}
	}
}

func (s *Service) listExceptions() []catalogue.Entry {
	var records []*custody.Record
	s.Node.WithState(func(state *node.State) { records = state.Ledger.ListCatalogueRecords() })
	records = slices.DeleteFunc(records, func(record *custody.Record) bool { return record.Body.Kind() != custody.KindExceptions })
	return s.exceptions.ListEntries(records, history.Filter{})
}
