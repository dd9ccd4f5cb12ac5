package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/base/store/placement"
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
	accepted durableIDSet // [placement.Completeness.Accepted]

	// Guarded by Store.mutex.
	files       custody.IDSet
	unreviewed  custody.IDSet // the rest of the current pass over files
	needsReview bool          // another pass must follow
}

func (l Layout) unconfirmedDirectory() string { return l.joinWorkPath("unconfirmed") }

func (l Layout) unconfirmedPath(id manifest.FileID) string {
	return filepath.Join(l.unconfirmedDirectory(), id.String())
}

// loadUnconfirmed finds the unconfirmed files in the history, and the links that a crash has left.
func (s *Store) loadUnconfirmed() error {
	var ids []manifest.FileID
	links, err := s.fs.ReadDir(s.layout.unconfirmedDirectory())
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
		if isEntry && !s.history.Contains(id) {
			if err := s.recoverUnconfirmedEntry(id); err != nil {
				return err
			}
		}
	}
	if s.history.MayHaveUnconfirmed() {
		err := s.history.Scan(s.lifetime, history.Filter{SkipsVersionLookup: true}, func(entry *history.Entry) error {
			if entry.Outcome == history.Unconfirmed {
				ids = append(ids, entry.ID)
			}
			return nil
		})
		if err != nil && !errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports damage.
			return err
		}
	}
	s.markUnconfirmed(ids...)
	return s.unconfirmed.accepted.openFile(s.newIDSetFile(acceptedFileName))
}

// saveUnconfirmedEntry follows the durable delivery of entry, and does nothing unless it is unconfirmed.
func (s *Store) saveUnconfirmedEntry(entry *history.Entry) error {
	if entry.Outcome != history.Unconfirmed {
		return nil
	}
	err := unconfirmedEntryFormat.Write(s.fs, s.layout.unconfirmedPath(entry.ID)+unconfirmedEntrySuffix, history.AppendEntry(nil, *entry))
	if errors.Is(err, fs.ErrNotExist) { // The directory was lost, and the link with it.
		return nil
	}
	return err
}

// recoverUnconfirmedEntry adds the saved entry of id to the history. A damaged one leaves the file unrecorded.
func (s *Store) recoverUnconfirmedEntry(id manifest.FileID) error {
	var entry history.Entry
	body, err := unconfirmedEntryFormat.Read(s.fs, s.layout.unconfirmedPath(id)+unconfirmedEntrySuffix)
	if err == nil {
		entry, err = history.DecodeEntry(body)
	}
	if err != nil {
		s.options.Logger.Warn("unconfirmed version stays in the versions directory, because its entry is unreadable", "file", id, "error", err)
		return nil
	}
	return s.history.Append(entry)
}

// markUnconfirmed requires mutex.
func (s *Store) markUnconfirmed(ids ...manifest.FileID) {
	s.unconfirmed.files = s.unconfirmed.files.Union(custody.NewIDSet(ids...))
	s.unconfirmed.needsReview = true
}

// AcceptVersions durably confirms the delivered and the staged files in place of their stations.
func (s *Store) AcceptVersions() error {
	s.mutex.Lock()
	ids := s.delivered.Union(custody.NewIDSet(slices.Collect(maps.Keys(s.files))...))
	s.mutex.Unlock()
	return s.unconfirmed.accepted.addIDs(ids)
}

// linkUnconfirmed gives the file at sourcePath its second link, or a copy if the file system has no links.
func (s *Store) linkUnconfirmed(entry *history.Entry, sourcePath string, directories directorySet) error {
	directory, linkPath := treePath{s.layout.unconfirmedDirectory(), "."}, s.layout.unconfirmedPath(entry.ID)
	if !directories[directory] {
		if err := vfs.MkdirAllSynced(s.fs, directory.String(), 0o700); err != nil {
			return err
		}
		directories[directory] = true
	}
	if err := vfs.RemoveIfExists(s.fs, linkPath); err != nil || s.fs.Link(sourcePath, linkPath) == nil {
		return err
	}
	return s.copyContent(entry, sourcePath, linkPath)
}

func (s *Store) hasUnconfirmedLink(entry *history.Entry) bool {
	isIntact, _ := s.hasContent(s.layout.unconfirmedPath(entry.ID), entry, true) // An unreadable link is of no use either.
	return isIntact
}

