package base

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"courier/internal/base/group/member"
	"courier/internal/base/group/mirror"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/config"
	"courier/internal/node/lineage"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// BuildGroupFiles returns what the base in a node directory shares with the other members of a group, and its own files as a member.
func BuildGroupFiles(directory string, settings config.Config) (member.Files, error) {
	directory, err := filepath.Abs(directory)
	layout, storeDirectory := BuildLayout(directory, settings), filepath.Join(directory, role.StoreDirectoryName)
	files := member.Files{NodeDirectory: directory, LogDirectory: filepath.Join(storeDirectory, "group"), HistoryPath: layout.GetIndexPath(), Layout: mirror.Layout{
		Areas: []mirror.Area{
			{Name: "store", Path: storeDirectory, IsRequired: true, MayHaveOtherData: true},
			{Name: "delivery-log", Path: layout.GetLogDirectory(), IsRequired: true},
			{Name: "basis", Path: layout.GetBasisDirectory()},
			{Name: "overwritten", Path: layout.GetOverwrittenDirectory()},
			{Name: "output", Path: filepath.Clean(layout.OutputDirectory), IsContent: true, IsRequired: true},
			{Name: "versions", Path: layout.GetVersionsDirectory(), IsContent: true, HasUniqueNames: true},
			{Name: "duplicates", Path: layout.GetDuplicatesDirectory(), IsContent: true, HasUniqueNames: true},
			{Name: "growing", Path: layout.JoinWorkPath(tree.GrowingDirectoryName), IsContent: true, HasStateLinks: true},
			{Name: "unconfirmed", Path: layout.GetUnconfirmedDirectory(), IsContent: true},
		},
		Directory: layout.GetGroupDirectory(), SetAsideDirectory: layout.GetSetAsideDirectory(), IntentPath: filepath.Join(layout.GetLogDirectory(), "intents"),
	}}
	files.LocalPaths = []string{
		files.LogDirectory, files.Directory, files.SetAsideDirectory, layout.GetStagingDirectory(), layout.GetUploadingDirectory(),
		lineage.LocateReplicaList(layout.IndexDirectory), filepath.Join(storeDirectory, "replaced-*"),
	}
	return files, err
}

// DiscardStaging durably removes the pieces that a former leader has staged, except for keptPaths. The relays still have them.
func DiscardStaging(fileSystem vfs.FS, directory string, settings config.Config, keptPaths map[string]bool) error {
	layout := BuildLayout(directory, settings)
	entries, err := fileSystem.ReadDir(layout.GetStagingDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// An intent in the journal would take the absence of its file for a delivery.
	if err := cmp.Or(err, vfs.RemoveIfExists(fileSystem, layout.GetJournalPath()), fileSystem.SyncDirectory(layout.GetStagingDirectory())); err != nil {
		return err
	}
	paths, err := staging.NewDirectory(fileSystem, layout.GetStagingDirectory()).ListMembers()
	for _, entry := range entries {
		paths = append(paths, filepath.Join(layout.GetStagingDirectory(), entry.Name()))
	}
	for _, path := range paths {
		if !keptPaths[path] {
			err = cmp.Or(err, vfs.RemoveIfExists(fileSystem, path))
		}
	}
	return cmp.Or(err, fileSystem.SyncDirectory(layout.GetStagingDirectory()))
}
