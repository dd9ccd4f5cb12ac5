package delivery

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"courier/internal/base/store/idfile"
	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// A delivered file is unconfirmed while a restored base cannot rule out that it has lost the record of a
// newer version, or while its station has yet to order its run. Such a file waits in the versions directory. A hook may remove it there, so the
// unconfirmed directory has a second link, which is the one that takes the path. A copy of the file's history
// entry lies beside that link, because the next restore may bring a history that lacks it.

const (
	acceptedFileName = "accepted"

	unconfirmedEntrySuffix                  = ".entry"
	unconfirmedEntryFormat statefile.Format = "courier unconfirmed 1"

	// maxReviewsPerCall and maxHashedBytesPerCall bound the time for which reviews keep deliveries waiting.
	maxReviewsPerCall     = 256
	maxHashedBytesPerCall = 256 << 20
)

var errReviewDeferred = errors.New("the review is left to a later call")

type unconfirmedState struct {
	accepted idfile.Set // [placement.Completeness.Accepted]

	// Guarded by Registry.mutex.
	files       custody.IDSet
	unreviewed  custody.IDSet // the rest of the current pass over files
	needsReview bool          // another pass must follow
}

// loadUnconfirmed finds the unconfirmed files in the history, and the links that a crash has left.
func (r *Registry) loadUnconfirmed() error {
	var ids []manifest.FileID
	links, err := r.fs.ReadDir(r.layout.GetUnconfirmedDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, link := range links {
		name, isEntry := strings.CutSuffix(link.Name(), unconfirmedEntrySuffix)
		id, err := manifest.ParseFileID(name)
		if err != nil {
			continue
		}
		ids = append(ids, id)
		if isEntry && !r.history.Contains(id) {
			if err := r.recoverUnconfirmedEntry(id); err != nil {
				return err
			}
		}
	}
	if r.history.MayHaveUnconfirmed() {
		err := r.history.Scan(r.lifetime, history.Filter{SkipsVersionLookup: true}, func(entry *history.Entry) error {
			if entry.Outcome == history.Unconfirmed {
				ids = append(ids, entry.ID)
			}
			return nil
		})
		if err != nil && !errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports damage.
			return err
		}
	}
	r.markUnconfirmed(ids...)
	return r.unconfirmed.accepted.OpenFile(r.LocateIDFile(acceptedFileName))
}

// saveUnconfirmedEntry follows the durable delivery of entry, and does nothing unless it is unconfirmed.
func (r *Registry) saveUnconfirmedEntry(entry *history.Entry) error {
	if entry.Outcome != history.Unconfirmed {
		return nil
	}
	err := unconfirmedEntryFormat.Write(r.fs, r.layout.GetUnconfirmedPath(entry.ID)+unconfirmedEntrySuffix, history.AppendEntry(nil, *entry))
	if errors.Is(err, fs.ErrNotExist) { // The directory was lost, and the link with it.
		return nil
	}
	return err
}

// recoverUnconfirmedEntry adds the saved entry of id to the history. A damaged one leaves the file unrecorded.
func (r *Registry) recoverUnconfirmedEntry(id manifest.FileID) error {
	var entry history.Entry
	body, err := unconfirmedEntryFormat.Read(r.fs, r.layout.GetUnconfirmedPath(id)+unconfirmedEntrySuffix)
	if err == nil {
		entry, err = history.DecodeEntry(body)
	}
	if err != nil {
		r.options.Logger.Warn("unconfirmed version stays in the versions directory, because its entry is unreadable", "file", id, "error", err)
		return nil
	}
	return r.history.Append(entry)
}

// markUnconfirmed requires mutex.
func (r *Registry) markUnconfirmed(ids ...manifest.FileID) {
	r.unconfirmed.files = r.unconfirmed.files.Union(custody.NewIDSet(ids...))
	r.unconfirmed.needsReview = true
}

// AcceptVersions durably confirms the delivered files and stagedIDs in place of their stations.
func (r *Registry) AcceptVersions(stagedIDs custody.IDSet) error {
	return r.unconfirmed.accepted.AddIDs(r.ListDelivered().Union(stagedIDs))
}

// ListUnconfirmed returns the delivered files of which the base cannot tell whether they are the newest versions.
func (r *Registry) ListUnconfirmed() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.unconfirmed.files
}

