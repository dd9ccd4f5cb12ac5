// Package relay is the service of a node that carries pieces. Its subpackages are its storage.
package relay

import (
	"sync/atomic"

	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/relay/store"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// Service implements [role.Service] for a relay.
type Service struct {
	role.Core
	// nextStopName is that of the latest trip of this run, whose node may have no certificate here yet.
	nextStopName atomic.Pointer[string]
}

// Initialize creates the empty store in a node directory, and leaves an existing one unchanged.
func Initialize(fileSystem vfs.FS, directory string) error {
	return store.Initialize(fileSystem, role.LocateStore(directory, fleet.RoleRelay))
}

// Open restores a relay from its node directory.
func Open(options role.Options) (*Service, error) {
	s := &Service{Core: role.Core{Options: options}}
	if err := s.OpenNode(s.openStore); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Service) openStore(self *node.Node) (piece.Store, error) {
	return store.Open(store.Options{
		FS: s.FS, Directory: role.LocateStore(s.Directory, fleet.RoleRelay), QuotaBytes: int64(s.Config.Quota),
		Verifier: self.Keyring, Observer: self, Logger: s.Logger,
		OnPiecesFound: func() { self.WithState((*node.State).NotifyChange) },
	})
}
