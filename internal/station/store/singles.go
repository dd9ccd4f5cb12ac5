package store

import (
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/station/store/lookup"
	"courier/internal/storage/history"
)

// singleView implements [lookup.Singles].
type singleView struct{ *Station }

func (s singleView) GetFile(id manifest.FileID) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findSource(id).describeState()
}

func (s singleView) GetNewest(path string) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newestSources[path].describeState()
}

func (s singleView) Contains(id manifest.FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findSource(id) != nil
}

func (s singleView) SelectAbsentPaths(paths []string) []bool {
	isAbsent := make([]bool, len(paths))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, path := range paths {
		isAbsent[index] = s.newestSources[path] == nil
	}
	return isAbsent
}

func (s singleView) ListFiles(filter history.Filter) []*File { return s.ListSingles(filter) }

func (s singleView) ListRange(first manifest.FileID, count int) (files []*File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := first; int(id.Sequence-first.Sequence) < count; id.Sequence++ {
		if src := s.sources.Get(id); src.isUnsettled() {
			files = append(files, src.describeState())
		}
	}
	return files
}

func (s singleView) ListVersions(path string) (files []*File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sourcesByPath == nil {
		s.sourcesByPath = map[string][]*source{}
		for _, src := range s.sources.All {
			s.sourcesByPath[src.secret.Path] = append(s.sourcesByPath[src.secret.Path], src)
		}
	}
	for _, src := range s.sourcesByPath[path] {
		if src.isListed() && s.sources.Get(src.ID) == src {
			files = append(files, src.describeState())
		}
	}
	return files
}

func (s singleView) ListRivals(path string) (rivals []*File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ancestor := range history.IterateAncestors(path) {
		if rival := s.newestSources[ancestor].describeState(); rival != nil {
			rivals = append(rivals, rival)
		}
	}
	if s.directoryCounts[path] == 0 {
		return rivals
	}
	prefix := path + "/"
	for otherPath, src := range s.newestSources {
		if strings.HasPrefix(otherPath, prefix) && src.isUnsettled() {
			rivals = append(rivals, src.describeState())
		}
	}
	return rivals
}

// ListSingles returns the files that are not settled, are no members and match filter, in the order of acceptance.
func (s *Station) ListSingles(filter history.Filter) []*File {
	return s.listSources(filter, (*source).isListed)
}

// ListParts is [Station.ListSingles] for the increments and replacements.
func (s *Station) ListParts(filter history.Filter) []*File {
	return s.listSources(filter, func(src *source) bool { return src.isUnsettled() && !src.ID.IsFile() })
}

func (s *Station) listSources(filter history.Filter, isSelected func(*source) bool) []*File {
	var files []*File
	s.mutex.Lock()
	for _, src := range s.sources.All {
		if isSelected(src) && filter.Matches(src.getFileID(), src.AcceptedAt, src.secret.Path) {
			files = append(files, src.describeState())
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(files, lookup.CompareAcceptance)
	return files
}

// ListLost returns the files in fleet.FileSourceLost, in the order of their IDs.
func (s *Station) ListLost() []*File {
	var files []*File
	s.mutex.Lock()
	for _, src := range s.lostSources {
		if src.isListed() {
			files = append(files, src.describeState())
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(files, func(a, b *File) int { return a.ID.Compare(b.ID) })
	return files
}

// directoryCounts has, for each directory with a source below it, the number of its sources and of such subdirectories.
type directoryCounts map[string]int

// countPath adds a source with path if sign is 1, and subtracts one if sign is -1.
func (c directoryCounts) countPath(path string, sign int) {
	for directory := range history.IterateAncestors(path) {
		previous := c[directory]
		if previous+sign == 0 {
			delete(c, directory)
			continue
		}
		c[directory] += sign
		if previous != 0 {
			return
		}
	}
}
