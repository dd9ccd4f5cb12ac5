package delivery

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// When a station's file becomes a directory, or the reverse, older deliveries occupy the new file's
// path under other paths. The base displaces them: it moves them to the versions directory. They stay
// the latest versions of their own paths, so the set of displaced files is stored beside the history.
const displacedFileName = "displaced"

// conflictingPaths are a tree that must leave the output directory before a file can take its path.
type conflictingPaths struct {
	rootPath       string // as the station names it
	files          []*history.Entry
	directories    []string // children before their parents
	hasUnknownFile bool
	unknownPaths   []string // as the station names them
}

func (o conflictingPaths) isEmpty() bool { return o.rootPath == "" }

// IsDisplaced reports whether a newer file has taken an ancestor or a descendant of the path of entry. The base has
// moved the file of entry only if no uplink took it first.
func (r *Registry) IsDisplaced(entry *history.Entry) (bool, error) {
	p := r.newPlanner()
	rivals, err := p.listRivals(entry)
	rivals = slices.DeleteFunc(rivals, func(rival *history.Entry) bool { return rival.Outcome == history.Conflict })
	if len(rivals) == 0 || err != nil {
		return false, err
	}
	copies, err := p.listCopies(entry, entry.ID)
	return r.isDisplaced(entry, copies, rivals), err
}

// describeUnknownOccupant names the occupant of stationPath in the versions directory. It has no known
// ID, so it gets that of the file that replaces it.
func describeUnknownOccupant(replacement *history.Entry, stationPath string) *history.Entry {
	return &history.Entry{ID: replacement.ID, StationName: replacement.StationName, Path: stationPath + ".replaced"}
}

// findLinkedOccupant names the unknown occupant of the path of replacement by the link that it already has in
// the versions directory, or returns nil. An interrupted delivery leaves that link, and a restore forgets its ID.
func (r *Registry) findLinkedOccupant(replacement *history.Entry) *history.Entry {
	occupant, err := r.fs.Lstat(r.layout.GetOutputPath(replacement).String())
	if err != nil || !vfs.MayHaveOtherNames(occupant) {
		return nil
	}
	directory, ownName := filepath.Split(r.layout.GetVersionPath(replacement).String())
	children, _ := r.fs.ReadDir(filepath.Clean(directory)) // After an error, the occupant gets another link.
	for _, child := range children {
		text, suffix, _ := strings.Cut(child.Name(), strings.TrimPrefix(ownName, replacement.ID.String()))
		id, err := manifest.ParseFileID(text)
		if err != nil {
			continue
		}
		linked := &history.Entry{ID: id, StationName: replacement.StationName, Path: replacement.Path + suffix}
		if link, err := r.fs.Lstat(r.layout.GetVersionPath(linked).String()); err == nil && vfs.IsSameFile(link, occupant) {
			return linked
		}
	}
	return nil
}

// removeConflictingPaths records the displacement first. If it is interrupted, the delivery that caused it is
// planned again and completes it. Unknown files move together, because only the tree has their paths.
func (r *Registry) removeConflictingPaths(d *Delivery) error {
	o, directories := d.conflictingPaths, tree.DirectorySet{}
	if o.isEmpty() {
		return nil
	}
	archive := r.layout.GetVersionPath(describeUnknownOccupant(&d.Entry, o.rootPath))
	if err := cmp.Or(tree.WalkDirectories(archive.GetParent(), directories, r.tree.CreateDirectory), r.tree.SyncDirectories(directories)); err != nil {
		return err
	}
	if len(o.files) > 0 {
		if err := r.displaceFiles(o.files); err != nil {
			return err
		}
	}
	if o.hasUnknownFile {
		root := r.layout.GetOutputPath(&history.Entry{StationName: d.Entry.StationName, Path: o.rootPath})
		return cmp.Or(r.tree.Confined.RenameNoReplace(root.String(), archive.String()), r.tree.SyncDirectories(tree.DirectorySet{root.GetParent(): true, archive.GetParent(): true}))
	}
	for _, directory := range o.directories {
		if err := r.tree.Confined.Remove(directory); err != nil {
			return err
		}
	}
	return nil
}

// displaceFiles moves files of one station to the versions directory. It requires treeMutex.
func (r *Registry) displaceFiles(entries []*history.Entry) error {
	directories := tree.DirectorySet{r.layout.GetVersionPath(entries[0]).GetParent(): true}
	if err := r.displaced.AddEntries(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		source := r.layout.GetOutputPath(entry)
		if err := r.tree.Confined.RenameNoReplace(source.String(), r.layout.GetVersionPath(entry).String()); err != nil {
			return err
		}
		directories[source.GetParent()] = true
	}
	return r.tree.SyncDirectories(directories)
}
