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
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/node/lineage"
	"courier/internal/push"
	"courier/internal/role"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// Options configures [Run].
type Options struct {
	// Directory is the node directory.
	Directory string
	Config    config.Config
	FS        vfs.FS
	Clock     clock.Source
	Logger    *slog.Logger
	// ApplyFlags overrides pushed settings with the command line, and returns the logger for them. If it is
	// nil, the node is a disk that runs only for a moment, and saves pushed settings without a trial.
	ApplyFlags func(*config.Config) (*slog.Logger, error)
	// Control, unless nil, is called instead of serving the local API. If it fails, the node stops.
	Control func(context.Context, api.Node) error
	// listDevices, which only tests set, replaces [listBlockDevices].
	listDevices func(directory string) []string
	// Launcher, unless nil, lets the node replace this process with a pushed binary.
	Launcher push.Launcher
	// Host is nil except in a simulation.
	Host Host
	// BundlingPolicy is [role.Options.BundlingPolicy].
	BundlingPolicy *bundling.Policy
}

// daemon implements [api.Node].
type daemon struct {
	Options
	role.Service
	identity  *identity.Identity
	node      *node.Node
	transport Network
	contacts  contactSet
	links     linkState
	outdated  outdatedPeers
	// unflushedDisk names a disk of the node that fsync does not reach.
	unflushedDisk string
	// missingJournal is [api.Status.MissingJournal].
	missingJournal string
	pushes         *push.Service
	// isTrial is set if Config or the running binary is on trial.
	isTrial    bool
	hasStarted bool
	// resumeWatchdog is the result of suspendWatchdog.
	resumeWatchdog func()
	// member is set while the base runs for one term of its group. It then owns the API, the page and the work directory's lock.
	member *groupMember
	monitoring
}

// Run serves the node until ctx ends, and then returns nil. It restarts the node whenever the trial of
// pushed settings or of a pushed binary begins or fails.
func Run(ctx context.Context, options Options) error {
	self, err := options.loadIdentity()
	if err != nil {
		return err
	}
	lock, err := lockNodeDirectory(options.FS, options.Directory)
	if err != nil {
		return fmt.Errorf("lock node directory %q: %w", options.Directory, err)
	}
	defer lock.Close()
	pushState := push.LoadState(options.FS, options.Directory)
	if options.ApplyFlags == nil {
		d := &daemon{Options: options, identity: self, resumeWatchdog: func() {}}
		return errors.Join(d.serveNode(ctx, pushState), pushState.AcceptSettings())
	}

	pushState.SetLauncher(options.Launcher)
	for {
		d := &daemon{Options: options, identity: self, resumeWatchdog: suspendWatchdog()}
		err := d.serveWithTrial(ctx, pushState)
		d.resumeWatchdog()
		if !errors.Is(err, push.ErrRestart) {
			return err
		}
		d.Logger.Info("node restarts", "reason", err)
		if options.Config, err = options.loadConfig(); err != nil {
			return err
		}
	}
}

func (o *Options) loadConfig() (config.Config, error) {
	path := filepath.Join(o.Directory, config.FileName)
	content, err := vfs.ReadFile(o.FS, path)
	if err != nil {
		return config.Config{}, fmt.Errorf("read configuration: %w", err)
	}
	return config.Parse(path, content)
}

// serveWithTrial is serve with the settings or the binary on trial, if there is one.
func (d *daemon) serveWithTrial(ctx context.Context, pushState *push.StateFile) (err error) {
	if pushState.HasTrial() {
		d.startWatchdog()
	}
	if d.isTrial, err = pushState.BeginStart(ctx, &d.Config); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	if d.Logger, err = d.ApplyFlags(&d.Config); err == nil {
		err = d.serveNode(ctx, pushState)
	}
	switch {
	case err == nil || d.hasStarted:
	case !d.isTrial:
		pushState.RetryTrialBinary(ctx)
	case pushState.ReportFailedStart() == nil:
		return fmt.Errorf("%w: the trial failed: %w", push.ErrRestart, err)
	}
	return err
}

func (d *daemon) buildRoleOptions() role.Options {
	options := role.Options{Directory: d.Directory, Identity: d.identity, Config: d.Config, FS: d.FS, Clock: d.Clock, Logger: d.Logger, BundlingPolicy: d.BundlingPolicy}
	if d.Host != nil {
		options.HookSubstitute = d.Host.RunHook
	}
	return options
}

