package store

import (
	"context"

	"golang.org/x/sync/semaphore"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// The inputs that are being accepted may take these fractions of the process's descriptors. Urgent
// files have their own, so that they never wait for large ones.
const (
	descriptorDivisor       = 4
	urgentDescriptorDivisor = 16
)

// newDescriptorShare returns a semaphore for a fraction of RLIMIT_NOFILE.
func newDescriptorShare(divisor uint64) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(vfs.GetDescriptorShare(divisor)))
}

func (s *Station) acquireDescriptor(ctx context.Context, priority manifest.Priority) (release func(), err error) {
	descriptors := s.descriptors
	if priority == manifest.PriorityUrgent {
		descriptors = s.urgentDescriptors
	}
	return func() { descriptors.Release(1) }, descriptors.Acquire(ctx, 1)
}
