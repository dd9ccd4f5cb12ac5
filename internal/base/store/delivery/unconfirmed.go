package delivery

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// Releases 0.3.0 and 0.4.0 delivered an undecided file to the versions directory as [history.Unconfirmed], with a second link
// in the unconfirmed directory. This file only finishes those deliveries. A revision in the history precedes the rename, so
// a link beside a revised entry shows that the rename is still due.

const unconfirmedEntrySuffix = ".entry"

// loadUnconfirmed makes the unfinished files undecided.
func (r *Registry) loadUnconfirmed() error {
	links, err := r.fs.ReadDir(r.layout.GetUnconfirmedDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, link := range links {
		if id, err := manifest.ParseFileID(strings.TrimSuffix(link.Name(), unconfirmedEntrySuffix)); err == nil && r.history.Contains(id) {
			r.markUndecided(id, nil)
		}
	}
	if !r.history.MayHaveUnconfirmed() {
		return nil
	}
	err = r.history.Scan(r.lifetime, history.Filter{SkipsVersionLookup: true}, func(entry *history.Entry) error {
		if entry.Outcome == history.Unconfirmed {
			r.markUndecided(entry.ID, nil)
		}
		return nil
	})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it.
		return nil
	}
	return err
}

func (r *Registry) hasUnconfirmedLink(id manifest.FileID) bool {
	return !r.tree.IsAbsent(r.layout.GetUnconfirmedPath(id))
}

// finishUnconfirmed decides about the file of entry, unless that must wait. It requires treeMutex.
func (p *planner) finishUnconfirmed(entry *history.Entry) (mustWait bool, err error) {
	r := p.registry
	d := &Delivery{Entry: *entry, SourcePath: r.layout.GetUnconfirmedPath(entry.ID)}
	d.Entry.IsRevision = true
	if entry.Outcome == history.Unconfirmed {
		if mustWait, err := p.planRevision(d); mustWait || err != nil {
			return true, err
		}
	} else if d.decision = placement.KeepAsLate; entry.IsRevision && r.getCurrentPath(entry).Root == r.layout.OutputDirectory {
		d.decision = placement.TakePath
		if info, err := r.fs.Lstat(r.layout.GetOutputPath(entry).String()); err == nil && info.Mode().IsRegular() {
			d.superseded = describeUnknownOccupant(entry, entry.Path)
		}
	}
	if isBlocked, _ := r.IsBlocked(d); isBlocked {
		r.RequestReview()
		return true, nil
	}
	if err := r.publishRevision(d); err != nil {
		return true, err
	}
	r.mutex.Lock()
	r.reportIfConflict(&d.Entry)
	r.mutex.Unlock()
	if !r.WasRequested(entry.ID) { // The earlier release has asked for a resend as a confirmation.
		r.options.Restore.ChangeResendRequests(custody.IDSet{}, custody.NewIDSet(entry.ID))
	}
	return false, errors.Join(vfs.RemoveIfExists(r.fs, d.SourcePath+unconfirmedEntrySuffix), vfs.RemoveIfExists(r.fs, d.SourcePath))
}

// planRevision judges the file by its newest duplicate, which the earlier release has dropped in its favor.
func (p *planner) planRevision(d *Delivery) (mustWait bool, err error) {
	r, newest := p.registry, &d.Entry
	copies, err := p.listCopies(newest, newest.ID)
	for _, other := range copies {
		if other.Outcome == history.Duplicate && r.IsNewer(other, newest) {
			newest = other
		}
	}
	in, readErr := p.readHistory(newest)
	if err = cmp.Or(err, readErr); err != nil || in.MustWait() || in.AwaitsImport(newest.ID) {
		return true, err
	}
	in.Copies = nil
	clear(p.directories) // The previous revision has changed the tree.
	if err := p.planDelivery(d, in); err != nil {
		return true, err
	}
	isIntact := r.restoreUnconfirmedLink(d)
	if d.decision == placement.DropDuplicate {
		d.setDecision(placement.KeepAsLate)
	} else if d.decision == placement.TakePath && !isIntact {
		r.options.Logger.Warn("confirmed version cannot take its path, because the base has lost its content", "path", d.Entry.Path, "file", d.Entry.ID)
		d.setDecision(placement.KeepAsConflict)
	}
	return false, nil
}

// restoreUnconfirmedLink reports whether d.SourcePath has the content. A restore may have kept only the versions directory, and
// a hook may have overwritten both links with its stub.
func (r *Registry) restoreUnconfirmedLink(d *Delivery) bool {
	copyPaths := []string{d.SourcePath, r.layout.GetVersionPath(&d.Entry).String(), r.layout.JoinUploadingPath(d.Entry.ID, "copy")}
	index := slices.IndexFunc(copyPaths, func(path string) bool {
		isIntact, _ := r.tree.HasContent(path, &d.Entry, true) // An unreadable file is of no use either.
		return isIntact
	})
	return index == 0 || index > 0 && vfs.MkdirAllSynced(r.fs, r.layout.GetUnconfirmedDirectory(), 0o700) == nil &&
		r.tree.CopyContent(&d.Entry, copyPaths[index], d.SourcePath) == nil
}

// publishRevision leaves the content of d where its outcome says, so that the hook finds it there.
func (r *Registry) publishRevision(d *Delivery) error {
	version, directories := r.layout.GetVersionPath(&d.Entry), tree.DirectorySet{}
	if d.decision == placement.TakePath {
		if err := cmp.Or(r.prepareDestination(d, directories), r.tree.SyncDirectories(directories)); tree.IsNameConflict(err) {
			d.setDecision(placement.KeepAsConflict)
		} else if err != nil {
			return err
		}
	}
	if d.Entry.Outcome != history.Delivered && r.tree.IsAbsent(version.String()) {
		_ = r.fs.Rename(d.SourcePath, version.String()) // A hook has removed the first link. Without the second, the file is missing.
	}
	if err := cmp.Or(r.history.Append(d.Entry), r.history.Sync()); err != nil || d.decision != placement.TakePath {
		return err
	}
	if err := r.publishFile(d, r.tree.Confined); err != nil {
		return err
	}
	renamed := tree.DirectorySet{r.layout.GetOutputPath(&d.Entry).GetParent(): true, {Root: r.layout.GetUnconfirmedDirectory(), Relative: "."}: true}
	if err := r.tree.SyncDirectories(renamed); err != nil {
		return err
	}
	return vfs.RemoveIfExists(r.fs, version.String())
}
