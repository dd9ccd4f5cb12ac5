package store

import (
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A planner chooses the destinations of one batch. The history does not have the batch yet, so a
// file whose plan depends on another file of the batch waits for the next.
type planner struct {
	store          *Store
	newestVersions map[history.PathKey]*history.Entry
	hasContent     map[history.ContentKey]bool
	directories    directorySet // found to be directories, not symbolic links
}

// planBatch splits queue into the deliveries that have a plan or an error, and those that must wait.
func (s *Store) planBatch(queue []*delivery) (batch, waiting []*delivery) {
	p := planner{s, map[history.PathKey]*history.Entry{}, map[history.ContentKey]bool{}, directorySet{}}
	for _, d := range queue {
		d.superseded = nil
		d.entry, d.err = s.describeFile(d.file)
		if newest := p.newestVersions[d.entry.PathKey()]; newest == nil || s.isNewer(&d.entry, newest) {
			p.newestVersions[d.entry.PathKey()] = &d.entry
		}
	}
	for _, d := range queue {
		if d.err == nil {
			d.err = p.planDelivery(d)
		}
		if d.err != nil || d.entry.Outcome == history.Duplicate || p.claimDestination(&d.entry) {
			batch = append(batch, d)
		} else {
			waiting = append(waiting, d)
		}
	}
	return batch, waiting
}

func (s *Store) describeFile(file *stagedFile) (history.Entry, error) {
	stationName, isKnown := s.options.GetStationName(file.ID.Station)
	if !isKnown {
		return history.Entry{}, fmt.Errorf("the certificate of station %s is unknown", file.ID.Station)
	}
	entry := history.NewEntry(file.Header, file.secret)
	entry.SettledAt, entry.StationName = s.options.Now(), stationName
	return entry, nil
}

// claimDestination reports whether entry is independent of the batch so far, and if so adds it.
// The newest version of a path goes first, so that all others are late and share the next batch.
func (p *planner) claimDestination(entry *history.Entry) bool {
	if p.hasContent[entry.ContentKey()] || entry.Outcome == history.Delivered && entry != p.newestVersions[entry.PathKey()] {
		return false
	}
	p.hasContent[entry.ContentKey()] = true
	return true
}

// planDelivery sets d.entry.Outcome and d.superseded.
func (p *planner) planDelivery(d *delivery) error {
	s, entry := p.store, &d.entry
	if !d.file.secret.Again {
		if copies, err := s.history.ListCopies(entry.ContentKey()); err != nil || len(copies) > 0 {
			entry.Outcome = history.Duplicate
			return err
		}
	}
	latest, err := s.history.GetLatest(entry.PathKey())
	switch {
	case err != nil:
		return err
	case latest != nil && !s.isNewer(entry, latest):
		entry.Outcome = history.Late
		return nil
	case manifest.ValidatePath(entry.Path) != nil || d.conflictCount >= maxNameConflicts:
		entry.Outcome = history.Conflict
		return nil
	case latest != nil:
		entry.Version = max(entry.Version, latest.Version+1) // the history orders by number alone
	}

	destination := s.layout.outputPath(entry)
	var occupant fs.FileInfo
	if err = walkDirectories(destination.parent(), p.directories, s.checkDirectory); err == nil {
		occupant, err = s.fs.Lstat(destination.String())
	}
	isLatest := false
	if err == nil && latest != nil {
		isLatest, err = s.isCopyOf(latest, destination.String(), occupant)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case isLatest:
		d.superseded = latest
	case err == nil || isNameConflict(err):
		entry.Outcome = history.Conflict
	default:
		return err
	}
	return nil
}

// isCopyOf reports whether the file at path is the one that entry describes. It reads the file only
// if the modification time differs, as it does on a file system with coarse timestamps.
func (s *Store) isCopyOf(entry *history.Entry, path string, info fs.FileInfo) (bool, error) {
	if !info.Mode().IsRegular() || info.Size() != entry.SizeBytes {
		return false, nil
	}
	if info.ModTime().Equal(entry.ModTime) {
		return true, nil
	}
	digest, err := hashFile(s.lifetime, s.fs, path)
	return err == nil && digest == entry.SHA256, err
}
