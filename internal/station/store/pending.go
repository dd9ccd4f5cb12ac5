package store

import (
	"cmp"
	"context"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/storage/history"
)

// A Listing is the files that matched a filter and were not settled at one time. It keeps only the IDs of the members.
type Listing struct {
	station *Station
	filter  history.Filter
	singles []*File // in the order of acceptance
	members custody.IDSet
	// listed is members and the IDs of singles.
	listed custody.IDSet
}

// StartListing reads no row.
func (s *Station) StartListing(filter history.Filter) *Listing {
	l := &Listing{station: s, filter: filter, members: s.backlog.GetPendingIDs(), singles: s.ListSingles(filter)}
	ids := make([]manifest.FileID, len(l.singles))
	for index, file := range l.singles {
		ids[index] = file.ID
	}
	singles := custody.NewIDSet(ids...)
	l.members, l.listed = l.members.Subtract(singles), l.members.Union(singles)
	return l
}

func compareAcceptance(a, b *File) int {
	return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
}

// VisitPending visits the files of l in the order of the filter. It holds no lock during visit, and stops at visit's first error.
func (l *Listing) VisitPending(ctx context.Context, visit func(*File) error) error {
	singles, sign := slices.Clone(l.singles), 1
	if l.filter.IsNewestFirst {
		slices.Reverse(singles)
		sign = -1
	}
	visitSingles := func(until *File) (err error) {
		for ; err == nil && len(singles) > 0 && (until == nil || sign*compareAcceptance(singles[0], until) < 0); singles = singles[1:] {
			err = visit(singles[0])
		}
		return err
	}
	gone, err := l.station.backlog.Scan(ctx, l.members, l.filter, func(member *directory.Entry) error {
		file := describeMember(member)
		if err := visitSingles(file); err != nil {
			return err
		}
		return visit(file)
	})
	if err != nil {
		return err
	}
	for id := range gone.All() {
		file, err := l.station.GetFile(id)
		if err == nil && file != nil && l.filter.Matches(id, file.AcceptedAt, file.Path) {
			err = visit(file)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return visitSingles(nil)
}

// GetMembers returns the files of l that were pending members at its start, whether or not they match its filter.
func (l *Listing) GetMembers() custody.IDSet { return l.members }

// OmitMembers removes some of those from l.
func (l *Listing) OmitMembers(ids custody.IDSet) { l.members = l.members.Subtract(ids) }

// SummarizeMembers is [backlog.Backlog.Summarize] for the members of l, whose filter must select all of them.
// [Listing.VisitPending] then visits the other files.
func (l *Listing) SummarizeMembers(ctx context.Context, needsModTime bool, visit func(_ *File, fileCount int, sizeBytes int64) error) (err error) {
	l.members, err = l.station.backlog.Summarize(ctx, l.members, needsModTime, func(member *directory.Entry, fileCount int, sizeBytes int64) error {
		return visit(describeMember(member), fileCount, sizeBytes)
	})
	return err
}

// VisitSettled is [Listing.VisitPending] for the other files that match the filter.
func (l *Listing) VisitSettled(ctx context.Context, visit func(*File) error) error {
	return l.station.history.Scan(ctx, l.filter, func(entry *history.Entry) error {
		if l.listed.Contains(entry.ID) {
			return nil
		}
		return visit(l.station.describeSettled(entry))
	})
}

// ListFiles visits each file that matches filter once: the settled files, then the others. It holds
// no lock during visit, and stops at visit's first error.
func (s *Station) ListFiles(ctx context.Context, filter history.Filter, visit func(*File) error) error {
	listing := s.StartListing(filter)
	if err := listing.VisitSettled(ctx, visit); err != nil {
		return err
	}
	return listing.VisitPending(ctx, visit)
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
	slices.SortFunc(files, compareAcceptance)
	return files
}

// ListRange returns the files among count consecutive IDs from first that are not settled, in the order of their IDs.
func (s *Station) ListRange(first manifest.FileID, count int) ([]*File, error) {
	members, err := s.backlog.ListMembers(custody.NewIDRange(first, count))
	files := describeMembers(members)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := first; int(id.Sequence-first.Sequence) < count; id.Sequence++ {
		if src := s.sources.Get(id); src.isUnsettled() {
			files = append(files, src.describeState())
		}
	}
	slices.SortFunc(files, func(a, b *File) int { return a.PayloadID.Compare(b.PayloadID) })
	return slices.CompactFunc(files, func(a, b *File) bool { return a.PayloadID == b.PayloadID }), err
}

// ListPendingVersions returns the files of path that are not settled.
func (s *Station) ListPendingVersions(path string) ([]*File, error) {
	members, err := s.backlog.ListVersions(path)
	files := describeMembers(members)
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
	return files, err
}
