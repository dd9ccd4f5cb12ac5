package store

import (
	"errors"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A file is archived once the hook has succeeded for it or for a file with the same content, while the
// base had that file. A hook may succeed without an upload only if [Notification.IsMissing] is set, because
// another program can take the file between the base's check and the hook's.

const (
	archivedFileName = "archived"
	exemptFileName   = "archive-exempt"
	uploadedFileName = "uploaded-unconfirmed"
)

// archivalProgress has the sets of [custody.Archival]. It belongs to the notifier.
type archivalProgress struct {
	store                      *Store
	archived, exempt           custody.IDSet
	savedArchived, savedExempt durableIDSet
	// uploadedUnconfirmed are archived only once it is known that the hook need not upload them as current.
	uploadedUnconfirmed durableIDSet
}

// openSets exempts the files for which the hook will not run again, unless the base has recorded its results.
func (a *archivalProgress) openSets(s *Store, notified custody.IDSet, hadHook bool) error {
	a.store = s
	exemptFile := s.newIDSetFile(exemptFileName)
	hasResults, err := existsAny(s.fs, exemptFile.paths...)
	err = errors.Join(err, a.uploadedUnconfirmed.openFile(s.newIDSetFile(uploadedFileName)))
	if err := errors.Join(err, a.savedArchived.openFile(s.newIDSetFile(archivedFileName)), a.savedExempt.openFile(exemptFile)); err != nil {
		return err
	}
	a.archived = *a.savedArchived.Load()
	a.exempt = *a.savedExempt.Load()
	if !hasResults {
		a.exempt = a.exempt.Union(notified.Subtract(a.archived))
		if hadHook { // first, because no start repeats it once exemptFile exists
			s.recordMovedBeforeUpgrade(a.exempt)
		}
		err = exemptFile.repairReplicas(a.exempt)
	}
	a.reportSets()
	a.shareUploaded(notified)
	return err
}

// shareUploaded updates Store.uploaded. It must be called while the file that the hook has moved is still pinned.
func (a *archivalProgress) shareUploaded(notified custody.IDSet) {
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	a.store.uploaded = a.archived.Union(a.uploadedUnconfirmed.Load().Subtract(notified))
}

func (a *archivalProgress) saveSets() (err error) {
	a.reportSets()
	if !a.archived.Equal(*a.savedArchived.Load()) {
		err = a.savedArchived.addIDs(a.archived)
	}
	if !a.exempt.Equal(*a.savedExempt.Load()) {
		err = errors.Join(err, a.savedExempt.addIDs(a.exempt))
	}
	return err
}

func (a *archivalProgress) reportSets() {
	a.store.reportArchival(custody.Archival{HasHook: true, Archived: a.archived, Exempt: a.exempt})
}

// reportHook must be repeated, because a replaced base can receive a later statement of its predecessor.
func (s *Store) reportHook() { s.reportArchival(custody.Archival{HasHook: s.options.Notify != nil}) }

// reportMissingHook also restores the record that the base has had a hook, which its store may have lost.
func (s *Store) reportMissingHook() error {
	defer s.reportHook()
	file := s.newIDSetFile(exemptFileName)
	exempt, hadHook, err := file.loadIDs()
	if !hadHook || err != nil {
		return err
	}
	if !s.options.IsArchivalRequired {
		s.options.IsArchivalRequired = true
		s.reportArchival(custody.Archival{HasHook: true, Exempt: exempt})
	}
	return file.repairReplicas(exempt)
}

func (s *Store) reportArchival(statement custody.Archival) {
	if s.options.ReportArchival != nil {
		statement.Time = s.options.Now()
		s.options.ReportArchival(statement)
	}
}

// recordResult archives entry if isUploaded, together with its duplicates, its earlier copies and the files that those repeat.
// A duplicate gets the result of the file that has its content.
func (a *archivalProgress) recordResult(entry *history.Entry, isUploaded bool) error {
	copies, err := a.store.history.ListCopies(entry.ContentKey())
	var ids, repeatedIDs []manifest.FileID
	isArchived, isExempt := isUploaded, false
	for _, other := range copies {
		isArchived = isArchived || a.archived.Contains(other.ID) && entry.Outcome == history.Duplicate
		isExempt = isExempt || a.exempt.Contains(other.ID)
		isEarlierCopy := entry.Outcome == history.Delivered && other.Version < entry.Version
		if other.ID == entry.ID || other.Outcome == history.Duplicate || isEarlierCopy {
			ids = append(ids, other.ID)
			if other.GetPosition() != other.ID {
				repeatedIDs = append(repeatedIDs, other.ResendOf)
			}
		}
	}
	if isArchived {
		a.archived = a.archived.Union(custody.NewIDSet(append(ids, repeatedIDs...)...))
		a.store.options.Restore.ChangeResendRequests(custody.IDSet{}, custody.NewIDSet(repeatedIDs...))
	} else if isExempt && entry.Outcome == history.Duplicate {
		a.exempt = a.exempt.Union(custody.NewIDSet(entry.ID))
	}
	return err
}
