// Package upload runs the delivery hook for each delivered file, and records which files it has archived.
package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/idfile"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	provisionalFileName = "notified-unconfirmed"
	// SaveInterval bounds the notifications that a crash repeats, for files that the hook has left in place.
	SaveInterval         = time.Second
	minNotificationRetry = time.Second
	MaxNotificationRetry = time.Minute
	// MaxConsecutiveFailures pauses the retries, so a broken hook does not run for every pending file each minute.
	MaxConsecutiveFailures = 8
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
		uploadPath = path.Base(tree.Layout{}.GetVersionPath(n.Entry).Relative)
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

// Options configures [New].
type Options struct {
	FS         vfs.FS
	Layout     tree.Layout
	Tree       *tree.Tree
	Deliveries *delivery.Registry
	Restore    delivery.RestoreState
	Now        func() fleet.Time
	Logger     *slog.Logger
	// GetAvailableBytes returns the free space of the output disk beyond the reserves.
	GetAvailableBytes func() int64
	Hook
}

// Hook describes the delivery hook.
type Hook struct {
	// Notify, if not nil, is called for one durably delivered file at a time, and for each until it
	// succeeds, also across restarts. It delays only a delivery that would move or replace that file.
	Notify func(context.Context, Notification) error
	// ReportArchival, if not nil, receives the results of Notify at the start and whenever they may have changed.
	ReportArchival func(custody.Archival)
	// IsArchivalRequired is [custody.Archival.IsRequired], which a replaced base learns from the fleet.
	IsArchivalRequired bool
}

// A Notifier follows the history and calls [Hook.Notify].
type Notifier struct {
	options    Options
	fs         vfs.FS
	layout     tree.Layout
	tree       *tree.Tree
	deliveries *delivery.Registry
	history    *history.History
	logger     *slog.Logger
	lifetime   context.Context
	status     atomic.Pointer[Status]

	file     idfile.File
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
	savedProvisional idfile.Set
	archival         archivalProgress
}

// Status is the state of the hook that an operator monitors.
type Status struct {
	// Err is the latest unresolved error of [Hook.Notify], or nil.
	Err error
	// PendingCount counts the deliveries that were pending after the latest attempt.
	PendingCount int
}

// New returns a notifier that runs from [Notifier.Start] until lifetime ends.
func New(lifetime context.Context, options Options) *Notifier {
	n := &Notifier{
		options: options, fs: options.FS, layout: options.Layout, tree: options.Tree, deliveries: options.Deliveries,
		logger: options.Logger, lifetime: lifetime,
	}
	n.status.Store(&Status{})
	return n
}

// GetStatus is safe for concurrent use.
func (n *Notifier) GetStatus() Status { return *n.status.Load() }

// ResetLostProgress announces every delivery again if the delivery log is lost and the index
// has no replica of the progress. It must run before the delivery log is restored.
func (n *Notifier) ResetLostProgress() error {
	file := n.deliveries.LocateIDFile(delivery.NotifiedFileName)
	exists, err := tree.ExistsAny(n.fs, append(file.Paths, n.layout.GetDeliveryLogPath())...)
	if exists || err != nil || n.options.Notify == nil {
		return err
	}
	return idfile.Locate(n.fs, delivery.NotifiedFileName, n.layout.IndexDirectory).SaveIDs(custody.IDSet{})
}

// Start resumes notifications, on a goroutine of workers. If the base has never had a hook, they start with the next delivery.
// If every replica of the progress is damaged or lost, they start with the first.
func (n *Notifier) Start(workers *sync.WaitGroup) error {
	n.history = n.deliveries.History()
	file := n.deliveries.LocateIDFile(delivery.NotifiedFileName)
	if n.options.Notify == nil {
		return n.reportMissingHook()
	}
	n.deliveries.RequireHook()
	notified, exists, err := file.LoadIDs()
	switch {
	case err != nil:
		return err
	case exists || n.options.IsArchivalRequired:
		err = file.RepairReplicas(notified)
	default:
		notified = n.deliveries.ListDelivered()
		err = file.SaveIDs(notified)
	}
	if err != nil {
		return err
	}
	n.file, n.notified, n.isSaved = file, notified, true
	if err := n.savedProvisional.OpenFile(n.deliveries.LocateIDFile(provisionalFileName)); err != nil {
		return err
	}
	n.provisional = *n.savedProvisional.Load()
	if err := errors.Join(n.archival.openSets(n, notified, exists), n.loadUploadCopies()); err != nil {
		return err
	}
	workers.Go(func() { n.run(n.lifetime) })
	return nil
}

