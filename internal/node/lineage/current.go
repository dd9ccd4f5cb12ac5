package lineage

import (
	"path/filepath"

	"courier/internal/storage/vfs"
)

// SelectCurrent returns the directories whose replica is an original and has the newest revision, or the one before it,
// as after a crash during [Lineage.Save]. The contents of any other directory may be from a backup.
func SelectCurrent(fileSystem vfs.FS, directories []string) (current []string) {
	revisions, newest := map[string]uint64{}, uint64(0)
	for _, directory := range directories {
		body, isOriginal, _ := fileFormat.ReadOriginal(fileSystem, filepath.Join(directory, fileName)) // Open reports an error.
		if _, revision, err := decodeState(body); err == nil && isOriginal {
			revisions[directory], newest = revision, max(newest, revision)
		}
	}
	for _, directory := range directories {
		if revision, isOriginal := revisions[directory]; isOriginal && revision+1 >= newest {
			current = append(current, directory)
		}
	}
	return current
}
