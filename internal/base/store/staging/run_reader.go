package staging

import "courier/internal/storage/vfs"

// A RunReader keeps the page cache up to a run and a half ahead of sequential reads. With the kernel's own read-ahead, a hard disk
// would seek for each 128 KiB while it has other work. It is not safe for concurrent use.
type RunReader struct {
	vfs.File
	// The latest read began at offset, and the bytes from there to prefetchedEnd have been requested.
	offset, prefetchedEnd int64
}

func (r *RunReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset < r.offset || offset > r.prefetchedEnd {
		r.prefetchedEnd = offset
	}
	if r.offset = offset; r.prefetchedEnd-offset < RunBytes/2 {
		vfs.Prefetch(r.File, r.prefetchedEnd, RunBytes)
		r.prefetchedEnd += RunBytes
	}
	return r.File.ReadAt(data, offset)
}