func (n *Notifier) saveProgress() error {
	if n.isSaved {
		return nil
	}
	if err := n.archival.saveSets(); err != nil { // first, because the hook does not run again for a notified file
		return err
	}
	err := n.file.SaveIDs(n.notified)
	if !n.provisional.Equal(*n.savedProvisional.Load()) {
		err = cmp.Or(err, n.savedProvisional.AddIDs(n.provisional))
	}
	n.isSaved = err == nil
	n.hasUnsavedRemoval = n.hasUnsavedRemoval && !n.isSaved
	return err
}

// run announces one delivered file at a time until ctx ends.
func (n *Notifier) run(ctx context.Context) {
	defer n.monitor.Close()
	saveBackoff := concurrency.Backoff{Min: minNotificationRetry, Max: MaxNotificationRetry}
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
		case <-n.deliveries.Events:
		case <-retry:
		case <-rescan:
		case <-save:
		}
	}
}

func (n *Notifier) findPending() custody.IDSet {
	return n.deliveries.ListDelivered().Subtract(n.notified).Subtract(n.provisional.Intersect(n.deliveries.ListUnconfirmed()))
}

// selectNextFile returns a due retry, or else the next file that has not failed.
func (n *Notifier) selectNextFile() (id manifest.FileID, exists bool) {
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
func (n *Notifier) notifyPending(ctx context.Context) (lastErr error) {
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
			n.logger.Warn("delivery hook failed", "file", id, "error", err)
			continue
		case isUnconfirmed:
			n.provisional = n.provisional.Union(custody.NewIDSet(id))
		default:
			n.notified = n.notified.Union(custody.NewIDSet(id))
			n.releaseUploadCopy(id)
		}
		n.isSaved = false
		n.retries.recordSuccess(id)
		if n.hasUnsavedRemoval || time.Since(savedAt) >= SaveInterval {
			lastErr, savedAt = cmp.Or(n.saveProgress(), lastErr), time.Now()
		}
	}
	return lastErr
}

func (n *Notifier) notifyFile(ctx context.Context, id manifest.FileID) (isUnconfirmed bool, err error) {
	err = n.deliveries.UsePinned(id, func(entry *history.Entry) error {
		defer n.archival.shareUploaded(n.notified)
		wasUploaded := n.archival.uploadedUnconfirmed.Load().Contains(id)
		if !n.deliveries.HasFile(entry) {
			return n.archival.recordResult(entry, wasUploaded)
		}
		location, isIntact, err := n.deliveries.FindDelivered(entry)
		if err == nil && wasUploaded && n.deliveries.HasUploadCopy(id) { // The copy is of use only for a run as current.
			var isCurrent bool
			if isCurrent, isUnconfirmed, err = n.deliveries.CheckCurrent(entry, location); err == nil && !isCurrent {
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
			n.logger.Warn("delivery hook skipped, because the file was changed after its delivery", "file", id, "destination", location.String())
			if wasUploaded && n.deliveries.IsStub(entry, location.String()) { // Only a resend can supply the run as current.
				if isCurrent, isUndecided, err := n.deliveries.CheckCurrent(entry, location); isCurrent || isUndecided || err != nil {
					return err
				}
			}
			return n.archival.recordResult(entry, wasUploaded)
		}
		notification := Notification{Entry: entry, Destination: source, IsMissing: stamp == vfs.Stamp{}}
		notification.IsCurrent, isUnconfirmed, err = n.deliveries.CheckCurrent(entry, location)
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
			return n.archival.uploadedUnconfirmed.AddIDs(custody.NewIDSet(id))
		}
		return n.archival.recordResult(entry, true)
	})
	return isUnconfirmed, err
}