// RequestReview tells [Registry.ReviewUnconfirmed] that the base has learned something.
func (r *Registry) RequestReview() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unconfirmed.needsReview = true
}

// linkUnconfirmed gives the file at sourcePath its second link, or a copy if the file system has no links.
func (r *Registry) linkUnconfirmed(entry *history.Entry, sourcePath string, directories tree.DirectorySet) error {
	directory, linkPath := tree.Path{Root: r.layout.GetUnconfirmedDirectory(), Relative: "."}, r.layout.GetUnconfirmedPath(entry.ID)
	if !directories[directory] {
		if err := vfs.MkdirAllSynced(r.fs, directory.String(), 0o700); err != nil {
			return err
		}
		directories[directory] = true
	}
	if err := vfs.RemoveIfExists(r.fs, linkPath); err != nil || r.fs.Link(sourcePath, linkPath) == nil {
		return err
	}
	return r.tree.CopyContent(entry, sourcePath, linkPath)
}

func (r *Registry) HasUnconfirmedLink(entry *history.Entry) bool {
	isIntact, _ := r.tree.HasContent(r.layout.GetUnconfirmedPath(entry.ID), entry, true) // An unreadable link is of no use either.
	return isIntact
}

// ReviewUnconfirmed decides again about the next unconfirmed files, if the base has learned anything since
// their last review. After an error, a later call tries again.
func (r *Registry) ReviewUnconfirmed() error {
	ids := r.takeUnreviewed()
	if len(ids) == 0 {
		return nil
	}
	r.treeMutex.Lock()
	defer r.treeMutex.Unlock()
	resolved, err := r.reviewFiles(ids)
	r.mutex.Lock()
	r.unconfirmed.files = r.unconfirmed.files.Subtract(resolved)
	r.unconfirmed.needsReview = r.unconfirmed.needsReview || err != nil
	r.mutex.Unlock()
	r.Events.Notify()
	if errors.Is(err, errReviewDeferred) {
		return nil
	}
	return err
}

func (r *Registry) takeUnreviewed() (ids []manifest.FileID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := &r.unconfirmed
	if u.unreviewed.IsEmpty() && u.needsReview {
		u.unreviewed = u.files
		u.needsReview = false
	}
	for id := range u.unreviewed.All() {
		if len(ids) == maxReviewsPerCall {
			break
		}
		ids = append(ids, id)
	}
	u.unreviewed = u.unreviewed.Subtract(custody.NewIDSet(ids...))
	return ids
}

// reviewFiles asks for a resend of the files that their station's answer leaves unconfirmed, as that of
// release 0.2.0 does. A station resends only a newest version. It requires treeMutex.
func (r *Registry) reviewFiles(ids []manifest.FileID) (resolved custody.IDSet, firstErr error) {
	if err := cmp.Or(r.layout.CheckMounted(r.fs), r.LogRenamed()); err != nil {
		return resolved, err
	}
	var requested, withdrawn custody.IDSet
	p := r.newPlanner()
	for _, id := range slices.Backward(ids) { // An older version of the same run then needs no rename.
		versionIDs, isResolved, err := p.reviewFile(id)
		switch {
		case err != nil:
			firstErr = cmp.Or(firstErr, err)
		case isResolved:
			resolved = resolved.Union(custody.NewIDSet(id))
			withdrawn = withdrawn.Union(versionIDs)
		case r.options.Restore.WasRestored() && !p.getCompleteness(id.Station).IsAnswerAwaited(): // No resend orders two runs.
			requested = requested.Union(versionIDs)
		}
	}
	r.options.Restore.ChangeResendRequests(requested, withdrawn.Subtract(*r.resends.requested.Load()))
	return resolved, firstErr
}

