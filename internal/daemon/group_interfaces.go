package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/daemon/version"
	"courier/internal/monitor/statuspage"
)

const (
	// A command waits for a leader for up to commandElectionTimeout, and the status for statusElectionTimeout.
	commandElectionTimeout = 10 * time.Second
	statusElectionTimeout  = time.Second
	// The paths of the leader's interfaces start with these prefixes.
	apiPrefix  = "/api"
	pagePrefix = "/page"
)

// A servingBase is the base of one term, while it serves.
type servingBase struct {
	*daemon
	lifetime context.Context
	handler  http.Handler
	requests sync.WaitGroup
}

// publishBase passes the requests of all members to d until ctx ends, and returns once those have.
func (g *groupMember) publishBase(ctx context.Context, d *daemon, apiHandler http.Handler) {
	mux := http.NewServeMux()
	mux.Handle(apiPrefix+"/", http.StripPrefix(apiPrefix, apiHandler))
	mux.Handle(pagePrefix+"/", http.StripPrefix(pagePrefix, d.pages))
	serving := &servingBase{daemon: d, lifetime: ctx, handler: mux}
	setServing := func(serving *servingBase, contactAddress string) {
		g.servingMutex.Lock()
		defer g.servingMutex.Unlock()
		g.serving = serving
		g.SetContactAddress(contactAddress)
	}
	setServing(serving, d.transport.Address())
	g.addFoundingMembers(ctx)
	g.HandOverWhenShortOfSpace(ctx, func() int64 { return d.node.Store.GetUsage().UsedBytes })
	setServing(nil, "")
	serving.requests.Wait()
}

// useBase reports whether the base runs here, and has then been passed to use. ctx also ends with its term.
func (g *groupMember) useBase(ctx context.Context, use func(context.Context, *servingBase)) bool {
	g.servingMutex.Lock()
	serving := g.serving
	if serving == nil {
		g.servingMutex.Unlock()
		return false
	}
	serving.requests.Add(1)
	g.servingMutex.Unlock()
	defer serving.requests.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(serving.lifetime, cancel)()
	use(ctx, serving)
	return true
}

// newLeaderHandler serves the requests that a member has passed to this one.
func (g *groupMember) newLeaderHandler() http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if !g.useBase(request.Context(), func(ctx context.Context, serving *servingBase) {
			// A client that has stopped reading must not keep the base from closing.
			defer context.AfterFunc(serving.lifetime, func() { _ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(time.Second)) })()
			serving.handler.ServeHTTP(response, request.WithContext(ctx))
		}) {
			g.refuseRequest(response, request, member.ErrNoLeader)
		}
	}
}

// explainRefusal returns an [api.ErrNoLeader] that names the members which are missing.
func (g *groupMember) explainRefusal(cause error) error {
	if status := g.describeMember(api.Status{}); errors.Is(cause, member.ErrNoLeader) && status.Departure.State == api.DepartureFault {
		cause = errors.New(status.Departure.Message)
	}
	return api.MarkError(cause, api.ErrNoLeader)
}

func (g *groupMember) refuseRequest(response http.ResponseWriter, request *http.Request, cause error) {
	if err := g.explainRefusal(cause); strings.Contains(request.URL.Path, pagePrefix+"/") {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	} else {
		api.WriteResult(response, err)
	}
}

// newForwarder passes requests to the interface with prefix, on whichever member runs the base.
func (g *groupMember) newForwarder(prefix string) http.HandlerFunc {
	local, remote := g.newLeaderHandler(), &httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {}, Transport: g, FlushInterval: -1, ErrorHandler: g.refuseRequest,
		ErrorLog: slog.NewLogLogger(g.process.Logger.Handler(), slog.LevelDebug),
	}
	return func(response http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.URL.Path, request.URL.RawPath = prefix+request.URL.Path, ""
		ctx, cancel := context.WithTimeout(request.Context(), commandElectionTimeout)
		defer cancel()
		switch isLocal, err := g.WaitForBase(ctx); {
		case err != nil:
			g.refuseRequest(response, request, err)
		case isLocal:
			local(response, request)
		default:
			// The server would otherwise close the request's body at the first response, and so abort a proxy that has yet to read its EOF.
			_ = http.NewResponseController(response).EnableFullDuplex() // Only HTTP/1 needs it.
			remote.ServeHTTP(response, request)
		}
	}
}

// leaderTransport reaches the API of another member's base.
type leaderTransport struct{ *member.Member }

func (t leaderTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Path = apiPrefix + request.URL.Path
	return t.Member.RoundTrip(request)
}

