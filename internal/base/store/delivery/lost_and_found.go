package delivery

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"

	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// restoredFileName is the temporary file of [Registry.RestoreLostFiles] in the staging directory.
const restoredFileName = "restored"

// A lostFileKey is what remains of a delivery that has lost its name.
type lostFileKey struct {
	digest         [sha256.Size]byte
	modTimeSeconds int64
}

// RestoreLostFiles copies each delivered file that e2fsck has moved to lostDirectory back to its location, unless that is occupied.
// It skips examinedPaths, whose copies an uplink may have taken, and returns their next value, also after an error.
// It must not run beside deliveries.
func (r *Registry) RestoreLostFiles(lostDirectory string, examinedPaths []string) ([]string, error) {
	paths, err := listRegularFiles(r.fs, lostDirectory)
	if err != nil {
		return examinedPaths, err
	}
	isExamined, lostPaths := map[string]bool{}, map[lostFileKey]string{}
	for _, path := range examinedPaths {
		isExamined[path] = true
	}
	for _, path := range paths {
		if isExamined[path] {
			continue
		}
		info, statErr := r.fs.Lstat(path)
		digest, err := tree.HashFile(r.lifetime, r.fs, path)
		if err = cmp.Or(statErr, err); err == nil {
			lostPaths[lostFileKey{digest, info.ModTime().Unix()}] = path
		} else if !errors.Is(err, fs.ErrPermission) { // The base can read its own files.
			return examinedPaths, err
		}
	}
	if len(lostPaths) == 0 {
		return paths, nil
	}
	var lostEntries []history.Entry
	err = r.history.Scan(r.lifetime, history.Filter{}, func(entry *history.Entry) error {
		if lostPaths[lostFileKey{entry.SHA256, entry.ModTime.Unix()}] != "" && r.HasFile(entry) && r.tree.IsAbsent(r.LocateFile(entry)) {
			lostEntries = append(lostEntries, *entry)
		}
		return nil
	})
	directories := tree.DirectorySet{}
	for _, entry := range lostEntries {
		err = cmp.Or(r.restoreFile(&entry, lostPaths[lostFileKey{entry.SHA256, entry.ModTime.Unix()}], directories), err)
	}
	if err = cmp.Or(r.tree.SyncDirectories(directories), err); err != nil {
		return examinedPaths, err
	}
	return paths, nil
}

// restoreFile adds the directories to sync to directories.
func (r *Registry) restoreFile(entry *history.Entry, lostPath string, directories tree.DirectorySet) error {
	destination, temporaryPath := r.getCurrentPath(entry), filepath.Join(r.layout.GetStagingDirectory(), restoredFileName)
	// After a power loss this name may be a second link of a restored file, which the copy would overwrite.
	if err := cmp.Or(vfs.RemoveIfExists(r.fs, temporaryPath+vfs.TemporarySuffix), tree.WalkDirectories(destination.GetParent(), directories, r.tree.CreateDirectory)); err != nil {
		return err
	}
	if err := r.tree.CopyContent(entry, lostPath, temporaryPath); err != nil {
		return err
	}
	if err := r.tree.Confined.RenameNoReplace(temporaryPath, destination.String()); err != nil {
		return errors.Join(err, r.fs.Remove(temporaryPath))
	}
	r.options.Logger.Warn("delivered file restored from lost+found", "path", destination.String(), "source", lostPath)
	return nil
}

// listRegularFiles returns the regular files below directory, which may be absent.
func listRegularFiles(fileSystem vfs.FS, directory string) (paths []string, err error) {
	entries, err := fileSystem.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); entry.Type().IsRegular() {
			paths = append(paths, path)
		} else if entry.IsDir() {
			descendants, err := listRegularFiles(fileSystem, path)
			if err != nil && !errors.Is(err, fs.ErrPermission) { // as in another user's directory
				return nil, err
			}
			paths = append(paths, descendants...)
		}
	}
	return paths, nil
}