// reviewFile is reviewEntry, and then removes the file's link. versionIDs are the IDs of the version, if a
// resend should confirm it.
func (p *planner) reviewFile(id manifest.FileID) (versionIDs custody.IDSet, isResolved bool, err error) {
	r := p.registry
	entry, err := r.history.GetEntry(id)
	if err != nil {
		return versionIDs, false, err
	}
	// A file that has had its path from the start is worth a resend only if no version list can confirm it.
	waitsForHook := entry != nil && entry.Outcome == history.Delivered && !entry.IsRevision &&
		slices.ContainsFunc(p.getCompleteness(id.Station).Answer.VersionLists, func(list *custody.VersionList) bool { return list.WasRestored })
	if waitsForHook || entry != nil && (entry.Outcome == history.Unconfirmed || entry.IsRevision) {
		copies, err := r.history.ListCopies(entry.ContentKey())
		if err != nil {
			return versionIDs, false, err
		}
		for _, other := range copies {
			if other.ID == id || other.Outcome == history.Duplicate && other.GetPosition() == other.ID { // A resend must cause no other.
				versionIDs = versionIDs.Union(custody.NewIDSet(other.ID))
			}
		}
	}
	isResolved, err = p.reviewEntry(entry)
	if err == nil && !isResolved && waitsForHook && !r.resends.confirming.Load().Contains(id) {
		err = r.resends.confirming.AddIDs(custody.NewIDSet(id))
	}
	if !isResolved || err != nil {
		return versionIDs, false, err
	}
	if err := r.history.Sync(); err != nil { // The link must outlast a revision that is not durable.
		return versionIDs, false, err
	}
	linkPath := r.layout.GetUnconfirmedPath(id)
	return versionIDs, true, errors.Join(vfs.RemoveIfExists(r.fs, linkPath+unconfirmedEntrySuffix), vfs.RemoveIfExists(r.fs, linkPath))
}

// reviewEntry reports whether a file is no longer unconfirmed. entry is nil if its delivery was interrupted.
func (p *planner) reviewEntry(entry *history.Entry) (isResolved bool, err error) {
	r := p.registry
	switch {
	case entry != nil && entry.Outcome == history.Unconfirmed:
		return p.reviseEntry(entry)
	case entry == nil || r.getCurrentPath(entry).Root != r.layout.OutputDirectory:
		return true, nil
	}
	if hasLink, err := tree.ExistsAny(r.fs, r.layout.GetUnconfirmedPath(entry.ID)); err != nil {
		return false, err
	} else if hasLink && entry.IsRevision {
		return true, r.resumeRevision(entry)
	}
	gap, err := p.findGapAfterDelivery(entry, entry.ID) // The file has its path, and only its hook waits.
	return !gap.NeedsConfirmation(), err
}

// reviseEntry records the final outcome of an unconfirmed entry if that is known. A file takes its path
// after the record, so a link beside a revised entry proves that the rename is still due.
func (p *planner) reviseEntry(entry *history.Entry) (isRevised bool, err error) {
	r := p.registry
	if entry.HasPosition() { // The version list may have arrived after the file.
		if err := p.resolvePosition(entry); err != nil {
			return false, err
		}
	}
	in, err := p.readHistoryForReview(entry)
	if err != nil || placement.Decide(in) == placement.KeepAsUnconfirmed {
		return false, err
	}
	if p.hashedBytes >= maxHashedBytesPerCall {
		return false, errReviewDeferred
	}
	d := &Delivery{Entry: *entry, SourcePath: r.layout.GetUnconfirmedPath(entry.ID)}
	d.Entry.IsRevision = true
	clear(p.directories) // The previous revision has changed the tree.
	if err := p.planDelivery(d, in); err != nil {
		return false, err
	}
	if d.decision == placement.KeepAsConflict && r.isPinned(d) {
		return false, errReviewDeferred
	}
	if d.decision == placement.TakePath {
		if wasRenamed, err := r.wasRenamedByEarlierBase(d); err != nil {
			return false, err
		} else if wasRenamed {
			d.setDecision(placement.AdoptOccupant)
		} else if err := r.prepareRevision(d); tree.IsNameConflict(err) || errors.Is(err, ErrChanged) {
			r.options.Logger.Warn("confirmed version cannot take its path", "path", entry.Path, "file", entry.ID, "error", err)
			d.setDecision(placement.KeepAsConflict)
		} else if err != nil {
			return false, err
		}
		p.hashedBytes += entry.SizeBytes
	}
	r.mutex.Lock()
	r.reportIfConflict(&d.Entry)
	r.mutex.Unlock()
	if err := r.history.Append(d.Entry); err != nil || d.decision != placement.TakePath {
		return true, err
	}
	return true, r.publishRevision(d)
}

// readHistoryForReview returns an input in which entry is no duplicate, since it has a file.
func (p *planner) readHistoryForReview(entry *history.Entry) (placement.Input, error) {
	newest, err := p.findNewestDuplicate(entry)
	if err != nil {
		return placement.Input{}, err
	}
	in, err := p.readHistory(newest)
	in.IsRequested = true
	in.KeepsUnknownFile = !in.WasRestored && !entry.IsResend()
	in.Copies = nil
	in.UnconfirmedCopy = nil
	return in, err
}

