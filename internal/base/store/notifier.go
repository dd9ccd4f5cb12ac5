package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"time"

	"courier/internal/base/store/placement"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	notifiedFileName    = "notified"
	provisionalFileName = "notified-unconfirmed"
	// saveInterval bounds the notifications that a crash repeats, for files that the hook has left in place.
	saveInterval         = time.Second
	minNotificationRetry = time.Second
	maxNotificationRetry = time.Minute
	// maxConsecutiveFailures pauses the retries, so a broken hook does not run for every pending file each minute.
	maxConsecutiveFailures = 8
)

// Notification announces a delivered file.
type Notification struct {
	*history.Entry
	// Destination is where the file is. The base does not change it during the notification.
	Destination string
	// IsCurrent reports that the file has its path, and is known to be the newest delivered version.
	IsCurrent bool
	// IsMissing reports that Destination did not exist just before the notification. Otherwise, a notification
	// that succeeds archives the file.
	IsMissing bool

	// awaitsConfirmation reports an unconfirmed file that has its path, and so has no second link for its next run.
	awaitsConfirmation bool
}

// ListVariables returns the environment of the delivery hook. A file that is not current gets its unique
// name in the versions directory, so a hook that copies to COURIER_PATH cannot replace a newer version.
func (n Notification) ListVariables() map[string]string {
	sourcePath := strings.ReplaceAll(n.Path, "\x00", "_") // an environment cannot hold NUL
	uploadPath := sourcePath
	if !n.IsCurrent {
		uploadPath = path.Base(Layout{}.versionPath(n.Entry).relative)
		if manifest.ValidatePath(n.Path) == nil {
			uploadPath = path.Join(path.Dir(n.Path), uploadPath)
		}
	}
	return map[string]string{
		"COURIER_FILE_ID":     n.ID.String(),
		"COURIER_STATION":     n.StationName,
		"COURIER_PATH":        uploadPath,
		"COURIER_SOURCE_PATH": sourcePath,
		"COURIER_IS_CURRENT":  strconv.FormatBool(n.IsCurrent),
		"COURIER_IS_FINISHED": strconv.FormatBool(!n.IsUnfinished),
		"COURIER_IS_MISSING":  strconv.FormatBool(n.IsMissing),
		"COURIER_DESTINATION": n.Destination,
		"COURIER_SHA256":      hex.EncodeToString(n.SHA256[:]),
		"COURIER_SIZE_BYTES":  strconv.FormatInt(n.SizeBytes, 10),
	}
}

// A notifier follows the history and calls [Options.Notify].
type notifier struct {
	store    *Store
	file     idSetFile
	notified custody.IDSet
	isSaved  bool
	// unattempted is the rest of a pass over the pending files that have not failed.
	unattempted custody.IDSet
	retries     retryQueue
	rescan      rescanState
	copies      uploadCopyState
	monitor     vfs.ChangeMonitor
	// changedDuringRun are the files that were changed and read during a run, and had their content again afterwards.
	changedDuringRun custody.IDSet
	// hasUnsavedRemoval reports an unsaved result that no repeat can restore, because the hook has removed the file.
	hasUnsavedRemoval bool
	// provisional are the files that were announced while unconfirmed. They stay out of notified until
	// that ends, and are announced again if they are then current.
	provisional      custody.IDSet
	savedProvisional durableIDSet
	archival         archivalProgress
}

// resetLostHookProgress announces every delivery again if the delivery log is lost and the index
// has no replica of the progress. It must run before the delivery log is restored.
func (s *Store) resetLostHookProgress() error {
	file := s.newIDSetFile(notifiedFileName)
	exists, err := existsAny(s.fs, append(file.paths, s.layout.deliveryLogPath())...)
	if exists || err != nil || s.options.Notify == nil {
		return err
	}
	return idSetFile{s.fs, file.paths[:1]}.saveIDs(custody.IDSet{})
}

