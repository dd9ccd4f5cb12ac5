package vfs

import "time"

// An UnjournaledMount is a mount of ext4 without a journal, which writes the blocks of directories in any order. After a power
// loss, a file whose rename was not yet synced can have both names or neither, and a directory that was growing can lack
// names that were synced long before. e2fsck moves the files without a name to LostDirectory.
type UnjournaledMount struct {
	// ID differs for each time that the file system is mounted.
	ID            string
	DevicePath    string
	LostDirectory string
	BootTime      time.Time
}

// An UnjournaledMountFinder is an [FS] that can be on an [UnjournaledMount].
type UnjournaledMountFinder interface {
	FindUnjournaledMount(path string) *UnjournaledMount
}

// FindUnjournaledMount returns nil unless path exists and is on such a mount.
func FindUnjournaledMount(fileSystem FS, path string) *UnjournaledMount {
	if finder, canFind := fileSystem.(UnjournaledMountFinder); canFind {
		return finder.FindUnjournaledMount(path)
	}
	return nil
}

func (f *injectedFS) FindUnjournaledMount(path string) *UnjournaledMount {
	return FindUnjournaledMount(f.inner, path)
}
