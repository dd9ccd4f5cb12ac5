package base

import (
	"context"
	"sync"
	"time"

	"courier/internal/base/store"
	"courier/internal/base/store/upload"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// maxGrowthDuration exceeds the time for which a file grows without a version, with the default max_delay.
const maxGrowthDuration = 48 * time.Hour

// An archiver is the operator's program or the built-in uploader.
type archiver interface {
	// UploadFile gets a delivered file. replacesGrowing reports that it may outdate a file of UploadGrowing.
	UploadFile(ctx context.Context, file upload.Notification, replacesGrowing bool) error
	UploadGrowing(ctx context.Context, file upload.Notification) error
}

// A deliveryHook gives its archiver one file of a path at a time, whether delivered or growing.
type deliveryHook struct {
	archiver archiver
	// earlierGrowthEnd is the modification time up to which an earlier process or base may have announced a
	// file as growing.
	earlierGrowthEnd time.Time

	mutex   sync.Mutex                        // guards the fields below, and is free while the archiver runs
	running map[history.PathKey]chan struct{} // closed when the run for a path ends
	// announcedGrowth has the newest increment that the archiver has got of each path since its last delivery.
	announcedGrowth map[history.PathKey]manifest.FileID
}

func newDeliveryHook(target archiver) *deliveryHook {
	return &deliveryHook{archiver: target, running: map[history.PathKey]chan struct{}{}, announcedGrowth: map[history.PathKey]manifest.FileID{}}
}

// lockPath waits until no other run has path. It returns with h.mutex held.
func (h *deliveryHook) lockPath(path history.PathKey) (unlock func()) {
	h.mutex.Lock()
	for other := h.running[path]; other != nil; other = h.running[path] {
		h.mutex.Unlock()
		<-other
		h.mutex.Lock()
	}
	h.running[path] = make(chan struct{})
	return func() {
		close(h.running[path])
		delete(h.running, path)
		h.mutex.Unlock()
	}
}

func (h *deliveryHook) withoutLock(operation func() error) error {
	h.mutex.Unlock()
	defer h.mutex.Lock()
	return operation()
}

func (h *deliveryHook) announceFile(ctx context.Context, file upload.Notification) error {
	defer h.lockPath(file.PathKey())()
	_, wasAnnounced := h.announcedGrowth[file.PathKey()]
	replacesGrowing := file.IsCurrent && (wasAnnounced || file.ModTime.Before(h.earlierGrowthEnd))
	err := h.withoutLock(func() error { return h.archiver.UploadFile(ctx, file, replacesGrowing) })
	if err == nil && replacesGrowing {
		delete(h.announcedGrowth, file.PathKey()) // If the path has newer bytes, the archiver gets them again.
	}
	return err
}

// announceGrowth gives the archiver file, unless that has succeeded before or isGrowing returns false.
// No delivery of its path is announced between that call and the end of the run.
func (h *deliveryHook) announceGrowth(ctx context.Context, file store.GrowingFile, isGrowing func() bool) error {
	defer h.lockPath(file.PathKey())()
	if h.announcedGrowth[file.PathKey()] == file.ID || !isGrowing() {
		return nil
	}
	file.IsUnfinished = true
	h.announcedGrowth[file.PathKey()] = manifest.FileID{} // Even a run that fails may leave a copy.
	err := h.withoutLock(func() error {
		return h.archiver.UploadGrowing(ctx, upload.Notification{Entry: &file.Entry, Destination: file.Location})
	})
	if err != nil && isGrowing() {
		return err
	}
	h.announcedGrowth[file.PathKey()] = file.ID
	return nil
}