// startNotifier resumes notifications. If the base has never had a hook, they start with the next delivery.
// If every replica of the progress is damaged or lost, they start with the first.
func (s *Store) startNotifier() error {
	file := s.newIDSetFile(notifiedFileName)
	if s.options.Notify == nil {
		return s.reportMissingHook()
	}
	notified, exists, err := file.loadIDs()
	switch {
	case err != nil:
		return err
	case exists || s.options.IsArchivalRequired:
		err = file.repairReplicas(notified)
	default:
		notified = s.delivered
		err = file.saveIDs(notified)
	}
	if err != nil {
		return err
	}
	n := &notifier{store: s, file: file, notified: notified, isSaved: true}
	if err := n.savedProvisional.openFile(s.newIDSetFile(provisionalFileName)); err != nil {
		return err
	}
	n.provisional = *n.savedProvisional.Load()
	if err := errors.Join(n.archival.openSets(s, notified, exists), n.loadUploadCopies()); err != nil {
		return err
	}
	s.workers.Go(func() { n.run(s.lifetime) })
	return nil
}

func (n *notifier) saveProgress() error {
	if n.isSaved {
		return nil
	}
	if err := n.archival.saveSets(); err != nil { // first, because the hook does not run again for a notified file
		return err
	}
	err := n.file.saveIDs(n.notified)
	if !n.provisional.Equal(*n.savedProvisional.Load()) {
		err = cmp.Or(err, n.savedProvisional.addIDs(n.provisional))
	}
	n.isSaved = err == nil
	n.hasUnsavedRemoval = n.hasUnsavedRemoval && !n.isSaved
	return err
}

// run announces one delivered file at a time until ctx ends.
func (n *notifier) run(ctx context.Context) {
	defer n.monitor.Close()
	saveBackoff := concurrency.Backoff{Min: minNotificationRetry, Max: maxNotificationRetry}
	for {
		err := cmp.Or(n.notifyPending(ctx), n.saveProgress())
		if n.removeObsoleteCopies(); ctx.Err() != nil {
			return
		}
		n.updateStatus(err)
		var retry, rescan, save <-chan time.Time
		if dueAt, hasFailures := n.retries.getDueTime(); hasFailures {
			retry = time.After(time.Until(dueAt))
		}
		if !n.listSkipped().IsEmpty() {
			rescan = time.After(time.Until(n.rescan.dueAt))
		}
		if n.isSaved {
			saveBackoff.Reset()
		} else {
			save = time.After(saveBackoff.NextDelay())
		}
		select {
		case <-ctx.Done():
			return
		case <-n.store.deliveryEvents:
		case <-retry:
		case <-rescan:
		case <-save:
		}
	}
}

func (n *notifier) findPending() custody.IDSet {
	n.store.mutex.Lock()
	defer n.store.mutex.Unlock()
	confirmed := n.provisional.Subtract(n.store.unconfirmed.files)
	return n.store.delivered.Subtract(n.notified).Subtract(n.provisional.Subtract(confirmed))
}

// selectNextFile returns a due retry, or else the next file that has not failed.
func (n *notifier) selectNextFile() (id manifest.FileID, exists bool) {
	if n.unattempted.IsEmpty() {
		n.unattempted = n.findPending().Subtract(n.retries.files)
	}
	if id, isDue := n.retries.takeDueFile(!n.unattempted.IsEmpty()); isDue {
		return id, true
	}
	for id := range n.unattempted.All() {
		n.unattempted = n.unattempted.Subtract(custody.NewIDSet(id))
		return id, true
	}
	return id, false
}

// notifyPending returns when no file is due.
func (n *notifier) notifyPending(ctx context.Context) (lastErr error) {
	for savedAt := time.Now(); ctx.Err() == nil; {
		n.removeObsoleteCopies()
		n.rescanSkipped()
		id, exists := n.selectNextFile()
		if !exists {
			break
		}
		startedAt := time.Now()
		isUnconfirmed, err := n.notifyFile(ctx, id)
		switch {
		case err != nil && ctx.Err() != nil:
			return lastErr
		case err != nil:
			n.retries.recordFailure(id, time.Since(startedAt))
			lastErr = fmt.Errorf("file %s: %w", id, err)
			n.updateStatus(lastErr)
			n.store.options.Logger.Warn("delivery hook failed", "file", id, "error", err)
			continue
		case isUnconfirmed:
			n.provisional = n.provisional.Union(custody.NewIDSet(id))
		default:
			n.notified = n.notified.Union(custody.NewIDSet(id))
			n.releaseUploadCopy(id)
		}
		n.isSaved = false
		n.retries.recordSuccess(id)
		if n.hasUnsavedRemoval || time.Since(savedAt) >= saveInterval {
			lastErr, savedAt = cmp.Or(n.saveProgress(), lastErr), time.Now()
		}
	}
	return lastErr
}

