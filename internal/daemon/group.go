package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/base/group"
	"courier/internal/base/group/member"
	"courier/internal/base/group/mirror"
	"courier/internal/daemon/version"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/push"
	"courier/internal/role"
	"courier/internal/transport"
)

const (
	listenRetryInterval = time.Second
	discardInterval     = time.Second
	rebindInterval      = 10 * time.Millisecond
	rebindTimeout       = 10 * time.Second
	// memberChangeTimeout limits the wait for a majority that has caught up.
	memberChangeTimeout = 30 * time.Second
)

// A GroupHost is a [Host] whose base may be a member of a group.
type GroupHost interface {
	// GetMemberKey replaces the member's key file. It returns nil for a single base.
	GetMemberKey() *identity.Member
	// ListenForMembers and DialMember replace the sockets between members.
	ListenForMembers() net.Listener
	DialMember(ctx context.Context, network, address string) (net.Conn, error)
	// GetRetainedLogBytes returns [group.Options.RetainedLogBytes].
	GetRetainedLogBytes() uint64
	// ObserveCommand is [mirror.Options.OnApply].
	ObserveCommand(index uint64, isCopy bool)
}

// A groupMember is the part of a daemon that outlasts the terms in which the base runs on its machine.
type groupMember struct {
	*member.Member
	// process has the options and the status page. It opens no service.
	process *daemon
	files   member.Files
	name    string

	// contactAddress is the bound address of the contacts, and stopForwarding closes it for the base.
	contactAddress string
	stopForwarding func()
	forwarders     sync.WaitGroup

	servingMutex sync.Mutex
	serving      *servingBase // nil unless the base runs here
}

