package store

import (
	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// Initialize creates whatever is missing of layout and changes nothing that exists. isFirstBase
// states that no base of the fleet has ever delivered a file. Without it, a base that has neither
// a delivery log nor an index counts as restored.
func Initialize(fileSystem vfs.FS, layout tree.Layout, isFirstBase bool) error {
	if err := layout.CheckSeparation(); err != nil {
		return err
	}
	for _, directory := range []string{layout.OutputDirectory, layout.IndexDirectory} {
		if err := vfs.MkdirAllSynced(fileSystem, directory, 0o755); err != nil {
			return err
		}
	}
	if err := layout.CreateWorkDirectories(fileSystem); err != nil {
		return err
	}
	if err := layout.CheckAtomicRename(fileSystem); err != nil {
		return err
	}
	if err := createJournalIfMissing(fileSystem, layout); err != nil {
		return err
	}
	hasHistory, err := tree.ExistsAny(fileSystem, layout.ListHistoryPaths()...)
	if err != nil || hasHistory || !isFirstBase {
		return err
	}
	for _, path := range layout.ListHistoryPaths() {
		if err := history.Create(fileSystem, path); err != nil {
			return err
		}
	}
	return nil
}
