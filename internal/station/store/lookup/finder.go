// Package lookup finds a station's files by ID, path or filter. A file moves from the backlog to the files that travel
// alone, and from either to the history. Lookups follow that order, so they miss none.
package lookup

import (
	"errors"
	"iter"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/backlog"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// Singles are the files that travel alone. Each method returns only unsettled ones, except for Contains.
type Singles interface {
	// GetFile and GetNewest return nil if there is none.
	GetFile(id manifest.FileID) *File
	GetNewest(path string) *File
	// Contains is also true for a settled file that the spool keeps.
	Contains(id manifest.FileID) bool
	// SelectAbsentPaths reports for each of paths that it has no version.
	SelectAbsentPaths(paths []string) (isAbsent []bool)
	// ListFiles returns them in the order of [CompareAcceptance].
	ListFiles(filter history.Filter) []*File
	// ListRange includes the increments and replacements.
	ListRange(first manifest.FileID, count int) []*File
	ListVersions(path string) []*File
	// ListRivals returns the newest files at the ancestors of path and below it.
	ListRivals(path string) []*File
}

// Options configures [NewFinder]. Every field except CompareRuns is required.
type Options struct {
	Self    fleet.NodeID
	Epoch   fleet.Epoch
	Backlog *backlog.Backlog
	Singles Singles
	History *history.History
	// IsDelivered reports whether a file has an ack.
	IsDelivered func(manifest.FileID) bool
	// CompareRuns is [custody.Ledger.CompareRuns] for this station.
	CompareRuns func(a, b fleet.Epoch) int
}

// A Finder changes nothing, and is safe for concurrent use.
type Finder struct{ options Options }

// NewFinder does no I/O.
func NewFinder(options Options) *Finder { return &Finder{options} }

// GetFile returns the file of id, or nil.
func (f *Finder) GetFile(id manifest.FileID) (*File, error) {
	if members, err := f.options.Backlog.ListMembers(custody.NewIDSet(id)); err != nil {
		return nil, err
	} else if len(members) > 0 {
		return DescribeMember(&members[0]), nil
	}
	if pending := f.options.Singles.GetFile(id); pending != nil {
		return pending, nil
	}
	entry, err := f.options.History.GetEntry(id)
	return f.DescribeSettled(entry), err
}

// GetLatest returns the newest version of path, or nil.
func (f *Finder) GetLatest(path string) (*File, error) {
	member, err := f.options.Backlog.GetLatest(path)
	if err != nil {
		return nil, err
	}
	pending := f.options.Singles.GetNewest(path)
	if member != nil && (pending == nil || member.Secret.Version > pending.Version) {
		pending = DescribeMember(member)
	}
	entry, err := f.options.History.GetLatest(history.PathKey{Station: f.options.Self, Path: path})
	if errors.Is(err, recordlog.ErrDamaged) { // at worst the file is accepted again
		entry, err = nil, nil
	}
	if entry == nil || pending != nil && pending.Version > entry.Version {
		return pending, err
	}
	return f.DescribeSettled(entry), err
}

// SelectUnknown returns the distinct IDs, in ascending order, of which the store has no record.
func (f *Finder) SelectUnknown(ids iter.Seq[manifest.FileID]) []manifest.FileID {
	var unknown []manifest.FileID
	for id := range ids {
		if id.Epoch == f.options.Epoch || f.options.Backlog.Contains(id) {
			continue
		}
		if !f.options.Singles.Contains(id) && !f.options.History.Contains(id) {
			unknown = append(unknown, id)
		}
	}
	slices.SortFunc(unknown, manifest.FileID.Compare)
	return slices.Compact(unknown)
}

// SelectNewPaths reports for most of paths that [Finder.GetLatest] has no result, and for no others. It asks in the same order.
func (f *Finder) SelectNewPaths(paths []string) (isNew []bool, _ error) {
	keys := make([]history.PathKey, len(paths))
	for index, path := range paths {
		keys[index] = history.PathKey{Station: f.options.Self, Path: path}
	}
	hasRow, err := f.options.Backlog.SelectKnownPaths(paths)
	if err != nil {
		return nil, err
	}
	isNew = f.options.Singles.SelectAbsentPaths(paths)
	isUnrelated, err := f.options.History.SelectUnrelated(keys)
	for index, key := range keys {
		isNew[index] = isNew[index] && !hasRow[key.Path] && isUnrelated[key]
	}
	return isNew, err
}

// ListRange returns the files among count consecutive IDs from first that are not settled, in the order of their IDs.
func (f *Finder) ListRange(first manifest.FileID, count int) ([]*File, error) {
	members, err := f.options.Backlog.ListMembers(custody.NewIDRange(first, count))
	files := append(DescribeMembers(members), f.options.Singles.ListRange(first, count)...)
	slices.SortFunc(files, func(a, b *File) int { return a.PayloadID.Compare(b.PayloadID) })
	return slices.CompactFunc(files, func(a, b *File) bool { return a.PayloadID == b.PayloadID }), err
}

// ListPendingVersions returns the files of path that are not settled.
func (f *Finder) ListPendingVersions(path string) ([]*File, error) {
	members, err := f.options.Backlog.ListVersions(path)
	return append(DescribeMembers(members), f.options.Singles.ListVersions(path)...), err
}

// ListPendingCopies returns the unsettled files with the [history.ContentKey] of file.
func (f *Finder) ListPendingCopies(file *File) ([]*File, error) {
	versions, err := f.ListPendingVersions(file.Path)
	return slices.DeleteFunc(versions, func(other *File) bool { return other.SHA256 != file.SHA256 || !other.ModTime.Equal(file.ModTime) }), err
}

// ListQuietIDs returns the pending members, whose copies are not known to be lost, and the settled files.
func (f *Finder) ListQuietIDs() (members, settled custody.IDSet) {
	return f.options.Backlog.GetPendingIDs(), f.options.History.CollectIDs()
}

// ListHeldMembers returns the files of [backlog.Backlog.GetHeldIDs].
func (f *Finder) ListHeldMembers() (files []File, _ error) {
	members, err := f.options.Backlog.ListMembers(f.options.Backlog.GetHeldIDs())
	for _, file := range DescribeMembers(members) {
		files = append(files, *file)
	}
	return files, err
}

// ListPendingIDs returns the IDs of the versions that are not settled. It does no I/O.
func (f *Finder) ListPendingIDs() custody.IDSet { return f.StartListing(history.Filter{}).listed }

// ListKnownIDs returns the IDs of all versions in the store. It does no I/O.
func (f *Finder) ListKnownIDs() custody.IDSet {
	return f.ListPendingIDs().Union(f.options.History.CollectIDs())
}
