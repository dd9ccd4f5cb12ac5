package vfs

// Prefetch starts to read the first sizeBytes of file into the page cache, and does not wait for them. The device gets
// the requests of consecutive calls in their order. It is a hint, which only files of [OS] on Linux take.
func Prefetch(file File, sizeBytes int64) {
	if file, canPrefetch := file.(interface{ prefetch(sizeBytes int64) }); canPrefetch {
		file.prefetch(sizeBytes)
	}
}
