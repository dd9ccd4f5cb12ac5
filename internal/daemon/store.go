package daemon

import (
	"path/filepath"

	basestore "courier/internal/base/store"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/node"
	relaystore "courier/internal/relay/store"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// StoreDirectoryName is the subdirectory of a node directory that holds its index and payload.
const StoreDirectoryName = "store"

// InitializeStore creates the empty store of a node, and leaves an existing one unchanged. isNewNode
// states that no machine has run under the node's name, so that a base has no history to lose.
func InitializeStore(fileSystem vfs.FS, directory string, role fleet.Role, settings config.Config, isNewNode bool) error {
	if err := vfs.MkdirAllSynced(fileSystem, filepath.Join(directory, StoreDirectoryName), 0o700); err != nil {
		return err
	}
	switch role {
	case fleet.RoleStation:
		return stationstore.Initialize(fileSystem, locateStore(directory, role))
	case fleet.RoleBase:
		return basestore.Initialize(fileSystem, locateBase(directory, settings), isNewNode)
	default:
		return relaystore.Initialize(fileSystem, locateStore(directory, role))
	}
}

func locateStore(directory string, role fleet.Role) string {
	return filepath.Join(directory, StoreDirectoryName, role.String())
}

func locateBase(directory string, settings config.Config) basestore.Layout {
	layout := basestore.Layout{
		IndexDirectory:  locateStore(directory, fleet.RoleBase),
		OutputDirectory: config.ResolvePath(directory, settings.OutputDirectory),
	}
	if settings.WorkDirectory != "" {
		layout.WorkDirectory = config.ResolvePath(directory, settings.WorkDirectory)
	}
	return layout
}

func (d *daemon) openStore(self *node.Node) (piece.Store, error) {
	switch d.identity.Role {
	case fleet.RoleStation:
		return d.openStation(self)
	case fleet.RoleBase:
		return d.openBase(self)
	default:
		return relaystore.Open(relaystore.Options{
			FS: d.FS, Directory: locateStore(d.Directory, fleet.RoleRelay), QuotaBytes: int64(d.Config.Quota),
			Verifier: self.Keyring, Observer: self, Logger: d.Logger,
		})
	}
}
