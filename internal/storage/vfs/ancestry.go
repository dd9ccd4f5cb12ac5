package vfs

import "io/fs"

// IsWithinDirectory reports whether directory is ancestor or one of its descendants, whichever links lead to it.
func IsWithinDirectory(fileSystem FS, directory string, ancestor fs.FileInfo) (bool, error) {
	var child fs.FileInfo
	for ; ; directory += "/.." {
		info, err := fileSystem.Stat(directory)
		if err != nil || child != nil && IsSameFile(info, child) {
			return false, err
		}
		if IsSameFile(info, ancestor) {
			return true, nil
		}
		child = info
	}
}