// loadMemberKey returns nil unless the node is a member of a base group.
func (d *daemon) loadMemberKey() (*identity.Member, error) {
	if host, isGroupHost := d.Host.(GroupHost); isGroupHost {
		return host.GetMemberKey(), nil
	} else if d.Host != nil || d.identity.Role != fleet.RoleBase {
		return nil, nil
	}
	key, err := d.identity.LoadMember(d.Directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	files, err := base.BuildGroupFiles(d.Directory, d.Config)
	if err == nil && files.HasLog(d.FS) {
		err = fmt.Errorf("the store belongs to a member of a base group, but %s is missing: restore that file, or run 'courier recover'", identity.MemberFileName)
	}
	return nil, err
}

// serveNode is serve, or for a member of a base group the terms in which it leads and the times between them.
func (d *daemon) serveNode(ctx context.Context, pushState *push.StateFile) error {
	key, err := d.loadMemberKey()
	if err != nil {
		return err
	} else if key == nil {
		return d.serve(ctx, pushState)
	}
	if d.Host == nil {
		unlock, err := LockWorkDirectory(d.Directory, d.Config)
		if err != nil {
			return err
		}
		defer unlock()
	}
	g := &groupMember{process: d, name: key.Name}
	if err := g.openMember(key, pushState); err != nil {
		return err
	}
	// The member outlasts the base, whose last changes it commits.
	memberContext, stopMember := context.WithCancel(context.WithoutCancel(ctx))
	services, ctx := errgroup.WithContext(ctx)
	services.Go(func() error { return g.Run(memberContext) })
	services.Go(func() error {
		defer stopMember()
		return g.runTerms(ctx, pushState)
	})
	return services.Wait()
}

func (g *groupMember) openMember(key *identity.Member, pushState *push.StateFile) (err error) {
	d := g.process
	if g.files, err = base.BuildGroupFiles(d.Directory, d.Config); err != nil {
		return err
	}
	options := member.Options{
		Key: key, FS: d.FS, Files: g.files, Logger: d.Logger, Handler: g.newLeaderHandler(), Version: version.String(), HasHook: len(d.Config.DeliveryHook) > 0,
	}
	if host, isGroupHost := d.Host.(GroupHost); isGroupHost {
		options.Listener, options.Dial, options.RetainedLogBytes = host.ListenForMembers(), host.DialMember, host.GetRetainedLogBytes()
		options.OnApply = host.ObserveCommand
	} else if options.Dial = (&net.Dialer{}).DialContext; d.Config.GroupListen == "" {
		return fmt.Errorf("%s is a member of a base group, and needs group_listen = %q", key.Name, key.Address)
	} else if options.Listener, err = net.Listen("tcp", d.Config.GroupListen); err != nil {
		return fmt.Errorf("listen for the other members: %w", err)
	}
	if err = g.foundGroupIfDue(key, pushState); err == nil {
		g.Member, err = member.Open(options)
	}
	if err != nil {
		return errors.Join(err, options.Listener.Close())
	}
	return nil
}

// foundGroupIfDue first opens the store as a single base, which notices a restore and converts old formats.
func (g *groupMember) foundGroupIfDue(key *identity.Member, pushState *push.StateFile) error {
	d := g.process
	if founding, err := g.files.ReadFounding(d.FS); err != nil || !founding.IsDue {
		return err
	}
	options := d.buildRoleOptions()
	options.HookSubstitute = func(ctx context.Context, _ []string, _ map[string]string) error {
		<-ctx.Done() // The first term runs the hook.
		return ctx.Err()
	}
	service, err := openService(options)
	if err != nil {
		return err
	}
	service.GetCore().Node.FlushStart()
	fileCount := role.GetStoreStatus(service).DeliveredFiles
	if err := errors.Join(service.GetCore().Node.Close(), pushState.SaveForGroup()); err != nil {
		return err
	}
	d.Logger.Info("the base becomes the first member of a group")
	return g.files.Found(d.FS, key, int64(fileCount))
}

// runTerms serves the local API and the status page, and runs the base whenever this member leads.
func (g *groupMember) runTerms(ctx context.Context, pushState *push.StateFile) error {
	d := g.process
	services, ctx := errgroup.WithContext(ctx)
	defer g.forwarders.Wait()
	if err := g.startForwarding(ctx); err != nil {
		return err
	}
	d.hasStarted = true
	d.resumeWatchdog()
	g.startInterfaces(ctx, services)
	d.Logger.Info("member of the base group started", "member", g.name, "listen_address", g.contactAddress)
	services.Go(func() error {
		for {
			term, err := g.followUntilTerm(ctx)
			if err != nil {
				return nil
			}
			if err := term.ClaimStaging(func() error { return base.DiscardStaging(d.FS, g.files.NodeDirectory, d.Config, nil) }); err != nil {
				d.Logger.Warn("cannot remove the pieces that this member has staged", "error", err)
				continue
			}
			if err := g.serveTerm(ctx, term, pushState); err != nil {
				return err
			}
			for err := g.startForwarding(ctx); err != nil && ctx.Err() == nil; err = g.startForwarding(ctx) {
				d.Logger.Warn("cannot accept contacts for the leader", "error", err)
				time.Sleep(listenRetryInterval)
			}
		}
	})
	return services.Wait()
}

// startForwarding passes contacts to the leader until ctx ends or stopForwarding is called. Those that are waiting for one outlast the latter.
func (g *groupMember) startForwarding(ctx context.Context) error {
	if g.stopForwarding != nil {
		g.stopForwarding()
	}
	if g.stopForwarding = func() {}; g.process.Host != nil || ctx.Err() != nil {
		return nil
	}
	address := g.process.Config.Listen
	if g.contactAddress != "" {
		address = g.contactAddress
	}
	listener, err := transport.ListenTCP(address)
	if err != nil {
		return err
	}
	if g.stopForwarding = func() { _ = listener.Close() }; g.contactAddress == "" {
		g.contactAddress = listener.Addr().String()
	}
	g.forwarders.Go(func() { g.ForwardContacts(ctx, listener) })
	return nil
}

// followUntilTerm frees the staging directory once another member leads.
func (g *groupMember) followUntilTerm(ctx context.Context) (*mirror.FS, error) {
	d := g.process
	var cleanup sync.WaitGroup
	defer cleanup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cleanup.Go(func() {
		if g.WaitForOtherLeader(ctx) != nil {
			return
		}
		for ctx.Err() == nil {
			keptPaths := g.ListSources()
			if err := base.DiscardStaging(d.FS, g.files.NodeDirectory, d.Config, keptPaths); err != nil {
				d.Logger.Warn("cannot remove the pieces that this member has staged", "error", err)
			}
			if len(keptPaths) == 0 {
				return
			}
			select {
			case <-ctx.Done():
			case <-time.After(discardInterval):
			}
		}
	})
	return g.WaitForTerm(ctx)
}

// serveTerm runs the base as a single one runs, except for its file system. The end of the term is its power cut.
func (g *groupMember) serveTerm(ctx context.Context, term *mirror.FS, pushState *push.StateFile) error {
	defer term.Close()
	d := &daemon{Options: g.process.Options, identity: g.process.identity, resumeWatchdog: func() {}, member: g}
	d.FS, d.Config.Listen, d.Config.StatusListen = term, g.contactAddress, ""
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(term.GetLifetime(), func() { cancel(context.Cause(term.GetLifetime())) })()
	err := d.serve(ctx, pushState.LoadGroupState(term))
	if cause := context.Cause(term.GetLifetime()); cause != nil {
		d.Logger.Warn("the base has stopped on this member", "reason", cause)
		return nil
	}
	return err
}

// takeOverContacts moves the address of the contacts to d. The fleet must first be able to tell d's run from a clone's,
// so its epoch and its generation are committed.
func (g *groupMember) takeOverContacts(d *daemon) (Network, error) {
	if err := d.node.Flush(); errors.Is(err, group.ErrNotLeader) {
		return nil, err
	}
	g.stopForwarding()
	// A hook that is between its fork and its exec keeps the closed socket bound.
	for deadline := time.Now().Add(rebindTimeout); ; time.Sleep(rebindInterval) {
		if network, err := d.listenForPeers(); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return network, err
		}
	}
}

