package delivery

import (
	"errors"
	"path/filepath"
	"slices"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// After the loss of its output disk, the base cannot tell which files an uplink had taken. A duplicate of one must not
// be delivered, and its ack may free the last copy. So the base retains its bytes outside the output tree.

const earlierDiskFileName = "on-earlier-disk"

// recordNewOutputDisk follows a start without a delivery log.
func (r *Registry) recordNewOutputDisk() error {
	if ids := r.history.CollectIDs(); !ids.IsEmpty() {
		if err := r.onEarlierDisk.AddIDs(ids); !vfs.IsNoSpace(err) {
			return err
		}
	}
	return nil
}

// answersOpenRequest reports whether in.Candidate has the version that an operator has asked for under another ID.
func (r *Registry) answersOpenRequest(in placement.Input) bool {
	isAnswer := func(other *history.Entry) bool {
		return other.Outcome != history.Duplicate && !r.WasRequested(other.ID)
	}
	return in.Latest != nil && !slices.ContainsFunc(in.Copies, isAnswer) && !in.Candidate.IsResend() && in.Latest.ContentKey() == in.Candidate.ContentKey() &&
		r.IsNewer(in.Candidate, in.Latest) && !in.Candidate.IsSameAcceptance(in.Latest) &&
		r.WasRequested(in.Latest.ID) && r.options.Restore.IsResendRequested(in.Latest.ID)
}

// mayBeLastCopy reports whether a duplicate of copies may have the only bytes of their version.
// Its station keeps a file that awaits the hook.
func (r *Registry) mayBeLastCopy(copies []*history.Entry) (mayBeLost bool) {
	for _, other := range copies {
		if !r.HasFile(other) {
			continue
		}
		precedesRestore := other.IsImported || r.options.GetRestoredAt != nil && !other.SettledAt.UTC().After(r.options.GetRestoredAt())
		if !precedesRestore && !r.onEarlierDisk.Load().Contains(other.ID) || !r.tree.IsAbsent(r.LocateFile(other)) {
			return false
		}
		if archival := r.options.Restore.GetArchival(); archival.Archived.Contains(other.ID) || archival.IsAwaited(other.ID) {
			return false
		}
		mayBeLost = true
	}
	return mayBeLost
}

// retainDuplicate durably copies the staged file of d. On a full disk its ack waits like that of any file.
func (r *Registry) retainDuplicate(d *Delivery) (err error) {
	for _, path := range r.layout.ListRetentionPaths(&d.Entry) {
		if isRetained, _ := r.tree.HasContent(path, &d.Entry, true); isRetained { // An unreadable file is no copy.
			return nil
		} else if !r.tree.IsAbsent(path) {
			continue
		}
		if err = r.copyDuplicate(d, path); !tree.IsNameConflict(err) {
			return err
		}
	}
	return err
}

// copyDuplicate creates path through a temporary file outside the stations' directories, in which any name may be taken.
func (r *Registry) copyDuplicate(d *Delivery, path string) error {
	if err := vfs.MkdirAllSynced(r.fs, filepath.Dir(path), 0o755); err != nil {
		return err
	}
	temporaryPath := filepath.Join(r.layout.GetDuplicatesDirectory(), "."+d.Entry.ID.String())
	if err := r.tree.CopyContent(&d.Entry, d.SourcePath, temporaryPath); err != nil {
		return err
	}
	if err := r.fs.RenameNoReplace(temporaryPath, path); err != nil {
		return errors.Join(err, r.fs.Remove(temporaryPath))
	}
	return r.fs.SyncDirectory(filepath.Dir(path))
}

// LocateRetainedDuplicate returns the path of a retained duplicate of entry, or "".
func (r *Registry) LocateRetainedDuplicate(entry *history.Entry) string {
	if r.tree.IsAbsent(r.layout.GetDuplicatesDirectory()) {
		return ""
	}
	copies, _ := r.history.ListCopies(entry.ContentKey()) // The caller's scan reports damage.
	var paths []string
	for _, other := range copies {
		paths = append(paths, r.layout.ListRetentionPaths(other)...)
	}
	for _, path := range paths {
		if isRetained, _ := r.tree.HasContent(path, entry, true); isRetained {
			return path
		}
	}
	return ""
}