// watchUploadSource selects the file for the hook, starts n.monitor and verifies that file. isIntactOrAbsent describes location.
func (n *Notifier) watchUploadSource(entry *history.Entry, location string, isIntactOrAbsent bool) (source string, stamp vfs.Stamp, isIntact bool, err error) {
	if source = location; !isIntactOrAbsent || n.tree.IsAbsent(location) {
		source, err = n.selectUploadSource(entry, location)
	}
	if err == nil && (isIntactOrAbsent || source != location) {
		n.monitor.StartWatch(n.fs, source)
		stamp, isIntact, err = n.verifyUpload(entry, source, vfs.Stamp{})
	}
	return source, stamp, isIntact, err
}

// uploadFile runs the hook and checks what it has read. file.Destination is location or an upload copy.
func (n *Notifier) uploadFile(ctx context.Context, file Notification, location string, verifiedStamp vfs.Stamp) (err error) {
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
func (n *Notifier) runHook(ctx context.Context, notification Notification) error {
	n.deliveries.SetUploading(!notification.IsMissing)
	if !n.isSaved {
		hasSaved := make(chan struct{})
		timer := time.AfterFunc(SaveInterval, func() {
			defer close(hasSaved)
			_ = n.saveProgress() // The next save repeats and reports a failure.
		})
		defer func() {
			if !timer.Stop() {
				<-hasSaved
			}
		}()
	}
	return n.options.Notify(ctx, notification)
}

// checkUploadedContent returns [delivery.ErrChanged] if the hook, which has succeeded, may have read other bytes than the
// verified ones. A hook may delete the file, or leave a symbolic link or a stub in its place.
func (n *Notifier) checkUploadedContent(file Notification, location string, verifiedStamp vfs.Stamp) error {
	evidence := n.monitor.FinishWatch(func(original io.ReaderAt) bool {
		digest := sha256.New()
		// The hook has succeeded, so a shutdown waits for this hash instead of discarding that result.
		_, err := io.Copy(digest, io.NewSectionReader(original, 0, file.SizeBytes))
		return err == nil && [sha256.Size]byte(digest.Sum(nil)) == file.SHA256
	})
	if evidence == vfs.ChangeRead { // A write through a mapping can leave the stamp unchanged.
		verifiedStamp = vfs.Stamp{}
	}
	stamp, isIntact, err := n.verifyUpload(file.Entry, file.Destination, verifiedStamp)
	isPresent := isIntact && stamp != vfs.Stamp{}
	switch {
	case err != nil:
		return err
	case evidence == vfs.ChangeRead && !isPresent:
		return delivery.ErrChanged
	case evidence == vfs.ChangeRead && !n.changedDuringRun.Contains(file.ID): // If it happens again, the hook itself does it.
		n.changedDuringRun = n.changedDuringRun.Union(custody.NewIDSet(file.ID))
		return delivery.ErrChanged
	case !isIntact && evidence != vfs.ChangeUnread:
		if info, err := n.fs.Lstat(file.Destination); err != nil || info.Mode().Type() != fs.ModeSymlink {
			return delivery.ErrChanged
		}
	}
	n.hasUnsavedRemoval = n.hasUnsavedRemoval || !isPresent
	if !isIntact && file.Destination == location {
		n.deliveries.RecordStub(file.Entry, location)
	} else if !isIntact {
		n.deliveries.RecordRepeatedStub(file.Entry, location, file.Destination)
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
		isIntact, err = n.tree.HasContent(location, entry, true)
	}
	if errors.Is(err, fs.ErrNotExist) || tree.IsNameConflict(err) {
		return vfs.Stamp{}, true, nil
	}
	return stamp, isIntact, err
}

// updateStatus keeps the latest error until nothing is pending.
func (n *Notifier) updateStatus(err error) {
	n.archival.shareUploaded(n.notified)
	status := Status{err, int(n.findPending().Len())}
	if err == nil && status.PendingCount > 0 {
		status.Err = n.GetStatus().Err
	}
	n.deliveries.SetNotified(n.notified)
	n.status.Store(&status)
}
