package vfs

import "golang.org/x/sys/unix"

// prefetchStepBytes is the default read-ahead window, to which the kernel may cut each request.
const prefetchStepBytes = 128 << 10

func (f *osFile) prefetch(sizeBytes int64) {
	_ = f.useDescriptor(func(descriptor int) (err error) { // The reads report any error.
		for offset := int64(0); offset < sizeBytes && err == nil; offset += prefetchStepBytes {
			err = unix.Fadvise(descriptor, offset, prefetchStepBytes, unix.FADV_WILLNEED)
		}
		return err
	})
}
