package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// errUnverifiable counts as an interruption, so the run is repeated with the upload copy.
var errUnverifiable = errors.New("a program had the file open for writing before it was overwritten, so the hook runs again with a private copy")

// A run is one attempt to announce one file. Its methods require Notifier.mutex.
type run struct {
	*Notifier
	id   manifest.FileID
	path history.PathKey // zero if the history could not be read
	// retryDelay is the delay that preceded this retry, or 0 for a first attempt.
	retryDelay time.Duration
	ended      chan struct{}

	monitor *vfs.ChangeMonitor
	// hasRemovedFile reports a result that no repeat can restore.
	hasRemovedFile bool
}

// withoutLock calls a slow operation that accesses no field that mutex guards.
func (n *Notifier) withoutLock(operation func()) {
	n.mutex.Unlock()
	defer n.mutex.Lock()
	operation()
}

// attemptFile announces the file and records the result.
func (r *run) attemptFile(ctx context.Context) {
	startedAt := time.Now()
	err := r.notifyFile(ctx)
	switch {
	case err != nil && ctx.Err() != nil:
		return
	case errors.Is(err, ErrUnavailable):
		r.waitOutOutage(ctx, err)
		return
	case errors.Is(err, delivery.ErrUndecided):
		r.retries.recordSuccess(r.id)
		return
	case err != nil:
		r.retries.recordFailure(r.id, r.retryDelay, time.Since(startedAt))
		r.lastErr = fmt.Errorf("file %s: %w", r.id, err)
		if r.options.Direct != nil {
			r.logger.Warn("upload failed", "file", r.id, "error", err)
		} else {
			r.logger.Warn("delivery hook failed", "file", r.id, "error", err)
		}
		return
	}
	r.notified = r.notified.Union(custody.NewIDSet(r.id))
	r.releaseUploadCopy(r.id)
	r.isSaved, r.hasUnsavedRemoval = false, r.hasUnsavedRemoval || r.hasRemovedFile
	r.retries.recordSuccess(r.id)
}

func (r *run) notifyFile(ctx context.Context) error {
	return r.usePinned(func(entry *history.Entry) error {
		defer r.archival.shareUploaded()
		if isSettled, err := r.archival.adoptEarlierResult(entry); isSettled || err != nil {
			return err
		}
		if !r.deliveries.HasFile(entry) {
			return r.archival.recordResult(entry, false)
		}
		var location tree.Path
		var isIntact bool
		var err error
		notification := Notification{Entry: entry}
		r.withoutLock(func() {
			if location, isIntact, err = r.deliveries.FindDelivered(entry); err == nil {
				notification.IsCurrent, err = r.deliveries.CheckCurrent(entry, location)
			}
		})
		if err != nil {
			return err
		}
		defer r.monitor.StopWatch()
		source, stamp, isIntact, err := r.watchUploadSource(entry, location.String(), isIntact)
		if err != nil {
			return err
		}
		if !isIntact {
			r.logger.Warn("delivery hook skipped, because the file was changed after its delivery", "file", r.id, "destination", location.String())
			return r.archival.recordResult(entry, false)
		}
		notification.Destination, notification.IsMissing = source, stamp == vfs.Stamp{}
		if err := r.uploadFile(ctx, notification, location.String(), stamp); errors.Is(err, ErrNotIntact) {
			r.logger.Warn("upload skipped, because the file was changed after its delivery", "file", r.id, "destination", source)
			return r.archival.recordResult(entry, false)
		} else if err != nil {
			return err
		}
		if err := r.archival.recordResult(entry, !notification.IsMissing); err != nil || notification.IsMissing || source != location.String() {
			return err
		}
		return r.removeArchived(entry, source, stamp)
	})
}

// usePinned frees mutex while it waits for a batch of deliveries.
func (r *run) usePinned(use func(*history.Entry) error) (err error) {
	r.withoutLock(func() {
		err = r.deliveries.UsePinned(r.id, r.path, func(entry *history.Entry) error {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return use(entry)
		})
	})
	return err
}

// watchUploadSource selects the file for the hook, starts r.monitor and verifies that file. isIntactOrAbsent describes location.
func (r *run) watchUploadSource(entry *history.Entry, location string, isIntactOrAbsent bool) (source string, stamp vfs.Stamp, isIntact bool, err error) {
	if source = location; !isIntactOrAbsent || r.tree.IsAbsent(location) {
		source, err = r.selectUploadSource(entry, location)
	}
	if err == nil && (isIntactOrAbsent || source != location) {
		if r.options.Direct == nil {
			r.monitor.StartWatch(r.fs, source)
		} else if info, err := r.fs.Lstat(source); err == nil && !r.archival.archived.Contains(entry.ID) { // The upload verifies it.
			return source, vfs.GetStamp(info), true, nil
		}
		stamp, isIntact, err = r.verifyUpload(entry, source, vfs.Stamp{})
	}
	return source, stamp, isIntact, err
}

