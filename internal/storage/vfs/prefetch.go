package vfs

// Prefetch starts to read sizeBytes of file from offset into the page cache, and does not wait for them. The device gets
// the requests of consecutive calls in their order. It is a hint, which only files of [OS] on Linux take.
func Prefetch(file File, offset, sizeBytes int64) {
	if file, canPrefetch := file.(interface{ prefetch(offset, sizeBytes int64) }); canPrefetch {
		file.prefetch(offset, sizeBytes)
	}
}

func (f *injectedFile) prefetch(offset, sizeBytes int64) { Prefetch(f.inner, offset, sizeBytes) }
