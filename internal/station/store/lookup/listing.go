package lookup

import (
	"cmp"
	"context"
	"errors"
	"path"
	"regexp"
	"slices"
	"strings"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// A Listing is the files that matched a filter and were not settled at one time. It keeps only the IDs of the members.
type Listing struct {
	finder  *Finder
	filter  history.Filter
	singles []*File // in the order of acceptance
	members custody.IDSet
	// listed is members and the IDs of singles.
	listed custody.IDSet
}

// StartListing reads no row.
func (f *Finder) StartListing(filter history.Filter) *Listing {
	l := &Listing{finder: f, filter: filter, members: f.options.Backlog.GetPendingIDs(), singles: f.options.Singles.ListFiles(filter)}
	ids := make([]manifest.FileID, len(l.singles))
	for index, file := range l.singles {
		ids[index] = file.ID
	}
	singles := custody.NewIDSet(ids...)
	l.members, l.listed = l.members.Subtract(singles), l.members.Union(singles)
	return l
}

// VisitPending visits the files of l in the order of the filter. It holds no lock during visit, and stops at visit's first error.
func (l *Listing) VisitPending(ctx context.Context, visit func(*File) error) error {
	singles, sign := slices.Clone(l.singles), 1
	if l.filter.IsNewestFirst {
		slices.Reverse(singles)
		sign = -1
	}
	visitSingles := func(until *File) (err error) {
		for ; err == nil && len(singles) > 0 && (until == nil || sign*CompareAcceptance(singles[0], until) < 0); singles = singles[1:] {
			err = visit(singles[0])
		}
		return err
	}
	gone, err := l.finder.options.Backlog.Scan(ctx, l.members, l.filter, func(member *directory.Entry) error {
		file := DescribeMember(member)
		if err := visitSingles(file); err != nil {
			return err
		}
		return visit(file)
	})
	if err != nil {
		return err
	}
	for id := range gone.All() {
		file, err := l.finder.GetFile(id)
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
	l.members, err = l.finder.options.Backlog.Summarize(ctx, l.members, needsModTime, func(member *directory.Entry, fileCount int, sizeBytes int64) error {
		return visit(DescribeMember(member), fileCount, sizeBytes)
	})
	return err
}

// VisitSettled is [Listing.VisitPending] for the other files that match the filter.
func (l *Listing) VisitSettled(ctx context.Context, visit func(*File) error) error {
	return l.finder.options.History.Scan(ctx, l.filter, func(entry *history.Entry) error {
		if l.listed.Contains(entry.ID) {
			return nil
		}
		return visit(l.finder.DescribeSettled(entry))
	})
}

// ListFiles visits each file that matches filter once: the settled files, then the others. It holds
// no lock during visit, and stops at visit's first error.
func (f *Finder) ListFiles(ctx context.Context, filter history.Filter, visit func(*File) error) error {
	listing := f.StartListing(filter)
	if err := listing.VisitSettled(ctx, visit); err != nil {
		return err
	}
	return listing.VisitPending(ctx, visit)
}

// VisitFiles visits the files among ids. It looks up a few, and otherwise reads the whole store.
func (f *Finder) VisitFiles(ctx context.Context, ids custody.IDSet, visit func(*File) error) error {
	const maxLookupCount = 4096
	if ids.Len() <= maxLookupCount {
		var files []*File
		for id := range ids.All() {
			if file, err := f.GetFile(id); file != nil {
				files = append(files, file)
			} else if err != nil && !errors.Is(err, recordlog.ErrDamaged) {
				return err
			}
		}
		slices.SortStableFunc(files, CompareAcceptance)
		for _, file := range files {
			if err := visit(file); err != nil {
				return err
			}
		}
		return nil
	}
	visitSelected := func(file *File) error {
		if !ids.Contains(file.ID) {
			return nil
		}
		return visit(file)
	}
	listing := f.StartListing(history.Filter{SkipsVersionLookup: true})
	listing.members = listing.members.Intersect(ids)
	if err := listing.VisitSettled(ctx, visitSelected); err != nil {
		return err
	}
	return listing.VisitPending(ctx, visitSelected)
}

var globCharacterPattern = regexp.MustCompile(`[*?\[\]{}\\]`)

// ListUnannounced returns the newest version of each other path in the directory of markerPath, at any depth, if that
// is pending or was accepted since the previous marker.
func (f *Finder) ListUnannounced(ctx context.Context, markerPath string) (map[string]manifest.FileID, error) {
	previous, err := f.GetLatest(markerPath)
	if err != nil {
		return nil, err
	}
	filter, prefix := history.Filter{SkipsVersionLookup: true}, ""
	if directory := path.Dir(markerPath); directory != "." {
		prefix = directory + "/"
		filter.Pattern, _ = history.ParsePattern("/" + globCharacterPattern.ReplaceAllString(directory, `\$0`)) // After an error it matches all.
	}
	idsByPath, versionsByPath := map[string]manifest.FileID{}, map[string]uint64{}
	err = f.ListFiles(ctx, filter, func(file *File) error {
		isAnnounced := previous != nil && file.IsSettled() && file.AcceptedAt < previous.AcceptedAt
		if strings.HasPrefix(file.Path, prefix) && file.Path != markerPath && !isAnnounced && file.Version >= versionsByPath[file.Path] {
			idsByPath[file.Path], versionsByPath[file.Path] = file.ID, file.Version
		}
		return nil
	})
	return idsByPath, err
}
