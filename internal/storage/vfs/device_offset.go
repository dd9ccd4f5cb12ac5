package vfs

// A deviceOffsetFinder is a [File] whose file system may tell where its blocks are.
type deviceOffsetFinder interface{ findDeviceOffset() uint64 }

// FindDeviceOffset returns the offset of the first block of file on its device, or 0 if that is unknown or not yet allocated.
// It serves only to order requests.
func FindDeviceOffset(file File) uint64 {
	if finder, canFind := file.(deviceOffsetFinder); canFind {
		return finder.findDeviceOffset()
	}
	return 0
}

func (f *injectedFile) findDeviceOffset() uint64 { return FindDeviceOffset(f.inner) }
