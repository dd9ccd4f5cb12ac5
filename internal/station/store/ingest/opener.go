// Package ingest reads the sources of a station. It gives each a content that it has had at one instant, although
// other programs write it, and it survives file systems that hang. It knows nothing of what the station stores.
package ingest

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/semaphore"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	// The inputs that are being accepted may take these fractions of the process's descriptors. Urgent
	// files have their own, so that they never wait for large ones.
	descriptorDivisor       = 4
	urgentDescriptorDivisor = 16
	// maxProcessorSlots is more than the mutexes of the store can keep busy.
	maxProcessorSlots = 8
)

// Opener opens sources. It is safe for concurrent use.
type Opener struct {
	// MaxFileBytes is the size above which a source is refused with [ErrTooLarge].
	MaxFileBytes int64

	fileSystem                                     vfs.FS
	directory                                      string
	descriptors, urgentDescriptors, processorSlots *semaphore.Weighted
}

// NewOpener returns an opener that keeps its scratch file in directory. fileSystem is also the default of [Request.FS].
func NewOpener(fileSystem vfs.FS, directory string, maxFileBytes int64) *Opener {
	return &Opener{
		MaxFileBytes: maxFileBytes, fileSystem: fileSystem, directory: directory,
		descriptors:       semaphore.NewWeighted(int64(vfs.GetDescriptorShare(descriptorDivisor))),
		urgentDescriptors: semaphore.NewWeighted(int64(vfs.GetDescriptorShare(urgentDescriptorDivisor))),
		processorSlots:    semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxProcessorSlots))),
	}
}

func (o *Opener) acquireDescriptor(ctx context.Context, priority manifest.Priority) (release func(), err error) {
	descriptors := o.descriptors
	if priority == manifest.PriorityUrgent {
		descriptors = o.urgentDescriptors
	}
	return func() { descriptors.Release(1) }, descriptors.Acquire(ctx, 1)
}

// UseInput calls use with a consistent content of the source of request, more than once if that changes or stalls.
func (o *Opener) UseInput(ctx context.Context, request Request, use func(*Input) error) error {
	releaseDescriptor, err := o.acquireDescriptor(ctx, request.Priority)
	if err != nil {
		return err
	}
	if in, err := o.readShortInput(ctx, request); in != nil || err != nil {
		if releaseDescriptor(); err != nil {
			return err
		}
		return o.useShortInput(in, use)
	}
	defer releaseDescriptor()
	return o.useSource(ctx, request, func(in *Input) error {
		if err := o.checkSize(in); err != nil {
			return err
		}
		return o.useConsistent(in, use)
	})
}

func (o *Opener) checkSize(in *Input) error {
	if in.Info.Size() > o.MaxFileBytes {
		return fmt.Errorf("%w: %d bytes exceed max_file_bytes=%d", ErrTooLarge, in.Info.Size(), o.MaxFileBytes)
	}
	return nil
}
