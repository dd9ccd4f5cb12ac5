package vfs

// A TornRenameDetector is an [FS] that can write the two directories of a rename separately, as ext4 without a journal does.
// After a power loss, a file whose rename was not yet synced then has both names or neither.
type TornRenameDetector interface {
	// MayHaveTornRenames reports whether such a power loss may have followed the last write of the file at path.
	MayHaveTornRenames(path string) bool
}

// MayHaveTornRenames returns false unless fileSystem is a [TornRenameDetector].
func MayHaveTornRenames(fileSystem FS, path string) bool {
	detector, canDetect := fileSystem.(TornRenameDetector)
	return canDetect && detector.MayHaveTornRenames(path)
}

func (f *injectedFS) MayHaveTornRenames(path string) bool { return MayHaveTornRenames(f.inner, path) }
