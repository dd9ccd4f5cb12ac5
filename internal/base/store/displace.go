package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"courier/internal/storage/history"
)

// When a station's file becomes a directory, or the reverse, older deliveries occupy the new file's
// path under other paths. The base displaces them: it moves them to the versions directory. They stay
// the latest versions of their own paths, so the set of displaced files is stored beside the history.
const displacedFileName = "displaced"

var errNewerOccupant = errors.New("a newer delivery occupies the path")

// obstacles are what must leave the output tree before a file can take its path.
type obstacles struct {
	files       []*history.Entry
	directories []string // children before their parents
}

func (o obstacles) isEmpty() bool { return len(o.files) == 0 && len(o.directories) == 0 }

// findObstacles fills d.obstacles with the file or the tree at stationPath. It returns [errNewerOccupant]
// for a newer delivery, and [fs.ErrExist] for a file that the base did not write or that was edited.
func (s *Store) findObstacles(d *delivery, stationPath string) error {
	location := filepath.Join(s.layout.OutputDirectory, d.entry.StationName, stationPath)
	info, err := s.fs.Lstat(location)
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := s.fs.ReadDir(location)
		for i := 0; i < len(children) && err == nil; i++ {
			err = s.findObstacles(d, path.Join(stationPath, children[i].Name()))
		}
		d.obstacles.directories = append(d.obstacles.directories, location)
		return err
	}
	occupant, err := s.history.GetLatest(history.PathKey{Station: d.entry.ID.Station, Path: stationPath})
	if occupant == nil {
		return cmp.Or(err, fs.ErrExist)
	}
	if isCopy, err := s.isCopyOf(occupant, location, info); !isCopy {
		return cmp.Or(err, fs.ErrExist)
	}
	if isNewest, err := s.isNewerThanCopies(&d.entry, occupant); !isNewest {
		return cmp.Or(err, errNewerOccupant)
	}
	d.obstacles.files = append(d.obstacles.files, occupant)
	return nil
}

// removeObstacles records the displacement first. If it is interrupted, the delivery that caused it is
// planned again and completes it.
func (s *Store) removeObstacles(o obstacles) error {
	if len(o.files) > 0 {
		if err := s.displaceFiles(o.files); err != nil {
			return err
		}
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
	directories := directorySet{}
	if err := walkDirectories(s.layout.versionPath(entries[0]).parent(), directories, s.createDirectory); err != nil {
		return err
	}
	if err := s.syncDirectories(directories); err != nil {
		return err
	}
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
