package upload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"courier/internal/custody"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// maxOutageRetry is the longest pause between two attempts to reach the remote.
	maxOutageRetry = 15 * time.Second
	// urgentShare reserves further slots for urgent files, as a fraction of [Hook.Concurrency].
	urgentShare = 4
	// largeRunCount files that exceed the window are uploaded at once.
	largeRunCount = 4
	// maxRemovingCount runs may wait for the save that precedes a removal. They take no slot, so slow fsyncs do not idle the link.
	maxRemovingCount = 1024
)

var (
	// ErrUnavailable reports that no file can be uploaded now.
	ErrUnavailable = errors.New("the remote is unavailable")
	// ErrNotIntact reports that the bytes at [Notification.Destination] do not have the recorded SHA-256.
	ErrNotIntact = errors.New("the file does not have its recorded content")
)

// Direct describes a [Hook.Notify] that is no foreign program. That verifies what it reads and never changes the file, so
// it needs neither a monitor nor an upload copy. It may return [ErrUnavailable] and [ErrNotIntact].
type Direct struct {
	// RemovesFiles deletes each file once its archival is durable.
	RemovesFiles bool
	Uploader
}

// An Uploader has the connections of [Direct].
type Uploader interface {
	// GetWindowBytes returns how many bytes keep the link busy. More runs would only delay newer versions of their paths.
	GetWindowBytes() int64
	// CheckRemote returns nil once an outage has ended.
	CheckRemote(context.Context) error
	// Close follows the last run.
	Close()
}

// hasFreeSlot reports whether a run may start.
func (n *Notifier) hasFreeSlot(isUrgent bool) bool {
	direct, limit, uploadingCount := n.options.Direct, n.options.Concurrency, len(n.runs)-n.removingCount
	switch {
	case direct == nil:
		return len(n.runs) < limit
	case n.hasOutage || n.removingCount >= maxRemovingCount:
		return false
	case isUrgent:
		return uploadingCount <= limit+limit/urgentShare
	}
	return uploadingCount < limit && n.runningBytes < 2*direct.GetWindowBytes()
}

// computeLoad returns what the run for entry adds to runningBytes.
func (n *Notifier) computeLoad(entry *history.Entry) int64 {
	if n.options.Direct == nil {
		return 0
	}
	return min(entry.SizeBytes, 2*n.options.Direct.GetWindowBytes()/largeRunCount)
}

// uploadDirectly takes the place of uploadFile.
func (r *run) uploadDirectly(ctx context.Context, file Notification) (err error) {
	if file.IsMissing || r.archival.archived.Contains(file.ID) { // A crash has preceded the removal.
		return nil
	}
	file.RecordRefusal = func() error { return r.refused.AddIDs(custody.NewIDSet(file.ID)) }
	r.withoutLock(func() {
		var rivals []*history.Entry
		if file.IsCurrent {
			rivals, err = r.history.ListRivals(file.PathKey())
		}
		if file.MayConflict, file.IsDelivered = len(rivals) > 0, r.history.Contains; err == nil {
			err = r.options.Notify(ctx, file)
		}
	})
	return err
}

// removeArchived deletes the file of entry, which had stamp before its upload, unless it has been changed.
// The file is not yet in notified, so a crash repeats this.
func (r *run) removeArchived(entry *history.Entry, location string, stamp vfs.Stamp) (err error) {
	if r.options.Direct == nil || !r.options.Direct.RemovesFiles {
		return nil
	}
	r.removingCount++
	defer func() { r.removingCount-- }()
	r.runEnded.Notify()
	r.deliveries.MarkUploading(entry.ID, true)
	r.archival.shareUploaded()
	r.withoutLock(func() { err = r.saveArchival() })
	if err != nil && !vfs.IsNoSpace(err) { // Only the removal frees the space. A crash then costs a resend.
		return fmt.Errorf("record the upload: %w", err)
	}
	r.hasRemovedFile = err != nil
	r.withoutLock(func() {
		info, statErr := r.fs.Lstat(location)
		isIntact := statErr == nil && vfs.GetStamp(info) == stamp
		if err = nil; statErr == nil && !isIntact {
			isIntact, err = r.tree.HasContent(location, entry, true)
		}
		if isIntact {
			err = r.fs.Remove(location)
		}
	})
	return err
}

// saveArchival lets the runs that end during one save share the next. It requires that mutex is free.
func (r *run) saveArchival() error {
	r.archivalSaveMutex.Lock()
	defer r.archivalSaveMutex.Unlock()
	if r.archival.savedArchived.Load().Contains(r.id) {
		return nil
	}
	r.mutex.Lock()
	archived := r.archival.archived
	r.mutex.Unlock()
	return r.archival.savedArchived.AddIDs(archived)
}

// waitOutOutage keeps all other runs from starting until the remote answers, so an outage neither pins files nor walks
// through the backlog. The file of r keeps its position in the queue.
func (r *run) waitOutOutage(ctx context.Context, err error) {
	r.retries.forgetFile(r.id)
	if r.hasOutage {
		return
	}
	r.hasOutage = true
	defer func() { r.hasOutage = false }()
	r.logger.Warn("uploads are paused", "error", err)
	for backoff := (concurrency.Backoff{Min: minNotificationRetry, Max: maxOutageRetry}); err != nil && ctx.Err() == nil; {
		r.lastErr = err
		r.runEnded.Notify()
		r.withoutLock(func() {
			select {
			case <-ctx.Done():
			case <-time.After(backoff.NextDelay()):
				err = r.options.Direct.CheckRemote(ctx)
			}
		})
	}
	if err == nil {
		r.logger.Info("uploads are resumed")
	}
}
