package upload

import (
	"context"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// reportRemovals removes the files that the hook has taken from the other members of a base group too. It follows the
// save of their archival, and precedes that of their notification, so that a failover neither loses nor leaves any.
func (n *Notifier) reportRemovals(ids []manifest.FileID) {
	replicated, isGroup := n.fs.(vfs.Replicated)
	if !isGroup || len(ids) == 0 {
		return
	}
	n.deliveries.LockTree() // No newer version takes a path meanwhile.
	defer n.deliveries.UnlockTree()
	for _, id := range ids {
		if entry, _ := n.history.GetEntry(id); entry != nil { // After an error the file stays on them.
			replicated.ReportRemoval(n.deliveries.LocateFile(entry), entry.SizeBytes)
		}
	}
}

// notifyWithinTerm starts no hook at a deposed leader. A rename that has failed there may yet be committed, and replace file.
func (n *Notifier) notifyWithinTerm(ctx context.Context, file Notification) error {
	if replicated, isGroup := n.fs.(vfs.Replicated); isGroup {
		if err := replicated.CheckTerm(); err != nil {
			return err
		}
	}
	return n.options.Notify(ctx, file)
}
