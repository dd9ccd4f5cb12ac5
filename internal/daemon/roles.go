package daemon

import (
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
