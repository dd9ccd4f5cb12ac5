package push

import (
	"errors"
	"io/fs"
	"path/filepath"

	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// The members of a base group share one state, in the store, because it has the base's history of pushes. Each has its own
// settings, binary and inbox, which a push would change only on the leader. A group therefore takes none for itself.

// GroupRefusal is why a base group is no recipient.
const GroupRefusal = "the base is a group, whose members are changed one at a time"

// LocateGroupState returns the state file of the base group in a node directory.
func LocateGroupState(directory string) string {
	return filepath.Join(directory, role.StoreDirectoryName, StateFileName)
}

// SaveForGroup gives a new group the state of its first member.
func (f *StateFile) SaveForGroup() error {
	if f.loadErr != nil {
		return nil // The group starts a new history.
	}
	shared := &StateFile{fileSystem: f.fileSystem, path: LocateGroupState(f.directory)}
	shared.current.Store(f.get())
	return shared.update(func(state *savedState) {
		state.Trial, state.Install, state.PendingHooks, state.FallbackSettings = nil, nil, nil, nil
	})
}

// LoadGroupState reads the state of the group through its leader's file system.
func (f *StateFile) LoadGroupState(term vfs.FS) *StateFile {
	shared := loadState(term, f.directory, LocateGroupState(f.directory))
	shared.launcher, shared.isShared = f.launcher, true
	return shared
}

// AdoptGroupState gives a stopped base that leaves its group the state of that.
func AdoptGroupState(fileSystem vfs.FS, directory string) error {
	content, err := vfs.ReadFile(fileSystem, LocateGroupState(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(fileSystem, filepath.Join(directory, StateFileName), content, 0o600)
}