func (n *notifier) notifyFile(ctx context.Context, id manifest.FileID) (isUnconfirmed bool, err error) {
	s := n.store
	err = s.usePinned(id, func(entry *history.Entry) error {
		defer n.archival.shareUploaded(n.notified)
		wasUploaded := n.archival.uploadedUnconfirmed.Load().Contains(id)
		if !s.HasFile(entry) {
			return n.archival.recordResult(entry, wasUploaded)
		}
		location, isIntact, err := s.findDelivered(entry)
		if err == nil && wasUploaded && s.hasUploadCopy(id) { // The copy is of use only for a run as current.
			var isCurrent bool
			if isCurrent, isUnconfirmed, err = s.checkCurrent(entry, location); err == nil && !isCurrent {
				return n.archival.recordResult(entry, !isUnconfirmed)
			}
		}
		if err != nil {
			return err
		}
		defer n.monitor.StopWatch()
		source, stamp, isIntact, err := n.watchUploadSource(entry, location.String(), isIntact)
		if err != nil {
			return err
		}
		if !isIntact {
			s.options.Logger.Warn("delivery hook skipped, because the file was changed after its delivery", "file", id, "destination", location.String())
			if wasUploaded && s.isStub(entry, location.String()) { // Only a resend can supply the run as current.
				if isCurrent, isUndecided, err := s.checkCurrent(entry, location); isCurrent || isUndecided || err != nil {
					return err
				}
			}
			return n.archival.recordResult(entry, wasUploaded)
		}
		notification := Notification{Entry: entry, Destination: source, IsMissing: stamp == vfs.Stamp{}}
		notification.IsCurrent, isUnconfirmed, err = s.checkCurrent(entry, location)
		if err != nil {
			return err
		} else if !notification.IsCurrent && n.provisional.Contains(id) && (wasUploaded || notification.IsMissing) {
			return n.archival.recordResult(entry, wasUploaded && !isUnconfirmed)
		}
		notification.awaitsConfirmation = isUnconfirmed && entry.Outcome == history.Delivered
		if err := n.uploadFile(ctx, notification, location.String(), stamp); err != nil {
			return err
		}
		if notification.IsMissing {
			return n.archival.recordResult(entry, false)
		}
		if isUnconfirmed {
			return n.archival.uploadedUnconfirmed.addIDs(custody.NewIDSet(id))
		}
		return n.archival.recordResult(entry, true)
	})
	return isUnconfirmed, err
}

// watchUploadSource selects the file for the hook, starts n.monitor and verifies that file. isIntactOrAbsent describes location.
func (n *notifier) watchUploadSource(entry *history.Entry, location string, isIntactOrAbsent bool) (source string, stamp vfs.Stamp, isIntact bool, err error) {
	s := n.store
	if source = location; !isIntactOrAbsent || s.isAbsent(location) {
		source, err = s.selectUploadSource(entry, location)
	}
	if err == nil && (isIntactOrAbsent || source != location) {
		n.monitor.StartWatch(s.fs, source)
		stamp, isIntact, err = s.verifyUpload(entry, source, vfs.Stamp{})
	}
	return source, stamp, isIntact, err
}

// uploadFile runs the hook and checks what it has read. file.Destination is location or an upload copy.
func (n *notifier) uploadFile(ctx context.Context, file Notification, location string, verifiedStamp vfs.Stamp) (err error) {
	original := n.prepareUploadCopy(file)
	defer func() { n.reviewUploadCopy(ctx, file, location, original, err) }()
	if original != nil && n.requiresUploadCopy(file) {
		return errNoUploadCopy
	}
	if err := n.runHook(ctx, file); err != nil || file.IsMissing {
		return err
	}
	if err := n.checkUploadedContent(file, location, verifiedStamp); err != nil {
		return fmt.Errorf("verify the file after the hook: %w", err)
	}
	n.hasUnsavedRemoval = n.hasUnsavedRemoval || file.Destination != location
	return nil
}

// runHook saves the earlier results during a long run, since another program may take their files before a crash.
func (n *notifier) runHook(ctx context.Context, notification Notification) error {
	s := n.store
	s.mutex.Lock()
	s.pin.isUploading = !notification.IsMissing
	s.mutex.Unlock()
	if !n.isSaved {
		hasSaved := make(chan struct{})
		timer := time.AfterFunc(saveInterval, func() {
			defer close(hasSaved)
			_ = n.saveProgress() // The next save repeats and reports a failure.
		})
		defer func() {
			if !timer.Stop() {
				<-hasSaved
			}
		}()
	}
	return s.options.Notify(ctx, notification)
}

