// Package station is the service of a node that accepts files. Its subpackages are its storage and
// its watched directories.
package station

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/station/store"
	"courier/internal/station/watch"
	"courier/internal/storage/vfs"
)

// Service implements [role.Service] for a station.
type Service struct {
	role.Core
	store     *store.Station
	watchers  []*watch.Watcher
	publisher cataloguePublisher
	// resendResults maps each file that the base asks for again to the error of its resend, or nil.
	resendResults sync.Map
	// unknownFileCount is the length of the last result of listUnknownFiles.
	unknownFileCount atomic.Int64
}

// Initialize creates the empty store in a node directory, and leaves an existing one unchanged.
func Initialize(fileSystem vfs.FS, directory string) error {
	return store.Initialize(fileSystem, role.LocateStore(directory, fleet.RoleStation))
}

// Open restores a station from its node directory.
func Open(options role.Options) (*Service, error) {
	s := &Service{Core: role.Core{Options: options}}
	if err := s.OpenNode(s.openStore, nil); err != nil {
		return nil, err
	}
	if err := s.createWatchers(); err != nil {
		return nil, errors.Join(err, s.Node.Close())
	}
	return s, nil
}

// runDeclarer is an observer that gives the station's run its order before any of its files can leave.
type runDeclarer struct {
	*node.Node
	service *Service
}

func (r runDeclarer) AddSource(header manifest.Header) {
	if station := r.service.store; station != nil && header.ID.Epoch == station.Epoch() { // nil while it opens
		r.WithState(func(state *node.State) { state.Ledger.DeclareRun(header.ID.Epoch) })
	}
	r.Node.AddSource(header)
}

func (s *Service) openStore(self *node.Node) (_ piece.Store, err error) {
	s.publisher.Observer = runDeclarer{self, s}
	s.store, err = store.Open(store.Options{
		FS: s.FS, Directory: role.LocateStore(s.Directory, fleet.RoleStation), Logger: s.Logger, Now: s.Clock.Now,
		Self: s.Identity.ID, Signer: s.Identity, BaseKey: s.Identity.BasePublicKey, Observer: &s.publisher,
		IsDelivered: func(id manifest.FileID) (isDelivered bool) {
			self.WithState(func(state *node.State) { isDelivered = state.Ledger.Delivered().Contains(id) })
			return isDelivered
		},
		QuotaBytes:    int64(s.Config.Quota),
		ReserveBytes:  int64(s.Config.MinFreeSpace),
		MaxFileBytes:  int64(s.Config.MaxFileBytes),
		MinPieceBytes: int64(s.Config.MinPieceBytes),
	})
	return s.store, err
}

// Run watches directories, reports to the base and serves its requests until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, watcher := range s.watchers {
		group.Go(func() { watcher.Run(ctx) })
	}
	group.Go(func() { repeatEverySecond(ctx, func() { s.resendRequestedFiles(ctx) }) })
	repeatEverySecond(ctx, func() {
		s.publishCatalogue(ctx)
		s.publishExceptions(ctx)
	})
}

func repeatEverySecond(ctx context.Context, step func()) {
	for ctx.Err() == nil {
		step()
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
