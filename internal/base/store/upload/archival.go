package upload

import (
	"errors"
	"slices"

	"courier/internal/base/store/idfile"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A file is archived once the hook has succeeded for it or for a file with the same content, while the
// base had that file. A hook may succeed without an upload only if [Notification.IsMissing] is set, because
// another program can take the file between the base's check and the hook's.

const (
	ArchivedFileName = "archived"
	ExemptFileName   = "archive-exempt"
)

// archivalProgress has the sets of [custody.Archival]. It belongs to the notifier.
type archivalProgress struct {
	notifier                   *Notifier
	archived, exempt           custody.IDSet
	savedArchived, savedExempt idfile.Set
}

// openSets exempts the files for which the hook will not run again, unless the base has recorded its results.
func (a *archivalProgress) openSets(n *Notifier, notified custody.IDSet, hadHook bool) error {
	a.notifier = n
	exemptFile := n.deliveries.LocateIDFile(ExemptFileName)
	hasResults, err := tree.ExistsAny(n.fs, exemptFile.Paths...)
	if err := errors.Join(err, a.savedArchived.OpenFile(n.deliveries.LocateIDFile(ArchivedFileName)), a.savedExempt.OpenFile(exemptFile)); err != nil {
		return err
	}
	a.archived = *a.savedArchived.Load()
	a.exempt = *a.savedExempt.Load()
	if !hasResults {
		a.exempt = a.exempt.Union(notified.Subtract(a.archived))
		if hadHook { // first, because no start repeats it once exemptFile exists
			n.deliveries.RecordMovedBeforeUpgrade(a.exempt)
		}
		err = exemptFile.RepairReplicas(a.exempt)
	}
	n.reportArchival(custody.Archival{HasHook: true, Archived: a.archived, Exempt: a.exempt})
	a.shareUploaded()
	return err
}

// shareUploaded must be called while the file that the hook has moved is still pinned.
func (a *archivalProgress) shareUploaded() { a.notifier.deliveries.SetUploaded(a.archived) }

// ReportHook must be repeated, because a replaced base can receive a later statement of its predecessor.
func (n *Notifier) ReportHook() { n.reportArchival(custody.Archival{HasHook: n.options.Notify != nil}) }

// reportMissingHook also restores the record that the base has had a hook, which its store may have lost.
func (n *Notifier) reportMissingHook() error {
	defer n.ReportHook()
	if n.options.IsArchivalRequired {
		n.deliveries.RequireHook()
	}
	file := n.deliveries.LocateIDFile(ExemptFileName)
	exempt, hadHook, err := file.LoadIDs()
	if !hadHook || err != nil {
		return err
	}
	if !n.options.IsArchivalRequired {
		n.deliveries.RequireHook()
		n.reportArchival(custody.Archival{HasHook: true, Exempt: exempt})
	}
	return file.RepairReplicas(exempt)
}

func (n *Notifier) reportArchival(statement custody.Archival) {
	if n.options.ReportArchival != nil {
		statement.Time = n.options.Now()
		n.options.ReportArchival(statement)
	}
}

// adoptEarlierResult reports whether entry is imported, and the earlier base has archived or exempted it.
func (a *archivalProgress) adoptEarlierResult(entry *history.Entry) (isAdopted bool, err error) {
	if !entry.IsImported {
		return false, nil
	}
	switch earlier, ids := a.notifier.options.Restore.GetArchival(), custody.NewIDSet(entry.ID); {
	case earlier.Archived.Contains(entry.ID) && entry.IsResend():
		return true, a.recordResult(entry, true)
	case earlier.Archived.Contains(entry.ID):
		a.archived = a.archived.Union(ids)
	case earlier.Exempt.Contains(entry.ID):
		a.exempt = a.exempt.Union(ids)
	default:
		return false, nil
	}
	return true, nil
}

// containsAny reports whether this base or an earlier one has archived one of entries.
func (a *archivalProgress) containsAny(entries []*history.Entry) bool {
	earlier := a.notifier.options.Restore.GetArchival().Archived
	return slices.ContainsFunc(entries, func(entry *history.Entry) bool { return a.archived.Contains(entry.ID) || earlier.Contains(entry.ID) })
}

// awaitsCurrentUpload reports whether entry has its path, and the hook has yet to give it that path at the remote.
func (a *archivalProgress) awaitsCurrentUpload(entry *history.Entry) bool {
	return entry.Outcome == history.Delivered && !entry.IsSuperseded && !a.notifier.notified.Contains(entry.ID) && !a.containsAny([]*history.Entry{entry})
}

// recordResult archives entry if isUploaded, together with its duplicates, its earlier copies and the files that those repeat.
// A duplicate gets the result of the file that has its content.
func (a *archivalProgress) recordResult(entry *history.Entry, isUploaded bool) (err error) {
	var copies []*history.Entry
	a.notifier.withoutLock(func() { copies, err = a.notifier.history.ListCopies(entry.ContentKey()) }) // No other run has this path.
	var ids, repeatedIDs []manifest.FileID
	isArchived, isExempt := isUploaded || entry.Outcome == history.Duplicate && a.containsAny(copies) && !slices.ContainsFunc(copies, a.awaitsCurrentUpload), false
	for _, other := range copies {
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
		if len(repeatedIDs) > 0 {
			a.notifier.options.Restore.ChangeResendRequests(custody.IDSet{}, custody.NewIDSet(repeatedIDs...))
		}
	} else if isExempt && entry.Outcome == history.Duplicate {
		a.exempt = a.exempt.Union(custody.NewIDSet(entry.ID))
	}
	return err
}