// addFoundingMembers adds the members that were created while the base was a single one.
func (g *groupMember) addFoundingMembers(ctx context.Context) {
	d := g.process
	founding, err := g.files.ReadFounding(d.FS)
	for ; err == nil && len(founding.Additions) > 0; err = g.files.WriteFounding(d.FS, founding) {
		if _, err := g.addMember(ctx, founding.Additions[0]); errors.Is(err, api.ErrNotRunning) || ctx.Err() != nil {
			return
		} else if err != nil {
			d.Logger.Error("cannot add a member to the base group", "member", founding.Additions[0].Name, "error", err)
		}
		founding.Additions = founding.Additions[1:]
	}
	if err != nil {
		d.Logger.Error("cannot add the first members to the base group", "error", err)
	}
}

func (g *groupMember) addMember(ctx context.Context, added api.GroupAddition) (api.Empty, error) {
	return changeMembers(ctx, func(ctx context.Context) error {
		return g.AddMember(ctx, group.Member{ID: group.MemberID(added.ID), Name: added.Name, Address: added.Address})
	})
}

func (g *groupMember) removeMember(ctx context.Context, name string) (api.Empty, error) {
	return changeMembers(ctx, func(ctx context.Context) error { return g.RemoveMember(ctx, name) })
}

func changeMembers(ctx context.Context, change func(context.Context) error) (api.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
	defer cancel()
	err := change(ctx)
	if errors.Is(err, group.ErrNotLeader) {
		err = api.MarkError(err, api.ErrNotRunning)
	}
	return api.Empty{}, err
}

// foundingRestart is the [push.ErrRestart] of a single base.
type foundingRestart struct{}

func (foundingRestart) Error() string { return "the base joins its group" }
func (foundingRestart) Unwrap() error { return push.ErrRestart }

// registerGroupEndpoints adds the commands of a group to the server of a running service. restart ends that service.
func (d *daemon) registerGroupEndpoints(server *api.Server, restart func(cause error)) {
	switch {
	case d.member != nil:
		api.GroupAddEndpoint.Handle(server, d.member.addMember)
		api.GroupRemoveEndpoint.Handle(server, d.member.removeMember)
	case d.identity.Role != fleet.RoleBase:
		for _, name := range []string{api.GroupStatusEndpoint.Name, api.GroupRemoveEndpoint.Name} {
			server.RefuseEndpoint(name, d.GetCore().NewRoleError("group", "the base"))
		}
	default:
		name := d.identity.Name
		server.RefuseEndpoint(api.GroupRemoveEndpoint.Name, fmt.Errorf("%s is a single base, and in no group", name))
		server.RefuseEndpoint(api.GroupAddEndpoint.Name, fmt.Errorf("%w as a member of a group yet", api.ErrNotRunning))
		api.GroupStatusEndpoint.Handle(server, func(context.Context, api.Empty) (api.Group, error) {
			return api.NewSingleGroup(name, version.String()), nil
		})
		api.GroupFoundEndpoint.Handle(server, func(context.Context, api.Empty) (api.Empty, error) {
			if d.getStoreStatus().Applied.TrialSequence != 0 {
				return api.Empty{}, errors.New("the base is trying a push, and may yet return to its previous release or settings; repeat the command afterwards")
			}
			key, err := d.loadMemberKey()
			if key != nil {
				restart(foundingRestart{})
			}
			return api.Empty{}, err
		})
	}
}