// uploadFile runs the hook and checks what it has read. file.Destination is location or an upload copy.
func (r *run) uploadFile(ctx context.Context, file Notification, location string, verifiedStamp vfs.Stamp) (err error) {
	if r.options.Direct != nil {
		return r.uploadDirectly(ctx, file)
	}
	original := r.prepareUploadCopy(file)
	defer func() { r.reviewUploadCopy(ctx, file, location, original, err) }()
	r.deliveries.MarkUploading(file.ID, !file.IsMissing)
	if r.withoutLock(func() { err = r.notifyWithinTerm(ctx, file) }); err != nil || file.IsMissing {
		return err
	}
	if err := r.checkUploadedContent(file, location, verifiedStamp); err != nil {
		return fmt.Errorf("verify the file after the hook: %w", err)
	}
	r.hasRemovedFile = r.hasRemovedFile || file.Destination != location
	if r.hasRemovedFile {
		r.removedIDs = append(r.removedIDs, file.ID)
	}
	return nil
}

// checkUploadedContent returns [delivery.ErrChanged] if the hook, which has succeeded, may have read other bytes than the
// verified ones. A hook may delete the file, or leave a symbolic link or a stub in its place.
func (r *run) checkUploadedContent(file Notification, location string, verifiedStamp vfs.Stamp) error {
	var evidence vfs.ChangeEvidence
	r.withoutLock(func() {
		evidence = r.monitor.FinishWatch(func(original io.ReaderAt) bool {
			digest := sha256.New()
			// The hook has succeeded, so a shutdown waits for this hash instead of discarding that result.
			_, err := io.Copy(digest, io.NewSectionReader(original, 0, file.SizeBytes))
			return err == nil && [sha256.Size]byte(digest.Sum(nil)) == file.SHA256
		})
	})
	if evidence == vfs.ChangeUnverifiable {
		if file.Destination == location {
			return errUnverifiable
		}
		evidence = vfs.ChangeUnread // Only the hook knows the upload copy, so it was the writer.
	}
	if evidence == vfs.ChangeRead { // A write through a mapping can leave the stamp unchanged.
		verifiedStamp = vfs.Stamp{}
	}
	stamp, isIntact, err := r.verifyUpload(file.Entry, file.Destination, verifiedStamp)
	isPresent := isIntact && stamp != vfs.Stamp{}
	switch {
	case err != nil:
		return err
	case evidence == vfs.ChangeRead && !isPresent:
		return delivery.ErrChanged
	case evidence == vfs.ChangeRead && !r.changedDuringRun.Contains(file.ID): // If it happens again, the hook itself does it.
		r.changedDuringRun = r.changedDuringRun.Union(custody.NewIDSet(file.ID))
		return delivery.ErrChanged
	case !isIntact && evidence != vfs.ChangeUnread:
		if info, err := r.fs.Lstat(file.Destination); err != nil || info.Mode().Type() != fs.ModeSymlink {
			return delivery.ErrChanged
		}
	}
	r.hasRemovedFile = r.hasRemovedFile || !isPresent
	if !isIntact && file.Destination == location {
		r.deliveries.RecordStub(file.Entry, location)
	} else if !isIntact {
		r.deliveries.RecordRepeatedStub(file.Entry, location, file.Destination)
	}
	return nil
}

// verifyUpload reports whether the file at location is absent or has the SHA-256 of entry. It does not hash a file
// that still has verifiedStamp. The returned stamp precedes the hash, and is zero for an absent file.
func (n *Notifier) verifyUpload(entry *history.Entry, location string, verifiedStamp vfs.Stamp) (stamp vfs.Stamp, isIntact bool, err error) {
	info, err := n.fs.Lstat(location)
	if err == nil {
		if stamp = vfs.GetStamp(info); stamp == verifiedStamp {
			return stamp, true, nil
		}
		n.withoutLock(func() { isIntact, err = n.tree.HasContent(location, entry, true) })
	}
	if errors.Is(err, fs.ErrNotExist) || tree.IsNameConflict(err) {
		return vfs.Stamp{}, true, nil
	}
	return stamp, isIntact, err
}
