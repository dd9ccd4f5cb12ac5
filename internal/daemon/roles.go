package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/relay"
	"courier/internal/role"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

// StoreDirectoryName is the subdirectory of a node directory that holds its index and payload.
const StoreDirectoryName = role.StoreDirectoryName

// InitializeStore creates the empty store of a node, and leaves an existing one unchanged. isNewNode
// states that no machine has run under the node's name, so that a base has no history to lose.
func InitializeStore(fileSystem vfs.FS, directory string, nodeRole fleet.Role, settings config.Config, isNewNode bool) error {
	paths := []string{filepath.Join(directory, StoreDirectoryName), role.LocateStore(directory, nodeRole)}
	for _, path := range paths {
		if err := createLinkTarget(fileSystem, path, 0o700); err != nil {
			return err
		}
	}
	if nodeRole == fleet.RoleBase {
		for _, path := range base.BuildLayout(directory, settings).ListAckedDirectories() {
			if err := createLinkTarget(fileSystem, path, 0o755); err != nil {
				return err
			}
		}
	}
	if err := vfs.MkdirAllSynced(fileSystem, filepath.Join(directory, StoreDirectoryName), 0o700); err != nil {
		return err
	}
	switch nodeRole {
	case fleet.RoleStation:
		return station.Initialize(fileSystem, directory, isNewNode)
	case fleet.RoleBase:
		return base.Initialize(fileSystem, directory, settings, isNewNode)
	default:
		return relay.Initialize(fileSystem, directory)
	}
}

// createLinkTarget creates the missing target of a symbolic link at path or at one of its ancestors, as after
// the replacement of a linked disk.
func createLinkTarget(fileSystem vfs.FS, path string, mode fs.FileMode) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return nil
	}
	if info, err := fileSystem.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return createLinkTarget(fileSystem, filepath.Dir(path), mode)
	}
	target, err := os.Readlink(path)
	parent, parentErr := filepath.EvalSymlinks(filepath.Dir(path))
	if err := errors.Join(err, parentErr); err != nil {
		return err
	}
	target = filepath.Clean(config.ResolvePath(parent, target))
	// The ancestors are not private, because the node's user may own only the target.
	if err := vfs.MkdirAllSynced(fileSystem, filepath.Dir(target), 0o755); err != nil {
		return err
	}
	return vfs.MkdirAllSynced(fileSystem, target, mode)
}

func openService(options role.Options) (role.Service, error) {
	switch options.Identity.Role {
	case fleet.RoleStation:
		return station.Open(options)
	case fleet.RoleBase:
		return base.Open(options)
	default:
		return relay.Open(options)
	}
}