// reviewUnconfirmed decides again about the next unconfirmed files, if the base has learned anything since
// their last review. After an error, a later call tries again.
func (s *Store) reviewUnconfirmed() error {
	ids := s.takeUnreviewed()
	if len(ids) == 0 {
		return nil
	}
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	resolved, err := s.reviewFiles(ids)
	s.mutex.Lock()
	s.unconfirmed.files = s.unconfirmed.files.Subtract(resolved)
	s.unconfirmed.needsReview = s.unconfirmed.needsReview || err != nil
	s.mutex.Unlock()
	s.deliveryEvents.Notify()
	if errors.Is(err, errReviewDeferred) {
		return nil
	}
	return err
}

func (s *Store) takeUnreviewed() (ids []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u := &s.unconfirmed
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
// release 0.2.0 does. A station resends only a newest version. It requires deliveryMutex.
func (s *Store) reviewFiles(ids []manifest.FileID) (resolved custody.IDSet, firstErr error) {
	if err := cmp.Or(s.layout.checkMounted(s.fs), s.logDeliveries()); err != nil {
		return resolved, err
	}
	var requested, withdrawn custody.IDSet
	p := s.newPlanner()
	for _, id := range slices.Backward(ids) { // An older version of the same run then needs no rename.
		versionIDs, isResolved, err := p.reviewFile(id)
		switch {
		case err != nil:
			firstErr = cmp.Or(firstErr, err)
		case isResolved:
			resolved = resolved.Union(custody.NewIDSet(id))
			withdrawn = withdrawn.Union(versionIDs)
		case s.options.Restore.WasRestored() && !p.getCompleteness(id.Station).IsAnswerAwaited(): // No resend orders two runs.
			requested = requested.Union(versionIDs)
		}
	}
	s.options.Restore.ChangeResendRequests(requested, withdrawn.Subtract(*s.resends.requested.Load()))
	return resolved, firstErr
}

// reviewFile is reviewEntry, and then removes the file's link. versionIDs are the IDs of the version, if a
// resend should confirm it.
func (p *planner) reviewFile(id manifest.FileID) (versionIDs custody.IDSet, isResolved bool, err error) {
	s := p.store
	entry, err := s.history.GetEntry(id)
	if err != nil {
		return versionIDs, false, err
	}
	// A file that has had its path from the start is worth a resend only if no version list can confirm it.
	waitsForHook := entry != nil && entry.Outcome == history.Delivered && !entry.IsRevision &&
		slices.ContainsFunc(p.getCompleteness(id.Station).Answer.VersionLists, func(list *custody.VersionList) bool { return list.WasRestored })
	if waitsForHook || entry != nil && (entry.Outcome == history.Unconfirmed || entry.IsRevision) {
		copies, err := s.history.ListCopies(entry.ContentKey())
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
	if err == nil && !isResolved && waitsForHook && !s.resends.confirming.Load().Contains(id) {
		err = s.resends.confirming.addIDs(custody.NewIDSet(id))
	}
	if !isResolved || err != nil {
		return versionIDs, false, err
	}
	if err := s.history.Sync(); err != nil { // The link must outlast a revision that is not durable.
		return versionIDs, false, err
	}
	linkPath := s.layout.unconfirmedPath(id)
	return versionIDs, true, errors.Join(vfs.RemoveIfExists(s.fs, linkPath+unconfirmedEntrySuffix), vfs.RemoveIfExists(s.fs, linkPath))
}

// reviewEntry reports whether a file is no longer unconfirmed. entry is nil if its delivery was interrupted.
func (p *planner) reviewEntry(entry *history.Entry) (isResolved bool, err error) {
	s := p.store
	switch {
	case entry != nil && entry.Outcome == history.Unconfirmed:
		return p.reviseEntry(entry)
	case entry == nil || s.getCurrentPath(entry).root != s.layout.OutputDirectory:
		return true, nil
	}
	if hasLink, err := existsAny(s.fs, s.layout.unconfirmedPath(entry.ID)); err != nil {
		return false, err
	} else if hasLink && entry.IsRevision {
		return true, s.resumeRevision(entry)
	}
	gap, err := p.findGapAfterDelivery(entry, entry.ID) // The file has its path, and only its hook waits.
	return !gap.NeedsConfirmation(), err
}

// reviseEntry records the final outcome of an unconfirmed entry if that is known. A file takes its path
// after the record, so a link beside a revised entry proves that the rename is still due.
func (p *planner) reviseEntry(entry *history.Entry) (isRevised bool, err error) {
	s := p.store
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
	d := &delivery{entry: *entry, sourcePath: s.layout.unconfirmedPath(entry.ID)}
	d.entry.IsRevision = true
	clear(p.directories) // The previous revision has changed the tree.
	if err := p.planDelivery(d, in); err != nil {
		return false, err
	}
	if d.decision == placement.KeepAsConflict && s.isPinned(d) {
		return false, errReviewDeferred
	}
	if d.decision == placement.TakePath {
		if wasRenamed, err := s.wasRenamedByEarlierBase(d); err != nil {
			return false, err
		} else if wasRenamed {
			d.setDecision(placement.AdoptOccupant)
		} else if err := s.prepareRevision(d); isNameConflict(err) || errors.Is(err, ErrChanged) {
			s.options.Logger.Warn("confirmed version cannot take its path", "path", entry.Path, "file", entry.ID, "error", err)
			d.setDecision(placement.KeepAsConflict)
		} else if err != nil {
			return false, err
		}
		p.hashedBytes += entry.SizeBytes
	}
	s.mutex.Lock()
	s.reportIfConflict(&d.entry)
	s.mutex.Unlock()
	if err := s.history.Append(d.entry); err != nil || d.decision != placement.TakePath {
		return true, err
	}
	return true, s.publishRevision(d)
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
		if other.Outcome == history.Duplicate && p.store.isNewer(other, newest) {
			newest = other
		}
	}
	return newest, err
}

// wasRenamedByEarlierBase reports whether the file of d has taken its path, and the history has lost that revision.
// The file is then at its path, or an uplink has moved it away.
func (s *Store) wasRenamedByEarlierBase(d *delivery) (bool, error) {
	isAtPath, err := s.hasContent(s.layout.outputPath(&d.entry).String(), &d.entry, true)
	if !isAtPath && !errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	hasLink, err := existsAny(s.fs, d.sourcePath, s.layout.versionPath(&d.entry).String())
	return !hasLink, err
}

// prepareRevision returns [ErrChanged] if neither link of the file has its content.
func (s *Store) prepareRevision(d *delivery) error {
	if s.isPinned(d) {
		return errReviewDeferred
	}
	directories := directorySet{}
	isIntact, err := s.hasContent(d.sourcePath, &d.entry, true)
	if errors.Is(err, fs.ErrNotExist) { // A restore has kept only the versions directory.
		if err = s.linkUnconfirmed(&d.entry, s.layout.versionPath(&d.entry).String(), directories); err == nil {
			isIntact, err = s.hasContent(d.sourcePath, &d.entry, true)
		}
	}
	if !isIntact && (err == nil || errors.Is(err, fs.ErrNotExist)) && s.hasUploadCopy(d.entry.ID) { // A hook has overwritten both links with its stub.
		if err = s.copyContent(&d.entry, s.layout.joinUploadingPath(d.entry.ID, "copy"), d.sourcePath); err == nil {
			isIntact, err = s.hasContent(d.sourcePath, &d.entry, true)
		}
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case !isIntact:
		return ErrChanged
	}
	return cmp.Or(s.prepareDestination(d, directories), s.syncDirectories(directories))
}

// isPinned reports whether the hook is reading the file of d, or one that d replaces.
func (s *Store) isPinned(d *delivery) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pin.blocksDelivery(d) || s.pin != nil && s.pin.entry.ID == d.entry.ID
}

