package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// repairTornRenames restores the rule of reconcileStaging, that a staged name is absent only after its delivery. A file with
// both names loses the staged one, through which an assembly would overwrite it. A file with neither gets an empty staged file,
// and is delivered again even if an uplink has taken it. See journal/ext4-without-a-journal.md.
func (s *Store) repairTornRenames(intents map[manifest.FileID]intent) error {
	directories := map[string]bool{}
	for id, last := range intents {
		if last.entry.Outcome == history.Duplicate || last.entry.IsRevision {
			continue
		}
		source := s.staging.NewPayload(id, staging.DataSuffix)
		if last.isMember {
			source = s.staging.NewMemberPayload(id)
		}
		isChanged, err := s.repairTornRename(&source, &last.entry)
		if err != nil {
			return err
		}
		if isChanged {
			directories[filepath.Dir(source.Path)] = true
		}
	}
	for directory := range directories {
		if err := cmp.Or(s.fs.SyncDirectory(directory), s.fs.SyncDirectory(s.layout.GetStagingDirectory())); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) repairTornRename(source *staging.Payload, entry *history.Entry) (isChanged bool, err error) {
	destinationPath := s.layout.GetDeliveryPath(entry).String()
	staged, err := s.fs.Lstat(source.Path)
	if err == nil {
		if delivered, err := s.fs.Lstat(destinationPath); err != nil || !vfs.IsSameFile(staged, delivered) {
			return false, nil
		}
		return true, s.fs.Remove(source.Path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	isDelivered, err := s.tree.HasContent(destinationPath, entry, true)
	if isDelivered || err != nil && !errors.Is(err, fs.ErrNotExist) && !tree.IsNameConflict(err) {
		return false, err
	}
	return true, source.WriteVolatile(vfs.File.Sync)
}
