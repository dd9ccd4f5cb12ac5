package store

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// When a station's file becomes a directory, or the reverse, older deliveries occupy the new file's
// path under other paths. The base displaces them: it moves them to the versions directory. They stay
// the latest versions of their own paths, so the set of displaced files is stored beside the history.
const displacedFileName = "displaced"

// obstacles are a tree that must leave the output directory before a file can take its path.
type obstacles struct {
	rootPath       string // as the station names it
	files          []*history.Entry
	directories    []string // children before their parents
	hasUnknownFile bool
	unknownPaths   []string // as the station names them
}

func (o obstacles) isEmpty() bool { return o.rootPath == "" }

// IsDisplaced reports whether a newer file has taken an ancestor or a descendant of the path of entry. The base has
// moved the file of entry only if no uplink took it first.
func (s *Store) IsDisplaced(entry *history.Entry) (bool, error) {
	p := s.newPlanner()
	rivals, err := p.listRivals(entry)
	rivals = slices.DeleteFunc(rivals, func(rival *history.Entry) bool { return rival.Outcome == history.Conflict })
	if len(rivals) == 0 || err != nil {
		return false, err
	}
	copies, err := p.listCopies(entry, entry.ID)
	return s.isDisplaced(entry, copies, rivals), err
}

// describeUnknownOccupant names the occupant of stationPath in the versions directory. It has no known
// ID, so it gets that of the file that replaces it.
func describeUnknownOccupant(replacement *history.Entry, stationPath string) *history.Entry {
	return &history.Entry{ID: replacement.ID, StationName: replacement.StationName, Path: stationPath + ".replaced"}
}

// findLinkedOccupant names the unknown occupant of the path of replacement by the link that it already has in
// the versions directory, or returns nil. An interrupted delivery leaves that link, and a restore forgets its ID.
func (s *Store) findLinkedOccupant(replacement *history.Entry) *history.Entry {
	occupant, err := s.fs.Lstat(s.layout.outputPath(replacement).String())
	if err != nil || !vfs.MayHaveOtherNames(occupant) {
		return nil
	}
	directory, ownName := filepath.Split(s.layout.versionPath(replacement).String())
	children, _ := s.fs.ReadDir(filepath.Clean(directory)) // After an error, the occupant gets another link.
	for _, child := range children {
		text, suffix, _ := strings.Cut(child.Name(), strings.TrimPrefix(ownName, replacement.ID.String()))
		id, err := manifest.ParseFileID(text)
		if err != nil {
			continue
		}
		linked := &history.Entry{ID: id, StationName: replacement.StationName, Path: replacement.Path + suffix}
		if link, err := s.fs.Lstat(s.layout.versionPath(linked).String()); err == nil && vfs.IsSameFile(link, occupant) {
			return linked
		}
	}
	return nil
}

// removeObstacles records the displacement first. If it is interrupted, the delivery that caused it is
// planned again and completes it. Unknown files move together, because only the tree has their paths.
func (s *Store) removeObstacles(d *delivery) error {
	o, directories := d.obstacles, directorySet{}
	if o.isEmpty() {
		return nil
	}
	archive := s.layout.versionPath(describeUnknownOccupant(&d.entry, o.rootPath))
	if err := cmp.Or(walkDirectories(archive.parent(), directories, s.createDirectory), s.syncDirectories(directories)); err != nil {
		return err
	}
	if len(o.files) > 0 {
		if err := s.displaceFiles(o.files); err != nil {
			return err
		}
	}
	if o.hasUnknownFile {
		root := s.layout.outputPath(&history.Entry{StationName: d.entry.StationName, Path: o.rootPath})
		return cmp.Or(s.output.RenameNoReplace(root.String(), archive.String()), s.syncDirectories(directorySet{root.parent(): true, archive.parent(): true}))
	}
	for _, directory := range o.directories {
		if err := s.output.Remove(directory); err != nil {
			return err
		}
	}
	return nil
}

// displaceFiles moves files of one station to the versions directory. It requires deliveryMutex.
func (s *Store) displaceFiles(entries []*history.Entry) error {
	directories := directorySet{s.layout.versionPath(entries[0]).parent(): true}
	if err := s.displaced.addEntries(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		source := s.layout.outputPath(entry)
		if err := s.output.RenameNoReplace(source.String(), s.layout.versionPath(entry).String()); err != nil {
			return err
		}
		directories[source.parent()] = true
	}
	return s.syncDirectories(directories)
}
