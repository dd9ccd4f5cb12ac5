package watch

import (
	"context"
	"io/fs"
	"sync/atomic"
	"time"

	"courier/internal/storage/vfs"
)

const (
	// stallTimeout limits a read, and its wait for the device, in the first attempt of [TimeoutFS.RetryStalled].
	stallTimeout = 2 * time.Second
	// A device stays slow for slowPeriod after a stall, and after each further read that takes slowReadDuration.
	slowPeriod       = 10 * time.Second
	slowReadDuration = 400 * time.Millisecond
)

// A stallView is a [TimeoutFS] whose reads time out early, or at once on a slow device.
type stallView struct {
	*TimeoutFS
	// stalled is nil until an operation has done so. It is closed when that has returned or has timed out for good.
	stalled atomic.Pointer[chan struct{}]
}

// RetryStalled implements [ingest.StallRetrier]. The files of a slow device take turns, so that they hold
// few of the resources that they share with other sources, and each gets the full timeout.
func (t *TimeoutFS) RetryStalled(ctx context.Context, path string, isUrgent bool, attempt func(vfs.FS) error) error {
	d, err := t.findDevice(path)
	if err != nil {
		return err
	}
	if !d.isSlow() {
		view := &stallView{TimeoutFS: t}
		err := attempt(view)
		stalled := view.stalled.Load()
		if err == nil || stalled == nil {
			return err
		}
		select {
		case <-*stalled:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	turns := d.turns
	if isUrgent {
		turns = d.urgentTurns
	}
	if err := t.waitForDevice(ctx, d, path, turns, nil); err != nil {
		return err
	}
	defer turns.Release()
	return attempt(t)
}

// waitForDevice sends to turns or receives from granted, whichever is not nil. It waits for as long as the device answers.
func (t *TimeoutFS) waitForDevice(ctx context.Context, d *device, path string, turns chan<- struct{}, granted <-chan struct{}) error {
	isHung, hung := d.watchHang()
	var probeEnded <-chan time.Time
	if isHung { // The first in line shows whether the device is back, or only one file hangs.
		probeEnded = time.After(min(stallTimeout, t.timeout))
	}
	for {
		select {
		case turns <- struct{}{}:
			return nil
		case <-granted:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-probeEnded:
			if isHung, _ = d.watchHang(); !isHung {
				continue
			}
		case <-hung:
		case <-t.stopped:
		}
		t.timeoutCount.Add(1)
		return newTimeoutError(path)
	}
}

func (v *stallView) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := v.TimeoutFS.OpenFile(path, flag, mode)
	if err == nil {
		file.(*timeoutFile).view = v
	}
	return file, err
}

// noteStall calls settle in the background, and lets the next attempt start afterwards.
func (v *stallView) noteStall(settle func()) {
	stalled := make(chan struct{})
	v.stalled.CompareAndSwap(nil, &stalled)
	go func() {
		defer close(stalled)
		settle()
	}()
}

// callOnFile is [callWithTimeout] for an operation on f other than a read.
func callOnFile[Result any](f *timeoutFile, operation func() (Result, error)) (Result, error) {
	t := f.fileSystem
	if f.view == nil {
		return callWithTimeout(t, f.path, operation)
	}
	result, returned, err := callWithin(t, waitLimit{timeout: min(stallTimeout, t.timeout)}, f.path, operation)
	if returned != nil {
		f.device.markSlow()
		f.view.noteStall(func() { t.waitUntilDone(returned, waitLimit{timeout: t.timeout}) })
	}
	return result, err
}

// callRead is [callWithTimeout] for an operation that reads up to sizeBytes from d. view may be nil.
func callRead[Result any](t *TimeoutFS, d *device, view *stallView, path string, sizeBytes int, operation func() (Result, error)) (zero Result, _ error) {
	fullLimit := waitLimit{t.timeout, d.getLastLateReturn}
	ctx, limit := context.Background(), fullLimit
	if view != nil {
		if d.isSlow() {
			view.noteStall(func() {})
			return zero, newTimeoutError(path)
		}
		limit = waitLimit{timeout: min(stallTimeout, t.timeout)}
	}
	slot := d.requestSlot(sizeBytes)
	if slot.granted != nil {
		if view != nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, limit.timeout, newTimeoutError(path))
			defer cancel()
		}
		if err := t.waitForDevice(ctx, d, path, nil, slot.granted); err != nil {
			if slot.release(); ctx.Err() != nil {
				d.markSlow()
				view.noteStall(func() {})
			}
			return zero, err
		}
	}
	result, returned, err := callWithin(t, limit, path, func() (Result, error) {
		defer slot.finish(fullLimit.timeout)
		return operation()
	})
	switch {
	case returned == nil: // The operation has returned, or path is blocked.
		if isTimeout(err) {
			slot.release()
		}
	case view == nil:
		slot.giveUp()
	default:
		d.markSlow()
		view.noteStall(func() {
			if !t.waitUntilDone(returned, fullLimit) {
				slot.giveUp()
			}
		})
	}
	return result, err
}