// checkUploadedContent returns [ErrChanged] if the hook, which has succeeded, may have read other bytes than the
// verified ones. A hook may delete the file, or leave a symbolic link or a stub in its place.
func (n *notifier) checkUploadedContent(file Notification, location string, verifiedStamp vfs.Stamp) error {
	evidence := n.monitor.FinishWatch(func(original io.ReaderAt) bool {
		digest := sha256.New()
		// The hook has succeeded, so a shutdown waits for this hash instead of discarding that result.
		_, err := io.Copy(digest, io.NewSectionReader(original, 0, file.SizeBytes))
		return err == nil && [sha256.Size]byte(digest.Sum(nil)) == file.SHA256
	})
	if evidence == vfs.ChangeRead { // A write through a mapping can leave the stamp unchanged.
		verifiedStamp = vfs.Stamp{}
	}
	stamp, isIntact, err := n.store.verifyUpload(file.Entry, file.Destination, verifiedStamp)
	isPresent := isIntact && stamp != vfs.Stamp{}
	switch {
	case err != nil:
		return err
	case evidence == vfs.ChangeRead && !isPresent:
		return ErrChanged
	case evidence == vfs.ChangeRead && !n.changedDuringRun.Contains(file.ID): // If it happens again, the hook itself does it.
		n.changedDuringRun = n.changedDuringRun.Union(custody.NewIDSet(file.ID))
		return ErrChanged
	case !isIntact && evidence != vfs.ChangeUnread:
		if info, err := n.store.fs.Lstat(file.Destination); err != nil || info.Mode().Type() != fs.ModeSymlink {
			return ErrChanged
		}
	}
	n.hasUnsavedRemoval = n.hasUnsavedRemoval || !isPresent
	if !isIntact && file.Destination == location {
		n.store.recordStub(file.Entry, location)
	} else if !isIntact {
		n.store.recordRepeatedStub(file.Entry, location, file.Destination)
	}
	return nil
}

// verifyUpload reports whether the file at location is absent or has the SHA-256 of entry. It does not hash a file
// that still has verifiedStamp. The returned stamp precedes the hash, and is zero for an absent file.
func (s *Store) verifyUpload(entry *history.Entry, location string, verifiedStamp vfs.Stamp) (stamp vfs.Stamp, isIntact bool, err error) {
	info, err := s.fs.Lstat(location)
	if err == nil {
		if stamp = vfs.GetStamp(info); stamp == verifiedStamp {
			return stamp, true, nil
		}
		isIntact, err = s.hasContent(location, entry, true)
	}
	if errors.Is(err, fs.ErrNotExist) || isNameConflict(err) {
		return vfs.Stamp{}, true, nil
	}
	return stamp, isIntact, err
}

// checkCurrent classifies the pinned file at location. Even one that has its path is not current if its
// hook was pending in a backup, and a newer version was delivered before the restore.
func (s *Store) checkCurrent(entry *history.Entry, location treePath) (isCurrent, isUnconfirmed bool, err error) {
	gap, hasPath := placement.NoGap, location.root == s.layout.OutputDirectory
	// No delivery displaces a file that has left its path, and that may have an upload copy.
	if isPresent, _ := s.hasContent(location.String(), entry, false); hasPath && !isPresent {
		isDisplaced, err := s.IsDisplaced(entry)
		if err != nil {
			return false, false, err
		}
		hasPath = !isDisplaced
	}
	if hasPath {
		gap, err = s.newPlanner().findGapAfterDelivery(entry, entry.ID)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gap.NeedsConfirmation() {
		s.markUnconfirmed(entry.ID)
	}
	isUnconfirmed = s.unconfirmed.files.Contains(entry.ID)
	return hasPath && gap == placement.NoGap && !isUnconfirmed, isUnconfirmed, err
}

// updateStatus keeps the latest error until nothing is pending.
func (n *notifier) updateStatus(err error) {
	n.archival.shareUploaded(n.notified)
	pendingCount := n.findPending().Len()
	s := n.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notified = n.notified
	if s.unnotifiedCount = int(pendingCount); err != nil || pendingCount == 0 {
		s.notifyErr = err
	}
}
