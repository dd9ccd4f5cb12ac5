package upload

import (
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A file is skipped if its hook has run without archiving it: the file was missing or changed, or a release that
// records no archival ran the hook. It becomes pending again whenever the base finds it intact.

const (
	rescanInterval = 30 * time.Second
	// maxRescanCount files are examined in each rescanStepInterval, which bounds the load after the loss of a disk.
	maxRescanCount     = 1000
	rescanStepInterval = time.Second
)

type rescanState struct {
	remaining custody.IDSet // the rest of the current pass
	dueAt     time.Time
	// changedStamps has the files that have their size and not their hash, so that each state is read once.
	changedStamps map[manifest.FileID]vfs.Stamp
}

func (n *Notifier) listSkipped() custody.IDSet {
	return n.notified.Subtract(n.archival.archived).Subtract(n.archival.exempt)
}

// rescanSkipped examines the next skipped files, if that is due.
func (n *Notifier) rescanSkipped() {
	r := &n.rescan
	if time.Now().Before(r.dueAt) {
		return
	}
	if r.remaining.IsEmpty() {
		r.remaining = n.listSkipped()
	}
	var examined, found []manifest.FileID
	for id := range r.remaining.All() {
		if len(examined) == maxRescanCount {
			break
		}
		if examined = append(examined, id); n.canArchive(id) {
			found = append(found, id)
		}
	}
	r.remaining, r.dueAt = r.remaining.Subtract(custody.NewIDSet(examined...)), time.Now().Add(rescanStepInterval)
	if r.remaining.IsEmpty() {
		r.dueAt = time.Now().Add(rescanInterval)
	}
	if len(found) > 0 {
		n.notified, n.isSaved = n.notified.Subtract(custody.NewIDSet(found...)), false
	}
}

// canArchive reports whether another run can archive the skipped file id. After an error, the next pass asks again.
func (n *Notifier) canArchive(id manifest.FileID) bool {
	entry, _ := n.history.GetEntry(id)
	if entry == nil || n.archival.archived.Contains(id) {
		return false
	} else if entry.Outcome == history.Duplicate { // It is archived with its original, perhaps by an earlier base.
		copies, _ := n.history.ListCopies(entry.ContentKey())
		return n.archival.containsAny(copies)
	} else if !n.deliveries.HasFile(entry) {
		return false
	}
	location := n.deliveries.LocateFile(entry)
	info, err := n.fs.Lstat(location)
	if err != nil || info.Size() != entry.SizeBytes || n.rescan.changedStamps[id] == vfs.GetStamp(info) {
		return false
	}
	isIntact, err := n.tree.HasContent(location, entry, true)
	if !isIntact && err == nil {
		if n.rescan.changedStamps == nil {
			n.rescan.changedStamps = map[manifest.FileID]vfs.Stamp{}
		}
		n.rescan.changedStamps[id] = vfs.GetStamp(info)
	}
	return isIntact
}
