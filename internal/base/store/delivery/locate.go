package delivery

import (
	"errors"
	"io/fs"

	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
)

// loadLocations reads which files are no longer where their history entries put them.
func (r *Registry) loadLocations() error {
	return errors.Join(r.displaced.OpenFile(r.LocateIDFile(displacedFileName)), r.pruned.OpenFile(r.LocateIDFile(prunedFileName)),
		r.prunedAbsent.OpenFile(r.LocateIDFile(prunedAbsentFileName)), r.redundant.OpenFile(r.LocateIDFile(redundantFileName)),
		r.onEarlierDisk.OpenFile(r.LocateIDFile(earlierDiskFileName)), r.loadMovedBeforeUpgrade(), r.stubs.openReplicas(r.fs, r.layout))
}

// HasFile reports whether the base wrote a file for entry and has not pruned it.
func (r *Registry) HasFile(entry *history.Entry) bool {
	if r.prunedAbsent.Load().Contains(entry.ID) && r.tree.IsAbsent(r.layout.GetVersionPath(entry).String()) {
		return false
	}
	return entry.Outcome != history.Duplicate && !r.pruned.Load().Contains(entry.ID)
}

func (r *Registry) getCurrentPath(entry *history.Entry) tree.Path {
	if entry.IsSuperseded || r.displaced.Load().Contains(entry.ID) {
		return r.layout.GetVersionPath(entry)
	}
	return r.layout.GetDeliveryPath(entry)
}

// FindDelivered returns where entry's content is, and false if another content has taken its place.
// A file that another program has moved away counts as intact. The history of a restored base can lack
// the delivery that moved the file to the versions directory.
func (r *Registry) FindDelivered(entry *history.Entry) (location tree.Path, isIntact bool, err error) {
	expected := r.getCurrentPath(entry)
	isIntact = true
	for _, location := range []tree.Path{expected, r.layout.GetVersionPath(entry)} {
		switch hasContent, err := r.tree.HasContent(location.String(), entry, r.options.Restore.WasRestored()); {
		case errors.Is(err, fs.ErrNotExist) || tree.IsNameConflict(err):
		case err != nil || hasContent:
			return location, hasContent, err
		default:
			isIntact = false
		}
	}
	return expected, isIntact, nil
}

// LocateFile returns the path of a delivered file, unless another program has moved it.
// It is empty unless [Registry.HasFile].
func (r *Registry) LocateFile(entry *history.Entry) string {
	if !r.HasFile(entry) {
		return ""
	}
	return r.getCurrentPath(entry).String()
}

// LocateRelative is [Registry.LocateFile] relative to the output directory, or to the versions
// directory if isVersion.
func (r *Registry) LocateRelative(entry *history.Entry) (path string, isVersion bool) {
	current := r.getCurrentPath(entry)
	return current.Relative, current.Root != r.layout.OutputDirectory
}
