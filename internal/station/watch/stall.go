package watch

import (
	"context"
	"io/fs"
	"time"

	"courier/internal/storage/vfs"
)

// stallTimeouts limit a read in the first attempts of [TimeoutFS.RetryStalled]. The last attempt has the full timeout.
var stallTimeouts = []time.Duration{2 * time.Second, 8 * time.Second}

// hungTimeoutDivisor shortens a stall timeout while another operation hangs, so that a queue of readers drains quickly.
const hungTimeoutDivisor = 20

// A stallView is a [TimeoutFS] whose reads time out early. A read that has done so sends its completion channel to stalled.
type stallView struct {
	*TimeoutFS
	readTimeout time.Duration
	stalled     chan (<-chan struct{})
}

// RetryStalled implements [stationstore.StallRetrier].
func (t *TimeoutFS) RetryStalled(ctx context.Context, attempt func(vfs.FS) error) error {
	for _, timeout := range stallTimeouts {
		view := &stallView{t, min(timeout, t.timeout), make(chan (<-chan struct{}), 1)}
		err := attempt(view)
		if err == nil || len(view.stalled) == 0 {
			return err
		}
		select {
		case <-<-view.stalled:
		case <-ctx.Done():
			return ctx.Err()
		case <-t.stopped:
			return err
		case <-time.After(t.timeout):
			return err
		}
	}
	return attempt(t)
}

func (v *stallView) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := v.TimeoutFS.OpenFile(path, flag, mode)
	if err == nil {
		file.(*timeoutFile).view = v
	}
	return file, err
}

// callOnFile is [callWithTimeout] for an operation on f.
func callOnFile[Result any](f *timeoutFile, operation func() (Result, error)) (Result, error) {
	if f.view == nil {
		return callWithTimeout(f.fileSystem, f.path, operation)
	}
	timeout := f.view.readTimeout
	f.fileSystem.mutex.Lock()
	if len(f.fileSystem.abandoned) > 0 {
		timeout /= hungTimeoutDivisor
	}
	f.fileSystem.mutex.Unlock()
	result, returned, err := callWithin(f.fileSystem, timeout, f.path, operation)
	if returned != nil {
		select {
		case f.view.stalled <- returned:
		default:
		}
	}
	return result, err
}
