package base

import (
	"time"

	"courier/internal/base/store/tree"
	"courier/internal/node/lineage"
	"courier/internal/storage/vfs"
)

// checkHistoryReplicas marks the base as restored if one replica of its history may be from a backup and the other is
// damaged. The history would take the first for complete. It must precede the start of the node, which makes every
// replica of the lineage current and repairs the damage.
func checkHistoryReplicas(fileSystem vfs.FS, layout tree.Layout, now time.Time) error {
	directories := layout.ListHistoryDirectories()
	current := lineage.SelectCurrent(fileSystem, directories)
	if len(current) != 1 {
		return nil
	}
	for _, directory := range directories {
		if _, err := fileSystem.Stat(directory); err != nil {
			return nil // The store reports a disk that is not mounted.
		}
	}
	if isIntact, err := layout.HasIntactHistory(fileSystem, current[0]); isIntact || err != nil {
		return err
	}
	runs, err := lineage.Open(fileSystem, directories, now)
	if err != nil {
		return err
	}
	runs.Update(func(own *lineage.State) { own.MarkRestored(now) })
	return runs.Save()
}
