package base

import (
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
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

// exceptionList is the content of the stations' exceptions at one time. It is immutable.
type exceptionList struct {
	records []*custody.Record
	entries []catalogue.Entry
	isLost  map[manifest.FileID]bool
}

// readExceptions merges the records only after a change.
func (s *Service) readExceptions() *exceptionList {
	records := s.backlog.ListExceptionRecords()
	list := s.exceptionList.Load()
	if list == nil || !slices.Equal(list.records, records) {
		list = &exceptionList{records, s.exceptions.ListEntries(records, noFilter), s.exceptions.ListLostIDs(records)}
		s.exceptionList.Store(list)
	}
	return list
}

// listExceptions returns a slice that the caller must not change.
func (s *Service) listExceptions() []catalogue.Entry { return slices.Clip(s.readExceptions().entries) }
