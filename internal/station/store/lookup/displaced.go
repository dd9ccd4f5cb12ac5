package lookup

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// A version is displaced if a later file has an ancestor or a descendant of its path. The base then moves it to the
// versions directory, so the same file is a new version when it returns.

// ListDisplacing returns files that have displaced file. An expired one counts, because it may have been delivered.
func (f *Finder) ListDisplacing(file *File) ([]*File, error) {
	rivals, err := f.ListRivals(file.Path)
	return slices.DeleteFunc(rivals, func(rival *File) bool { return !f.WasAcceptedAfter(rival, file) }), err
}

// ListRivals returns the newest files at the ancestors of path and below it.
func (f *Finder) ListRivals(path string) ([]*File, error) {
	members, err := f.options.Backlog.ListConflicting(path) // The order is that of GetFile.
	if err != nil {
		return nil, err
	}
	rivals := append(DescribeMembers(members), f.options.Singles.ListRivals(path)...)
	entries, err := f.options.History.ListRivals(history.PathKey{Station: f.options.Self, Path: path})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it.
		err = nil
	}
	for _, entry := range entries {
		rivals = append(rivals, &File{Entry: *entry})
	}
	return rivals, err
}

// resolvePosition is [history.Entry.GetPosition], but also follows a resend of a resend to their original.
func (f *Finder) resolvePosition(file *File) manifest.FileID {
	if file.IsResend() {
		if ids := f.ListOriginals(file.ResendOf); len(ids) > 0 {
			return ids[len(ids)-1]
		}
	}
	return file.GetPosition()
}

// WasAcceptedAfter compares positions, because version numbers order only the versions of one path.
func (f *Finder) WasAcceptedAfter(a, b *File) bool {
	x, y := f.resolvePosition(a), f.resolvePosition(b)
	var order int
	switch {
	case x.Epoch == y.Epoch:
		return x.Sequence > y.Sequence
	case x.Epoch == f.options.Epoch || y.Epoch == f.options.Epoch:
		return x.Epoch == f.options.Epoch
	case f.options.CompareRuns != nil:
		order = f.options.CompareRuns(x.Epoch, y.Epoch)
	}
	return cmp.Or(order, cmp.Compare(a.AcceptedAt, b.AcceptedAt)) > 0
}

// GetLatestUnlessReplaced is [Finder.GetLatest], but returns nil if the source of that version has since given way to
// a directory, or one of its directories to a file. A displacement by any other source does not count: both sources may
// still exist, and their watchers would then accept them in turn for ever.
func (f *Finder) GetLatestUnlessReplaced(path string) (*File, error) {
	latest, err := f.GetLatest(path)
	if latest == nil || latest.State == fleet.FileExpired {
		return latest, err
	}
	displacing, err := f.ListDisplacing(latest)
	if slices.ContainsFunc(displacing, func(other *File) bool {
		own, others := latest.GetSourcePath(), other.GetSourcePath()
		return strings.HasPrefix(own, others+"/") || strings.HasPrefix(others, own+"/")
	}) {
		return nil, err
	}
	return latest, err
}

// IsDisplaced reports whether a later file of any source has an ancestor or a descendant of the path of version.
func (f *Finder) IsDisplaced(version *File) (bool, error) {
	displacing, err := f.ListDisplacing(version)
	return len(displacing) > 0, err
}
