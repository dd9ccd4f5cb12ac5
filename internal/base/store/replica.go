package store

import (
	"slices"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// HasIntactHistory reads the whole replica of the history in directory, which is one of [Layout.ListHistoryDirectories].
func (l Layout) HasIntactHistory(fileSystem vfs.FS, directory string) (bool, error) {
	return history.IsIntact(fileSystem, l.historyPaths()[slices.Index(l.ListHistoryDirectories(), directory)])
}
