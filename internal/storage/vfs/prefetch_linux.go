package vfs

import "golang.org/x/sys/unix"

// prefetchStepBytes is the default read-ahead window, to which the kernel may cut each request.
const prefetchStepBytes = 128 << 10

func (f *osFile) prefetch(offset, sizeBytes int64) {
	_ = f.useDescriptor(func(descriptor int) (err error) { // The reads report any error.
		for end := offset + sizeBytes; offset < end && err == nil; offset += prefetchStepBytes {
			err = unix.Fadvise(descriptor, offset, min(prefetchStepBytes, end-offset), unix.FADV_WILLNEED)
		}
		return err
	})
}
