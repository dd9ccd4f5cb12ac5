package base

import (
	"courier/internal/api"
	"courier/internal/custody/catalogue"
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
	return s.exceptions.ListEntries(s.backlog.ListExceptionRecords(), history.Filter{})
}
