// Package backlog answers the base's questions about the files that the stations' catalogues announce.
//
// The paths stay sealed in the ledger's records. Memory has a summary of each record, so a report opens none, a search opens
// only those that it concerns, and a listing holds a few of them at a time.
package backlog

import (
	"cmp"
	"crypto/hpke"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Index follows the catalogue records of a ledger. It is safe for concurrent use.
type Index struct {
	baseKey hpke.PrivateKey
	logger  *slog.Logger

	mutex      sync.Mutex // guards the maps and each station's changes; taken last, also under the node's mutex
	stations   map[fleet.NodeID]*stationIndex
	exceptions map[*custody.Record]bool
	// exceptionList is nil after a change of exceptions, and immutable.
	exceptionList []*custody.Record
	recordCount   int // of the catalogues
}

type stationIndex struct {
	changes map[*custody.Record]bool // not yet applied; true if the ledger has the record

	mutex  sync.Mutex // held while the changes are applied
	ranges map[*custody.Record]*summary
	// references has the entries with a reference, by path.
	references map[string][]*catalogue.Entry
	view       *stationView // nil after a change
}

// A position orders entries by acceptance.
type position struct {
	acceptedAt fleet.Time
	id         manifest.FileID
}

func getPosition(entry *catalogue.Entry) position { return position{entry.AcceptedAt, entry.ID} }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.acceptedAt, other.acceptedAt), p.id.Compare(other.id))
}

// A summary is what memory holds of one record.
type summary struct {
	record *custody.Record
	// ids, first and last describe the ordinary entries.
	ids         custody.IDSet
	first, last position
	paths       history.PathFilter
	// briefs encodes the ordinary entries in the order of their IDs, except the unusual ones.
	briefs  []byte
	unusual custody.IDSet
	deltas  []catalogue.Entry
	bundles []*announcedBundle
}

// isOrdinary reports whether entry is a version that depends on no other, and travels under its own ID.
func isOrdinary(entry *catalogue.Entry) bool {
	return entry.ID.IsFile() && !entry.HasReference && entry.Replaces == manifest.FileID{}
}

// NewIndex returns the index of ledger, which the caller has locked.
func NewIndex(ledger *custody.Ledger, baseKey hpke.PrivateKey, logger *slog.Logger) *Index {
	x := newEmptyIndex(baseKey, logger)
	for _, record := range ledger.ListCatalogueRecords() {
		x.setRecord(record, true)
	}
	ledger.Watch(func(removed, added *custody.Record) {
		x.setRecord(removed, false)
		x.setRecord(added, true)
	})
	return x
}

func newEmptyIndex(baseKey hpke.PrivateKey, logger *slog.Logger) *Index {
	return &Index{baseKey: baseKey, logger: logger, stations: map[fleet.NodeID]*stationIndex{}, exceptions: map[*custody.Record]bool{}}
}

// setRecord opens nothing, because it runs under the node's mutex. It ignores nil, and a record about another station.
func (x *Index) setRecord(record *custody.Record, isPresent bool) {
	if record == nil {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch body := record.Body.(type) {
	case *custody.Exceptions:
		x.exceptionList = nil
		if delete(x.exceptions, record); isPresent && body.Station == record.Author {
			x.exceptions[record] = true
		}
	case *custody.Catalogue:
		if body.First.Station != record.Author {
			return
		}
		if isPresent {
			x.recordCount++
		} else {
			x.recordCount--
		}
		station := x.stations[record.Author]
		if station == nil {
			station = &stationIndex{changes: map[*custody.Record]bool{}, ranges: map[*custody.Record]*summary{}, references: map[string][]*catalogue.Entry{}}
			x.stations[record.Author] = station
		}
		if _, isUnapplied := station.changes[record]; isUnapplied {
			delete(station.changes, record) // The two changes cancel.
		} else {
			station.changes[record] = isPresent
		}
	}
}

// ListExceptionRecords returns the stations' records of [custody.KindExceptions]. It returns the same slice until they change.
func (x *Index) ListExceptionRecords() []*custody.Record {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.exceptionList == nil {
		x.exceptionList = slices.Collect(maps.Keys(x.exceptions))
	}
	return x.exceptionList
}

// CountRecords returns the number of records of [custody.KindCatalogue], each of which has an unsettled file.
func (x *Index) CountRecords() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.recordCount
}

