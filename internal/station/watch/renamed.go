package watch

import (
	"context"

	stationstore "courier/internal/station/store"
)

// reportRename passes the unfinished version that the accepted file had under another path to Options.ReportRenamed.
// It compares their contents, because a new file can reuse an inode.
func (t *task) reportRename(ctx context.Context, request stationstore.Request) {
	t.mutex.Lock()
	unfinished := t.unfinishedByInode[t.file.inode]
	delete(t.unfinishedByInode, t.file.inode)
	if t.version.IsUnfinished {
		t.unfinishedByInode[t.file.inode] = t.version
	}
	t.mutex.Unlock()
	if unfinished == nil || unfinished.Path == t.version.Path || t.options.ReportRenamed == nil {
		return
	}
	if isPrefix, err := stationstore.MatchPrefix(ctx, t.source, request, unfinished); isPrefix && err == nil {
		t.options.ReportRenamed(unfinished.ID, t.version.ID)
	}
}

// forgetUnusedInodes requires w.mutex. It keeps a few, because a scan that coincides with a rename can miss both names.
func (w *Watcher) forgetUnusedInodes() {
	if len(w.unfinishedByInode) <= len(w.files)+maxWorkerCount {
		return
	}
	used := map[uint64]*stationstore.File{}
	for _, tracked := range w.files {
		if version := w.unfinishedByInode[tracked.inode]; version != nil {
			used[tracked.inode] = version
		}
	}
	w.unfinishedByInode = used
}

// noteUnfinished adds the unfinished version of an earlier run to w.unfinishedByInode. It requires w.mutex.
func (w *Watcher) noteUnfinished(o *observation) {
	if o.latest != nil && o.latest.IsUnfinished && w.unfinishedByInode[o.stamp.Inode] == nil {
		w.unfinishedByInode[o.stamp.Inode] = o.latest
	}
}