// getStatus returns the status of the base with this member's addresses, or without a leader only what this member knows.
func (g *groupMember) getStatus(ctx context.Context, isLocal bool) (status api.Status, err error) {
	readStatus := func(ctx context.Context, source interface {
		GetStatus(context.Context) (api.Status, error)
		GetLocalStatus(context.Context) (api.Status, error)
	}) {
		if isLocal {
			status, err = source.GetLocalStatus(ctx)
		} else {
			status, err = source.GetStatus(ctx)
		}
	}
	electionContext, cancel := context.WithTimeout(ctx, statusElectionTimeout)
	defer cancel()
	_, _ = g.WaitForBase(electionContext) // The request below finds out.
	if !g.useBase(ctx, func(ctx context.Context, serving *servingBase) { readStatus(ctx, serving) }) {
		readStatus(ctx, api.NewInProcessClient(g.name, leaderTransport{g.Member}))
	}
	if ctx.Err() != nil {
		return status, context.Cause(ctx)
	} else if err != nil {
		d := g.process
		status = g.describeMember(api.Status{
			Name: d.identity.Name, Role: d.identity.Role.String(), Time: d.Clock.Now().UTC(), IsWithoutBase: true,
			Waiting: []api.ReasonTotal{}, Contacts: []api.Contact{}, Fleet: []api.Member{},
		})
	}
	status.Version, status.ListenAddress, status.Group.Self = version.String(), g.contactAddress, g.name
	g.process.addStatusPage(&status)
	return status, nil
}

// verifyOwnTree checks the delivered files on this member's disk.
func (g *groupMember) verifyOwnTree(ctx context.Context, query api.FileQuery, emit func(api.Verification) error) error {
	d, client := g.process, api.NewInProcessClient(g.name, leaderTransport{g.Member})
	electionContext, cancel := context.WithTimeout(ctx, commandElectionTimeout)
	defer cancel()
	if _, err := g.WaitForBase(electionContext); err != nil {
		return g.explainRefusal(err)
	}
	var err error
	if g.useBase(ctx, func(ctx context.Context, serving *servingBase) {
		err = serving.Service.(*base.Service).VerifyOwnFiles(ctx, query, emit)
	}) {
		return err
	}
	return base.VerifyFollower(ctx, base.Follower{
		FS: d.FS, Layout: base.BuildLayout(g.files.NodeDirectory, d.Config), WaitForChanges: g.WaitForChanges,
		ListExpected: func(ctx context.Context, visit func(api.ExpectedFile) error) error {
			return api.ExpectedFilesEndpoint.Stream(ctx, client, query, visit)
		},
	}, emit)
}

// describeMember completes the status of a member that cannot reach the base.
func (g *groupMember) describeMember(status api.Status) api.Status {
	g.addGroupStatus(&status)
	if status.Group.Leader != "" && status.Group.IsMember {
		status.AddFault("group_no_quorum", "%s refuses contacts until the leader %s has started the base", g.name, status.Group.Leader)
	}
	for _, warning := range status.Warnings {
		if warning.Severity == api.SeverityFault {
			status.Departure = api.Departure{State: api.DepartureFault, Message: warning.Message}
		}
	}
	return status
}

func (g *groupMember) addGroupStatus(status *api.Status) {
	status.Group = new(g.GetStatus())
	member.AddWarnings(status)
}

// startInterfaces starts the local API, the status page and the systemd notifications.
func (g *groupMember) startInterfaces(ctx context.Context, services *errgroup.Group) {
	d := g.process
	server := api.NewMemberServer(g.getStatus, g.newForwarder(apiPrefix))
	api.GroupStatusEndpoint.Handle(server, func(context.Context, api.Empty) (api.Group, error) { return g.GetStatus(), nil })
	api.GroupFoundEndpoint.Handle(server, func(context.Context, api.Empty) (api.Empty, error) { return api.Empty{}, nil })
	api.VerifyEndpoint.HandleStream(server, g.verifyOwnTree)
	if d.Config.StatusListen != "" {
		d.bindStatusPage()
		getStatus := func(ctx context.Context) (api.Status, error) { return g.getStatus(ctx, false) }
		handler := statuspage.NewMemberHandler(getStatus, g.newForwarder(pagePrefix), d.Config.StatusListen)
		services.Go(func() error { d.serveStatusPage(ctx, handler); return nil })
	}
	services.Go(func() error { d.notifySystemd(ctx); return nil })
	services.Go(func() error {
		if err := d.serveAPI(ctx, server); err != nil {
			return fmt.Errorf("member %s: %w", g.name, err)
		}
		return nil
	})
}
