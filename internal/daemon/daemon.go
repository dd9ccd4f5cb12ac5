// Package daemon is one courier process: it opens a node directory, accepts and dials contacts, and
// serves the local API. It only wires: the logic of each role is behind [role.Service].
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/vfs"
	"courier/internal/transport"
)

// Options configures [Run].
type Options struct {
	// Directory is the node directory.
	Directory string
	Config    config.Config
	FS        vfs.FS
	Clock     clock.Source
	Logger    *slog.Logger
	// Control, unless nil, is called instead of serving the local API. If it fails, the node stops.
	Control func(context.Context, api.Node) error
}

// daemon implements [api.Node].
type daemon struct {
	Options
	role.Service
	identity  *identity.Identity
	node      *node.Node
	transport *transport.Transport
	contacts  contactSet
	// unflushedDisk names the store's disk if fsync does not reach it.
	unflushedDisk string
	monitoring
}

// Run serves the node until ctx ends, and then returns nil.
func Run(ctx context.Context, options Options) (err error) {
	d := &daemon{Options: options}
	if d.identity, err = identity.Load(d.Directory); err != nil {
		return err
	}
	lock, err := d.FS.Lock(filepath.Join(d.Directory, "daemon.lock"))
	if err != nil {
		return fmt.Errorf("lock node directory %q: %w", d.Directory, err)
	}
	defer lock.Close()

	d.Service, err = openService(role.Options{
		Directory: d.Directory, Identity: d.identity, Config: d.Config, FS: d.FS, Clock: d.Clock, Logger: d.Logger,
	})
	if err != nil {
		return err
	}
	d.node = d.GetCore().Node
	d.unflushedDisk = findUnflushedDisk(role.LocateStore(d.Directory, d.identity.Role))
	defer func() { err = errors.Join(err, d.node.Close()) }()

	d.transport, err = transport.Listen(transport.Options{
		Address: d.Config.Listen, Peers: d.Config.Peers, Discovery: d.Config.Discovery,
		Identity: d.identity, Keyring: d.node.Keyring, Logger: d.Logger, Handle: d.runContact,
	})
	if err != nil {
		return err
	}
	defer d.transport.Close()
	return d.runServices(ctx)
}

// runServices runs the daemon's services until ctx ends or one of them fails.
func (d *daemon) runServices(ctx context.Context) error {
	server := api.NewServer(d)
	d.RegisterEndpoints(server)
	api.DaysEndpoint.Handle(server, d.ListDays)
	group, ctx := errgroup.WithContext(ctx)
	d.prepareMonitoring()
	group.Go(func() error { d.runMonitoring(ctx); return nil })
	group.Go(func() error { d.node.Run(ctx, d.contacts.isIdle); return nil })
	group.Go(func() error { d.Service.Run(ctx); return nil })
	for _, path := range d.listStoreDirectories() {
		group.Go(func() error { return detectRemount(ctx, path) })
	}
	group.Go(func() error { manageMemory(ctx); return nil })
	group.Go(func() error { d.transport.Run(ctx); return nil })
	group.Go(func() error {
		if d.Control != nil {
			return d.Control(ctx, d)
		}
		return server.Serve(ctx, d.Directory)
	})
	d.Logger.Info("node started", "name", d.identity.Name, "role", d.identity.Role, "listen_address", d.transport.Address())
	return group.Wait()
}
