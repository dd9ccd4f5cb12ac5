package base

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/base/store"
	"courier/internal/base/store/upload"
	"courier/internal/base/uploader"
	"courier/internal/custody"
	"courier/internal/format/display"
	"courier/internal/node"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
)

const uploadSampleInterval = 2 * time.Second

// uploadMeter measures the built-in uploader.
type uploadMeter struct {
	// backlog and its size belong to sampleUploads.
	backlog      custody.IDSet
	backlogBytes int64

	startErr atomic.Pointer[error] // of checkUploader

	mutex sync.Mutex
	uploader.Meter
}

// checkUploader probes the remote until that succeeds or ctx ends, so that a wrong setting shows before the first delivery.
func (s *Service) checkUploader(ctx context.Context) {
	for backoff := (concurrency.Backoff{Min: time.Second, Max: upload.MaxNotificationRetry}); ctx.Err() == nil; {
		err := s.uploader.CheckRemote(ctx)
		if s.uploadMeter.startErr.Store(&err); err == nil {
			return
		}
		pauseAndWait(ctx, backoff.NextDelay(), nil)
	}
}

// sampleUploads feeds s.uploadMeter until ctx ends. It sleeps while nothing changes.
func (s *Service) sampleUploads(ctx context.Context) {
	if s.uploader == nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.checkUploader(ctx) })
	m := &s.uploadMeter
	for ctx.Err() == nil {
		var changed <-chan struct{}
		s.Node.WithState(func(state *node.State) { changed = state.Changed() })
		backlog, sizeBytes := s.deliveries.ListDelivered().Intersect(s.Node.ListUnarchived()).Subtract(s.deliveries.ListUploaded()), m.backlogBytes
		err := errors.Join( // Each file is read twice in all, however long it waits.
			s.history.VisitInCommitOrder(backlog.Subtract(m.backlog), func(entry *history.Entry) { sizeBytes += entry.SizeBytes }),
			s.history.VisitInCommitOrder(m.backlog.Subtract(backlog), func(entry *history.Entry) { sizeBytes -= entry.SizeBytes }))
		if err == nil { // The history repairs itself.
			m.backlog, m.backlogBytes = backlog, sizeBytes
		}
		m.mutex.Lock()
		m.AddSample(uploader.Sample{Time: time.Time{}.Add(s.Clock.Uptime()), Totals: s.uploader.GetTotals(), BacklogFiles: m.backlog.Len(), BacklogBytes: m.backlogBytes})
		summary, _ := m.Summarize()
		m.mutex.Unlock()
		if !backlog.IsEmpty() || summary.FilesPerSecond > 0 {
			changed = nil
		}
		pauseAndWait(ctx, uploadSampleInterval, changed)
	}
}

// addUploadStatus describes the delivery hook or the uploader.
func (s *Service) addUploadStatus(status *api.Status, summary store.Summary) {
	pending, growingErr := display.FormatCount(summary.UnnotifiedFiles, "file"), s.growingUploadErr.Load()
	hasGrowingErr := growingErr != nil && *growingErr != nil
	switch startErr := s.uploadMeter.startErr.Load(); {
	case summary.NotifyErr != nil && s.uploader == nil:
		status.AddWarning("delivery_hook_failed", "the delivery hook is pending for %s: %v", pending, summary.NotifyErr)
	case summary.NotifyErr != nil:
		status.AddWarning("upload_failed", "the upload is pending for %s: %v", pending, summary.NotifyErr)
	case hasGrowingErr && s.uploader == nil:
		status.AddWarning("delivery_hook_failed", "the delivery hook failed for the growing file %v", *growingErr)
	case hasGrowingErr:
		status.AddWarning("upload_failed", "the upload failed for the growing file %v", *growingErr)
	case startErr != nil && *startErr != nil && s.uploader.GetTotals() == uploader.Totals{}:
		status.AddWarning("upload_failed", "%v", *startErr)
	}
	if s.uploader == nil {
		return
	}
	s.uploadMeter.mutex.Lock()
	defer s.uploadMeter.mutex.Unlock()
	progress, isGrowing := s.uploadMeter.Summarize()
	progress.URL, status.Upload = s.Config.Upload.URL, &progress
	if isGrowing {
		status.AddWarning("upload_behind", "the upload backlog has grown for %s: %s", display.FormatDuration(uploader.GrowthPeriod), progress.Describe())
	}
}
