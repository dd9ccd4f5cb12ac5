package base

import (
	"iter"
	"slices"

	"courier/internal/api"
	"courier/internal/base/store"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// growth joins what the catalogue and the store know about one growing path. Either can be the newer.
type growth struct {
	// since is the earliest time at which the path is known to have had undelivered data.
	since    fleet.Time
	readable *store.GrowingFile
	// changing is the station's report of unaccepted data, and version is the newest pending version.
	changing, version *catalogue.Entry
}

type growthTable map[history.PathKey]*growth

func (t growthTable) addPath(key history.PathKey, since fleet.Time) *growth {
	if t[key] == nil {
		t[key] = &growth{since: since}
	}
	t[key].since = min(t[key].since, since)
	return t[key]
}

// mergeGrowingFiles edits l so that the bytes of a path that are in no version
// have exactly one row, in [fleet.FileChanging].
func (s *Service) mergeGrowingFiles(l *undeliveredList) growthTable {
	files, filter := l.special, l.filter
	table, readableFiles := growthTable{}, s.store.ListGrowing(history.Filter{Station: filter.Station})
	for _, readable := range readableFiles {
		table.addPath(readable.PathKey(), readable.AcceptedAt).readable = &readable
	}
	for _, file := range files {
		if file.state == fleet.FileChanging {
			table.addPath(getPathKey(file.Entry), file.AcceptedAt).changing = file.Entry
		} else if file.isPending() && !file.isVersion() {
			table.addPath(getPathKey(file.Entry), file.AcceptedAt)
		}
	}
	table.findVersions(slices.Values(files))
	pathsByStation := map[fleet.NodeID][]string{}
	for key := range table {
		pathsByStation[key.Station] = append(pathsByStation[key.Station], key.Path)
	}
	for station, paths := range pathsByStation {
		table.findVersions(l.describeEntries(l.view.IteratePaths(station, paths, filter, l.omitted)))
	}
	files = slices.DeleteFunc(files, func(file undeliveredFile) bool {
		return file.state == fleet.FileChanging && s.dropOutdatedReport(table[getPathKey(file.Entry)])
	})
	for _, readable := range readableFiles {
		path, station := table[readable.PathKey()], manifest.FileID{Station: readable.ID.Station}
		isListed := path.changing != nil || path.version != nil || s.history.Contains(readable.ID)
		if !isListed && filter.Matches(station, readable.AcceptedAt, readable.Path) {
			path.changing = &catalogue.Entry{ID: station, Path: readable.Path, State: fleet.FileChanging}
			files = append(files, undeliveredFile{Entry: path.changing, state: fleet.FileChanging})
		}
		if modTime := fleet.ConvertTime(readable.ModTime); path.changing != nil && modTime >= path.changing.ModTime {
			path.changing.ModTime, path.changing.SizeBytes = modTime, readable.SizeBytes
		}
	}
	l.special = sortByAcceptance(files)
	return table
}

// findVersions sets the version of each path to the newest pending one, among itself and files.
func (t growthTable) findVersions(files iter.Seq[undeliveredFile]) {
	for file := range files {
		path := t[getPathKey(file.Entry)]
		if path != nil && file.isPending() && file.isVersion() && (path.version == nil || compareAcceptance(undeliveredFile{Entry: path.version}, file) < 0) {
			path.version = file.Entry
		}
	}
}

// dropOutdatedReport clears path.changing and returns true if a version has all the data that it describes.
func (s *Service) dropOutdatedReport(path *growth) bool {
	isCoveredBy := func(modTime fleet.Time, sizeBytes int64) bool {
		return modTime > path.changing.ModTime || modTime == path.changing.ModTime && sizeBytes >= path.changing.SizeBytes
	}
	// After a read error the report stays, and the scan of the history returns the error.
	latest, _ := s.history.GetLatest(getPathKey(path.changing))
	isPending := path.version != nil && isCoveredBy(path.version.ModTime, path.version.SizeBytes)
	if isPending || latest != nil && !latest.IsUnfinished && isCoveredBy(fleet.ConvertTime(latest.ModTime), latest.SizeBytes) {
		path.changing = nil
	}
	return path.changing == nil
}

// addGrowth sets the fields of file, which describes entry, that concern a growing file.
func (t growthTable) addGrowth(file *api.File, entry *catalogue.Entry) {
	path := t[getPathKey(entry)]
	if path == nil || entry != path.changing && (path.changing != nil || path.version == nil || entry.ID != path.version.ID) {
		return
	}
	file.GrowingSince = path.since.UTC()
	if readable := path.readable; readable != nil {
		file.Readable = &api.Readable{SizeBytes: readable.SizeBytes, Location: api.Path(readable.Location), AsOf: readable.AcceptedAt.UTC()}
	}
}