func (s *Store) publishRevision(d *delivery) error {
	if err := s.history.Sync(); err != nil {
		return err
	}
	if err := s.publishFile(d); err != nil {
		return err
	}
	if err := s.syncDirectories(directorySet{s.layout.outputPath(&d.entry).parent(): true, {s.layout.unconfirmedDirectory(), "."}: true}); err != nil {
		return err
	}
	version := s.layout.versionPath(&d.entry)
	return cmp.Or(vfs.RemoveIfExists(s.fs, version.String()), s.syncDirectories(directorySet{version.parent(): true}))
}

// resumeRevision gives a file the path that the history already says it has. The history no longer names
// the previous version, so any file at the path is kept as an unknown one.
func (s *Store) resumeRevision(entry *history.Entry) error {
	d, directories := &delivery{entry: *entry, sourcePath: s.layout.unconfirmedPath(entry.ID)}, directorySet{}
	if s.isPinned(d) {
		return errReviewDeferred
	}
	if info, err := s.fs.Lstat(s.layout.outputPath(entry).String()); err == nil && info.Mode().IsRegular() {
		d.superseded = describeUnknownOccupant(entry, entry.Path)
	}
	err := cmp.Or(s.prepareDestination(d, directories), s.syncDirectories(directories))
	if err == nil {
		err = s.publishRevision(d)
	}
	if isNameConflict(err) {
		return s.displaced.addEntries([]*history.Entry{entry})
	}
	return err
}