// findNewestDuplicate returns the newest version that the file of entry stands for, which may be entry.
func (p *planner) findNewestDuplicate(entry *history.Entry) (*history.Entry, error) {
	newest := entry
	copies, err := p.listCopies(entry, entry.ID)
	for _, other := range copies {
		if other.Outcome == history.Duplicate && p.registry.IsNewer(other, newest) {
			newest = other
		}
	}
	return newest, err
}

// wasRenamedByEarlierBase reports whether the file of d has taken its path, and the history has lost that revision.
// The file is then at its path, or an uplink has moved it away.
func (r *Registry) wasRenamedByEarlierBase(d *Delivery) (bool, error) {
	isAtPath, err := r.tree.HasContent(r.layout.GetOutputPath(&d.Entry).String(), &d.Entry, true)
	if !isAtPath && !errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	hasLink, err := tree.ExistsAny(r.fs, d.SourcePath, r.layout.GetVersionPath(&d.Entry).String())
	return !hasLink, err
}

// prepareRevision returns [ErrChanged] if neither link of the file has its content.
func (r *Registry) prepareRevision(d *Delivery) error {
	if r.isPinned(d) {
		return errReviewDeferred
	}
	directories := tree.DirectorySet{}
	isIntact, err := r.tree.HasContent(d.SourcePath, &d.Entry, true)
	if errors.Is(err, fs.ErrNotExist) { // A restore has kept only the versions directory.
		if err = r.linkUnconfirmed(&d.Entry, r.layout.GetVersionPath(&d.Entry).String(), directories); err == nil {
			isIntact, err = r.tree.HasContent(d.SourcePath, &d.Entry, true)
		}
	}
	if !isIntact && (err == nil || errors.Is(err, fs.ErrNotExist)) && r.HasUploadCopy(d.Entry.ID) { // A hook has overwritten both links with its stub.
		if err = r.tree.CopyContent(&d.Entry, r.layout.JoinUploadingPath(d.Entry.ID, "copy"), d.SourcePath); err == nil {
			isIntact, err = r.tree.HasContent(d.SourcePath, &d.Entry, true)
		}
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case !isIntact:
		return ErrChanged
	}
	return cmp.Or(r.prepareDestination(d, directories), r.tree.SyncDirectories(directories))
}

// isPinned reports whether the hook is reading the file of d, or one that d replaces.
func (r *Registry) isPinned(d *Delivery) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.pins, func(p *pin) bool { return p.blocksDelivery(d) || p.entry.ID == d.Entry.ID })
}

func (r *Registry) publishRevision(d *Delivery) error {
	if err := r.history.Sync(); err != nil {
		return err
	}
	if err := r.publishFile(d, r.tree.Confined); err != nil {
		return err
	}
	if err := r.tree.SyncDirectories(tree.DirectorySet{r.layout.GetOutputPath(&d.Entry).GetParent(): true, {Root: r.layout.GetUnconfirmedDirectory(), Relative: "."}: true}); err != nil {
		return err
	}
	version := r.layout.GetVersionPath(&d.Entry)
	return cmp.Or(vfs.RemoveIfExists(r.fs, version.String()), r.tree.SyncDirectories(tree.DirectorySet{version.GetParent(): true}))
}

// resumeRevision gives a file the path that the history already says it has. The history no longer names
// the previous version, so any file at the path is kept as an unknown one.
func (r *Registry) resumeRevision(entry *history.Entry) error {
	d, directories := &Delivery{Entry: *entry, SourcePath: r.layout.GetUnconfirmedPath(entry.ID)}, tree.DirectorySet{}
	if r.isPinned(d) {
		return errReviewDeferred
	}
	if info, err := r.fs.Lstat(r.layout.GetOutputPath(entry).String()); err == nil && info.Mode().IsRegular() {
		d.superseded = describeUnknownOccupant(entry, entry.Path)
	}
	err := cmp.Or(r.prepareDestination(d, directories), r.tree.SyncDirectories(directories))
	if err == nil {
		err = r.publishRevision(d)
	}
	if tree.IsNameConflict(err) {
		return r.displaced.AddEntries([]*history.Entry{entry})
	}
	return err
}
