package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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
		d.superseded, d.obstacles = nil, obstacles{}
		d.entry, d.err = s.describeFile(d.file)
		if newest := p.newestVersions[d.entry.PathKey()]; newest == nil || s.isNewer(&d.entry, newest) {
			p.newestVersions[d.entry.PathKey()] = &d.entry
		}
	}
	for i, d := range queue {
		if d.err == nil {
			d.err = p.planDelivery(d)
		}
		switch {
		case d.err == nil && !d.obstacles.isEmpty(): // changes the tree that the other plans rely on
			return []*delivery{d}, slices.Concat(queue[:i], queue[i+1:])
		case d.err != nil || p.claimDestination(&d.entry):
			batch = append(batch, d)
		default:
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
	if entry.Outcome == history.Duplicate {
		return true
	}
	if p.hasContent[entry.ContentKey()] || entry.Outcome == history.Delivered && entry != p.newestVersions[entry.PathKey()] {
		return false
	}
	p.hasContent[entry.ContentKey()] = true
	return true
}

// planDelivery sets d.entry.Outcome, d.superseded and d.obstacles. Content that was delivered before is
// written again only if that changes what its path holds, or on request.
func (p *planner) planDelivery(d *delivery) error {
	s, entry := p.store, &d.entry
	latest, err := s.history.GetLatest(entry.PathKey())
	if err != nil {
		return err
	}
	isRepeat := latest != nil && latest.ContentKey() == entry.ContentKey() && (entry.IsUnfinished || !latest.IsUnfinished)
	if d.file.isDuplicate && latest != nil && latest.SHA256 == entry.SHA256 {
		entry.ModTime = latest.ModTime // so that isNewerThanCopies finds it
	}
	if d.file.isDuplicate || isRepeat && !d.file.secret.Again && !s.displaced.Load().Contains(latest.ID) {
		entry.Outcome = history.Duplicate
		return nil
	}
	if isRepeat, err := s.isRepeatedResend(entry); isRepeat || err != nil {
		entry.Outcome = history.Duplicate
		return err
	}
	if entry.Outcome, err = p.chooseOutcome(d, latest); err != nil {
		return err
	}
	if entry.Outcome == history.Delivered {
		if latest != nil {
			entry.Version = max(entry.Version, latest.Version+1) // the history orders by number alone
		}
		return nil
	}
	d.obstacles = obstacles{}
	copies, err := s.history.ListCopies(entry.ContentKey())
	if len(copies) > 0 && !d.file.secret.Again {
		entry.Outcome = history.Duplicate
	}
	return err
}

// chooseOutcome returns Delivered, Late or Conflict. latest is nil if the path has no version yet.
func (p *planner) chooseOutcome(d *delivery, latest *history.Entry) (history.Outcome, error) {
	if latest != nil {
		if isNewest, err := p.store.isNewerThanCopies(&d.entry, latest); !isNewest {
			return history.Late, err
		}
	}
	if manifest.ValidatePath(d.entry.Path) != nil || d.conflictCount >= maxNameConflicts {
		return history.Conflict, nil
	}
	switch err := p.inspectDestination(d, latest); {
	case err == nil || errors.Is(err, fs.ErrNotExist):
		return history.Delivered, nil
	case errors.Is(err, errNewerOccupant):
		return history.Late, nil
	case errors.Is(err, errAlreadyDelivered):
		return history.Duplicate, nil
	case isNameConflict(err):
		return history.Conflict, nil
	default:
		return 0, err
	}
}

// inspectDestination finds what occupies the path of d or one of its ancestors.
func (p *planner) inspectDestination(d *delivery, latest *history.Entry) error {
	s := p.store
	stationDirectory := filepath.Join(s.layout.OutputDirectory, d.entry.StationName)
	occupiedPath := d.entry.Path
	err := walkDirectories(s.layout.outputPath(&d.entry).parent(), p.directories, func(path string) error {
		err := s.checkDirectory(path)
		if relative, isInside := strings.CutPrefix(path, stationDirectory+"/"); isInside && errors.Is(err, syscall.ENOTDIR) {
			occupiedPath = relative
		}
		return err
	})
	if err != nil && occupiedPath == d.entry.Path {
		return err
	}
	if err := s.findObstacles(d, occupiedPath); errors.Is(err, fs.ErrExist) && occupiedPath == d.entry.Path {
		return s.adoptOccupant(d, latest)
	} else if err != nil {
		return err
	}
	if files := d.obstacles.files; latest != nil && len(files) == 1 && files[0].ID == latest.ID {
		d.superseded, d.obstacles = latest, obstacles{} // replaced atomically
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
