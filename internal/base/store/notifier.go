package store

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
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
	// maxConsecutiveFailures ends a pass, so a broken hook does not run once for every pending file.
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
	failed   custody.IDSet // wait until every other pending file has had an attempt
	isSaved  bool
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
	if err := n.archival.openSets(s, notified); err != nil {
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

// run announces one delivered file at a time until ctx ends. It retries failures with
// exponential backoff, and a file that always fails does not block the others.
func (n *notifier) run(ctx context.Context) {
	backoff := concurrency.Backoff{Min: minNotificationRetry, Max: maxNotificationRetry}
	var retry <-chan time.Time
	for {
		err := cmp.Or(n.notifyPending(ctx), n.saveProgress())
		if ctx.Err() != nil {
			return
		}
		if n.updateStatus(err) == nil {
			retry = nil
			backoff.Reset()
		} else if retry == nil {
			retry = time.After(backoff.NextDelay())
		}
		select {
		case <-ctx.Done():
			return
		case <-n.store.deliveryEvents:
		case <-retry:
			retry = nil
			if n.findPending().Subtract(n.failed).IsEmpty() {
				n.failed = custody.IDSet{}
			}
		}
	}
}

func (n *notifier) findPending() custody.IDSet {
	n.store.mutex.Lock()
	defer n.store.mutex.Unlock()
	confirmed := n.provisional.Subtract(n.store.unconfirmed.files)
	return n.store.delivered.Subtract(n.notified).Subtract(n.provisional.Subtract(confirmed))
}

func (n *notifier) notifyPending(ctx context.Context) (lastErr error) {
	savedAt, failureCount := time.Now(), 0
	for id := range n.findPending().Subtract(n.failed).All() {
		isUnconfirmed, err := n.notifyFile(ctx, id)
		if err != nil {
			n.failed = n.failed.Union(custody.NewIDSet(id))
			if ctx.Err() != nil {
				break
			}
			lastErr = n.updateStatus(fmt.Errorf("file %s: %w", id, err))
			n.store.options.Logger.Warn("delivery hook failed", "file", id, "error", err)
			if failureCount++; failureCount == maxConsecutiveFailures {
				break
			}
			continue
		}
		if isUnconfirmed {
			n.provisional = n.provisional.Union(custody.NewIDSet(id))
		} else {
			n.notified = n.notified.Union(custody.NewIDSet(id))
		}
		n.isSaved = false
		failureCount = 0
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
		var stamp vfs.Stamp
		if err == nil && isIntact {
			stamp, isIntact, err = s.verifyUpload(entry, location.String(), vfs.Stamp{})
		}
		if err != nil {
			return err
		}
		if !isIntact {
			s.options.Logger.Warn("delivery hook skipped, because the file was changed after its delivery", "file", id, "destination", location.String())
			return n.archival.recordResult(entry, wasUploaded)
		}
		var isCurrent bool
		isCurrent, isUnconfirmed, err = s.checkCurrent(entry, location)
		if err != nil {
			return err
		} else if !isCurrent && n.provisional.Contains(id) {
			return n.archival.recordResult(entry, wasUploaded && !isUnconfirmed)
		}
		notification := Notification{Entry: entry, Destination: location.String(), IsCurrent: isCurrent, IsMissing: stamp == vfs.Stamp{}}
		s.mutex.Lock()
		s.pin.isUploading = !notification.IsMissing
		s.mutex.Unlock()
		if err := s.options.Notify(ctx, notification); err != nil {
			return err
		}
		if !notification.IsMissing {
			if stamp, isIntact, err = s.verifyUpload(entry, location.String(), stamp); err != nil || !isIntact {
				return fmt.Errorf("verify the file after the hook: %w", cmp.Or(err, ErrChanged))
			}
			n.hasUnsavedRemoval = n.hasUnsavedRemoval || stamp == vfs.Stamp{}
		}
		if isUnconfirmed && !notification.IsMissing {
			return n.archival.uploadedUnconfirmed.addIDs(custody.NewIDSet(id))
		}
		return n.archival.recordResult(entry, !notification.IsMissing)
	})
	return isUnconfirmed, err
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

// updateStatus keeps the latest error until nothing is pending, and returns it.
func (n *notifier) updateStatus(err error) error {
	n.archival.shareUploaded(n.notified)
	pendingCount := n.findPending().Len()
	s := n.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notified = n.notified
	if s.unnotifiedCount = int(pendingCount); err != nil || pendingCount == 0 {
		s.notifyErr = err
	}
	return s.notifyErr
}
