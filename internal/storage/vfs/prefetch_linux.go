package vfs

import "golang.org/x/sys/unix"

// The kernel may cut each request to prefetchStepBytes, the default read-ahead window. Where it does not, the first step
// requests maxPrefetchBytes from the device at once, and the next ones find their pages.
const (
	prefetchStepBytes = 128 << 10
	maxPrefetchBytes  = 2 << 20
)

func (f *osFile) prefetch(offset, sizeBytes int64) {
	_ = f.useDescriptor(func(descriptor int) (err error) { // The reads report any error.
		for start := int64(0); start < sizeBytes && err == nil; start += prefetchStepBytes {
			err = unix.Fadvise(descriptor, offset+start, min(maxPrefetchBytes-start%maxPrefetchBytes, sizeBytes-start), unix.FADV_WILLNEED)
		}
		return err
	})
}