// serve opens the node, and runs it until ctx ends or a service fails.
func (d *daemon) serve(ctx context.Context, pushState *push.StateFile) (err error) {
	options := d.buildRoleOptions()
	options.IsOnTrial = pushState.HasBinaryTrial
	if d.Host == nil && d.member == nil && d.identity.Role == fleet.RoleBase {
		unlock, err := LockWorkDirectory(d.Directory, d.Config)
		if err != nil {
			return err
		}
		defer unlock()
	}
	if d.FS == vfs.OS && lineage.IsCopy(d.FS, role.LocateStore(d.Directory, d.identity.Role)) {
		if err := SyncNodeDirectory(d.Directory); err != nil {
			return err
		}
	}
	if d.FS == vfs.OS && d.identity.Role == fleet.RoleStation {
		concurrency.AddSpareProcessors()
	}
	d.Service, err = openService(options)
	if err != nil {
		return err
	}
	d.node = d.GetCore().Node
	d.unflushedDisk = d.findUnflushedDisk()
	if d.identity.Role == fleet.RoleBase {
		d.missingJournal = DescribeMissingJournal(d.FS, d.Directory, d.Config)
	}
	defer func() { err = errors.Join(err, d.node.Close()) }()
	d.pushes = push.Open(d.GetCore(), pushState)
	defer func() { err = errors.Join(err, d.pushes.Close()) }()
	if d.ApplyFlags != nil {
		if err := d.pushes.PublishSettings(); err != nil {
			return err
		}
	}

	d.openLinks()
	defer d.links.set.Save()
	if d.member != nil {
		d.transport, err = d.member.takeOverContacts(d)
	} else {
		d.transport, err = d.listenForPeers()
	}
	if err != nil {
		return err
	}
	defer d.transport.Close()
	d.hasStarted = true
	d.pushes.FinishStart(d.isTrial)
	return d.runServices(ctx)
}

// runServices runs the daemon's services until ctx ends or one of them fails.
func (d *daemon) runServices(ctx context.Context) error {
	d.node.FlushStart()
	d.resumeWatchdog()
	server := api.NewServer(d)
	d.RegisterEndpoints(server)
	api.DaysEndpoint.Handle(server, d.ListDays)
	api.SignalReadyEndpoint.Handle(server, d.signalReady)
	d.pushes.RegisterEndpoints(server)
	api.ConnectLinkEndpoint.Handle(server, d.connectLink)
	ctx, restart := context.WithCancelCause(ctx)
	defer restart(nil)
	d.registerGroupEndpoints(server, restart)
	group, ctx := errgroup.WithContext(ctx)
	d.prepareMonitoring()
	group.Go(func() error { d.runMonitoring(ctx); return nil })
	group.Go(func() error { d.node.Run(ctx, d.contacts.isIdle); return nil })
	group.Go(func() error { d.Run(ctx); return nil })
	group.Go(func() error { d.pushes.Run(ctx); return nil })
	if d.ApplyFlags != nil {
		group.Go(func() error { return d.pushes.RunTrial(ctx, d.isTrial, d.contacts.list) })
	}
	if d.Host == nil && d.ApplyFlags != nil {
		for _, path := range d.listStoreDirectories() {
			group.Go(func() error { return detectRemount(ctx, path) })
		}
	}
	if d.Host == nil {
		group.Go(func() error { manageMemory(ctx, selectGarbageLimit(d.identity.Role)); return nil })
	}
	group.Go(func() error { d.transport.Run(ctx); return nil })
	group.Go(func() error { d.runLinks(ctx); return nil })
	group.Go(func() error { return d.serveAPI(ctx, server) })
	d.Logger.Info("node started", "name", d.identity.Name, "role", d.identity.Role, "listen_address", d.transport.Address())
	if err := group.Wait(); err != nil || !errors.Is(context.Cause(ctx), push.ErrRestart) {
		return err
	}
	return context.Cause(ctx)
}

func (d *daemon) serveAPI(ctx context.Context, server *api.Server) error {
	switch {
	case d.member != nil:
		d.member.publishBase(ctx, d, server.GetHandler())
		return nil
	case d.Control != nil:
		return d.Control(ctx, d)
	case d.Host != nil:
		return d.Host.ServeAPI(ctx, server.GetHandler())
	default:
		return serveDespiteFullDisk(ctx, d.Logger, func() error { return server.Serve(ctx, d.Directory) })
	}
}
