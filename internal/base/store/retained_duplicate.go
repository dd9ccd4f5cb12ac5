package store

import (
	"errors"
	"path/filepath"
	"slices"

	"courier/internal/base/store/placement"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// After the loss of its output disk, the base cannot tell which files an uplink had taken. A duplicate of one must not
// be delivered, and its ack may free the last copy. So the base retains its bytes outside the output tree.

const (
	earlierDiskFileName = "on-earlier-disk"
	// minFreeSpaceDivisor keeps retained duplicates, which only an operator removes, from filling the disk.
	minFreeSpaceDivisor = 10
)

func (l Layout) duplicatesDirectory() string { return l.joinWorkPath("duplicates") }

// recordNewOutputDisk follows a start without a delivery log.
func (s *Store) recordNewOutputDisk() error {
	if ids := s.history.CollectIDs(); !ids.IsEmpty() {
		if err := s.onEarlierDisk.addIDs(ids); !vfs.IsNoSpace(err) {
			return err
		}
	}
	return nil
}

// answersOpenRequest reports whether in.Candidate has the version that an operator has asked for under another ID.
func (s *Store) answersOpenRequest(in placement.Input) bool {
	isAnswer := func(other *history.Entry) bool {
		return other.Outcome != history.Duplicate && !s.WasRequested(other.ID)
	}
	return in.Latest != nil && !slices.ContainsFunc(in.Copies, isAnswer) && !in.Candidate.IsResend() && in.Latest.ContentKey() == in.Candidate.ContentKey() &&
		s.isNewer(in.Candidate, in.Latest) && !in.Candidate.IsSameAcceptance(in.Latest) &&
		s.WasRequested(in.Latest.ID) && s.options.Restore.IsResendRequested(in.Latest.ID)
}

// mayBeLastCopy reports whether a duplicate of copies may have the only bytes of their version.
// Its station keeps a file that awaits the hook.
func (s *Store) mayBeLastCopy(copies []*history.Entry) (mayBeLost bool) {
	for _, other := range copies {
		if !s.HasFile(other) {
			continue
		}
		precedesRestore := s.options.GetRestoredAt != nil && !other.SettledAt.UTC().After(s.options.GetRestoredAt())
		if !precedesRestore && !s.onEarlierDisk.Load().Contains(other.ID) || !s.isAbsent(s.LocateFile(other)) {
			return false
		}
		if archival := s.options.Restore.GetArchival(); archival.Archived.Contains(other.ID) || archival.IsAwaited(other.ID) {
			return false
		}
		mayBeLost = true
	}
	return mayBeLost
}

// listRetentionPaths returns the location that mirrors the output tree, and a unique one in case that is unavailable.
func (l Layout) listRetentionPaths(entry *history.Entry) (paths []string) {
	if manifest.ValidatePath(entry.Path) == nil {
		paths = append(paths, filepath.Join(l.duplicatesDirectory(), l.outputPath(entry).relative))
	}
	return append(paths, filepath.Join(l.duplicatesDirectory(), l.versionPath(entry).relative))
}

// retainDuplicate durably copies the staged file of d, unless the disk is nearly full.
func (s *Store) retainDuplicate(d *delivery) error {
	space, err := s.fs.GetSpace(s.layout.OutputDirectory)
	if err != nil || space.FreeBytes-d.entry.SizeBytes < space.TotalBytes/minFreeSpaceDivisor {
		return err
	}
	for _, path := range s.layout.listRetentionPaths(&d.entry) {
		if isRetained, _ := s.hasContent(path, &d.entry, true); isRetained { // An unreadable file is no copy.
			return nil
		} else if !s.isAbsent(path) {
			continue
		}
		if err = s.copyDuplicate(d, path); !isNameConflict(err) {
			return err
		}
	}
	return err
}

// copyDuplicate creates path through a temporary file outside the stations' directories, in which any name may be taken.
func (s *Store) copyDuplicate(d *delivery, path string) error {
	if err := vfs.MkdirAllSynced(s.fs, filepath.Dir(path), 0o755); err != nil {
		return err
	}
	temporaryPath := filepath.Join(s.layout.duplicatesDirectory(), "."+d.entry.ID.String())
	if err := s.copyContent(&d.entry, d.sourcePath, temporaryPath); err != nil {
		return err
	}
	if err := s.fs.RenameNoReplace(temporaryPath, path); err != nil {
		return errors.Join(err, s.fs.Remove(temporaryPath))
	}
	return s.fs.SyncDirectory(filepath.Dir(path))
}

// LocateRetainedDuplicate returns the path of a retained duplicate of entry, or "".
func (s *Store) LocateRetainedDuplicate(entry *history.Entry) string {
	if s.isAbsent(s.layout.duplicatesDirectory()) {
		return ""
	}
	copies, _ := s.history.ListCopies(entry.ContentKey()) // The caller's scan reports damage.
	var paths []string
	for _, other := range copies {
		paths = append(paths, s.layout.listRetentionPaths(other)...)
	}
	for _, path := range paths {
		if isRetained, _ := s.hasContent(path, entry, true); isRetained {
			return path
		}
	}
	return ""
}
