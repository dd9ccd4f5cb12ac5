package store

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

var (
	errHeld             = errors.New(`another base may have delivered it; waiting for its ack or for "courier confirm"`)
	errAlreadyDelivered = errors.New("an earlier base delivered this content to the path")
)

// Guard knows what other bases have done, or may have done, that the history lacks. It never calls the store.
type Guard interface {
	// IsHeld reports whether a file must not be delivered. [Store.RemoveSettled] asks again.
	IsHeld(manifest.FileID) bool
	// ReportHistoryLoss makes IsHeld durably allow for deliveries that the history has lost.
	ReportHistoryLoss() error
	// WasRestored reports whether this base has ever taken over from another.
	WasRestored() bool
	// ListDelivered returns the files that have an ack from any base.
	ListDelivered() custody.IDSet
}

// checkHold returns why a complete file must not be delivered yet, or nil. It is called before the
// assembly and again before the rename. Whatever ends a hold calls retryFiles(stateHeld). It requires mutex.
func (s *Store) checkHold(file *stagedFile) error {
	if file.ID.IsFile() && s.options.Guard.IsHeld(file.ID) { // applying a part twice is harmless
		return errHeld
	}
	return s.checkDependency(file)
}

// ListHistoryDirectories returns the directories that each have a replica of the history.
func (l Layout) ListHistoryDirectories() []string {
	return []string{l.IndexDirectory, l.logDirectory()}
}

// migrateSuspension hands the guard a loss of the history that the first release recorded in marker files.
func (s *Store) migrateSuspension() error {
	for _, directory := range s.layout.ListHistoryDirectories() {
		marker := filepath.Join(directory, "unconfirmed")
		if exists, err := existsAny(s.fs, marker); err != nil {
			return err
		} else if !exists {
			continue
		}
		if err := s.options.Guard.ReportHistoryLoss(); err != nil {
			return err
		}
		if err := errors.Join(vfs.RemoveIfExists(s.fs, marker), s.fs.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// ListUnrecorded returns the files that have an ack and no entry in the history.
func (s *Store) ListUnrecorded() custody.IDSet {
	acked := s.options.Guard.ListDelivered().SelectFiles()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return acked.Subtract(s.delivered)
}

// adoptOccupant handles a file at the path of d that the history does not describe. After a restore it
// may be an unrecorded delivery, and if d was sent again on request, a damaged one. d supersedes
// either. Otherwise the error is [fs.ErrExist].
func (s *Store) adoptOccupant(d *delivery, latest *history.Entry) error {
	location := s.layout.outputPath(&d.entry).String()
	info, err := s.fs.Lstat(location)
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() && latest != nil && d.file.secret.Again && !s.options.Guard.WasRestored() {
		d.supersedeUnknownFile()
		return nil
	}
	if !info.Mode().IsRegular() || !s.options.Guard.WasRestored() {
		return fs.ErrExist
	}
	if info.Size() == d.entry.SizeBytes && info.ModTime().Equal(d.entry.ModTime) && !d.file.secret.Again {
		if digest, err := hashFile(s.lifetime, s.fs, location); err != nil {
			return err
		} else if digest == d.entry.SHA256 {
			return errAlreadyDelivered
		}
	}
	// The occupant's ID is unknown. If any unrecorded file is later than d, modification times decide.
	for _, last := range s.ListUnrecorded().SelectStation(d.entry.ID.Station).Ranges() {
		if info.ModTime().After(d.entry.ModTime) && !s.isNewer(&d.entry, &history.Entry{ID: last}) {
			return errNewerOccupant
		}
	}
	d.supersedeUnknownFile()
	return nil
}

// supersedeUnknownFile plans to move the occupant of d's path to the versions directory, under d's ID.
func (d *delivery) supersedeUnknownFile() {
	d.superseded = &history.Entry{ID: d.entry.ID, StationName: d.entry.StationName, Path: path.Base(d.entry.Path) + ".replaced"}
}