// ListStations returns the stations that may have entries, in ascending order.
func (x *Index) ListStations() []fleet.NodeID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Sorted(maps.Keys(x.stations))
}

func (x *Index) openRecord(record *custody.Record, filter history.Filter) []catalogue.Entry {
	reader := catalogue.Reader{BaseKey: x.baseKey, Logger: x.logger}
	return reader.ListEntries([]*custody.Record{record}, filter)
}

func (x *Index) summarizeRecord(record *custody.Record) *summary {
	s := &summary{record: record}
	ordinary := x.openRecord(record, history.Filter{})
	ordinary = slices.DeleteFunc(ordinary, func(entry catalogue.Entry) bool {
		if entry.ID.IsBundle() {
			s.bundles = append(s.bundles, newAnnouncedBundle(&entry))
		} else if !isOrdinary(&entry) {
			s.deltas = append(s.deltas, entry)
		}
		return !isOrdinary(&entry)
	})
	if len(ordinary) == 0 {
		return s
	}
	s.first, s.last = getPosition(&ordinary[0]), getPosition(&ordinary[len(ordinary)-1])
	slices.SortFunc(ordinary, func(a, b catalogue.Entry) int { return a.ID.Compare(b.ID) })
	var ids, unusual custody.IDSetBuilder
	var previous brief
	probe, briefs := make(history.Probe, 0, 256), make([]byte, 0, 1024)
	for index := range ordinary {
		entry := &ordinary[index]
		ids.AddRange(entry.ID, 1)
		s.paths.Add(history.AppendPathProbe(probe, entry.Path))
		if entry.State != fleet.FileAccepted || entry.Reason != "" || catalogue.LocateRange(entry.ID) != record.Body.(*custody.Catalogue).First {
			unusual.AddRange(entry.ID, 1)
		} else {
			briefs = appendBrief(briefs, &previous, entry)
		}
	}
	s.ids, s.unusual, s.briefs = ids.Build(), unusual.Build(), slices.Clone(briefs)
	return s
}

// useStation calls use with the locked and current index of id, if it has one.
func (x *Index) useStation(id fleet.NodeID, use func(*stationIndex)) {
	x.mutex.Lock()
	station := x.stations[id]
	x.mutex.Unlock()
	if station == nil {
		return
	}
	station.mutex.Lock()
	defer station.mutex.Unlock()
	var changes map[*custody.Record]bool
	x.mutex.Lock()
	if len(station.changes) > 0 {
		changes, station.changes = station.changes, map[*custody.Record]bool{}
	}
	x.mutex.Unlock()
	for record, isPresent := range changes {
		if station.removeRecord(record); isPresent {
			station.addSummary(x.summarizeRecord(record))
		}
		station.view = nil
	}
	use(station)
}

func (s *stationIndex) addSummary(added *summary) {
	s.ranges[added.record] = added
	for index := range added.deltas {
		if entry := &added.deltas[index]; entry.HasReference {
			s.references[entry.Path] = append(s.references[entry.Path], entry)
		}
	}
}

func (s *stationIndex) removeRecord(record *custody.Record) {
	removed := s.ranges[record]
	if removed == nil {
		return
	}
	delete(s.ranges, record)
	for index := range removed.deltas {
		entry := &removed.deltas[index]
		s.references[entry.Path] = slices.DeleteFunc(s.references[entry.Path], func(other *catalogue.Entry) bool { return other == entry })
		if len(s.references[entry.Path]) == 0 {
			delete(s.references, entry.Path)
		}
	}
}

// ListReferences returns the announced deltas of a path that have a reference. Some may be settled.
func (x *Index) ListReferences(key history.PathKey) (ids []manifest.FileID) {
	x.useStation(key.Station, func(station *stationIndex) {
		for _, entry := range station.references[key.Path] {
			ids = append(ids, entry.ID)
		}
	})
	return ids
}
