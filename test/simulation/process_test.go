package simulation

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
)

// A process is one call of [daemon.Run], for which it implements [daemon.Host]. Goroutines cannot be
// killed, so those of a killed process run to their end without reaching the disk, a peer or a client.
type process struct {
	machine  *machine
	lifetime context.Context
	cancel   context.CancelFunc
	exited   chan struct{}
	hasHook  bool
	exitErr  error // set before exited is closed

	api      listener[http.Handler]
	contacts listener[contactHandler]
	members  *memberListener
	isKilled atomic.Bool
	// refusesWrites makes even an overwrite fail, as on a full disk with copy-on-write.
	refusesWrites atomic.Bool
	// refusesWritesAfterDelivery sets refusesWrites at the next rename into the output directory.
	refusesWritesAfterDelivery atomic.Bool
	// mutationsUntilKill counts down to a kill in the middle of whatever the node is doing.
	mutationsUntilKill atomic.Int64
}

type contactHandler = func(context.Context, daemon.Link)

func (m *machine) startProcess() *process {
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{machine: m, lifetime: ctx, cancel: cancel, exited: make(chan struct{})}
	p.mutationsUntilKill.Store(m.mutationsUntilRecoveryKill)
	m.mutationsUntilRecoveryKill = 0
	handler := slog.NewTextHandler(m.trial.trace, &slog.HandlerOptions{Level: slog.LevelDebug}).WithAttrs([]slog.Attr{slog.String("node", m.Name)})
	if m.memberKey != nil {
		handler = handler.WithAttrs([]slog.Attr{slog.String("at", m.memberKey.Name)})
	}
	logger := slog.New(eventHandler{handler, m.trial})
	disk := sharedDisk{m.disk, m.trial.hasFeature(featureSparseFiles)}
	options := daemon.Options{
		Directory: nodeDirectory, Config: m.loadSettings(), FS: vfs.Inject(disk, p.interceptOperation), Clock: m, Logger: logger, Host: p,
		ApplyFlags: func(*config.Config) (*slog.Logger, error) { return logger, nil },
	}
	if m.trial.hasFeature(featureBundles) {
		policy := bundling.NewPolicy()
		policy.MaxSingleCount, policy.MaxMemberCount = int(m.trial.seed%3), 2+int(m.trial.seed%7)
		options.BundlingPolicy = &policy
	}
	p.hasHook = len(options.Config.DeliveryHook) > 0
	go func() {
		defer close(p.exited)
		p.exitErr = daemon.Run(ctx, options)
	}()
	return p
}

func (p *process) kill() {
	p.isKilled.Store(true)
	p.cancel()
}

func (p *process) interceptOperation(op vfs.Op, path string) error {
	t := p.machine.trial
	if op.IsMutation() && !p.isKilled.Load() {
		addLatency(2 * time.Millisecond)
		if stall := time.Until(p.machine.stalledUntil); stall > 0 {
			time.Sleep(stall)
		}
		if p.machine.Role == fleet.RoleBase {
			t.archive.observeBeforeMutation(p.machine, op, path)
		}
		t.trace.addWrite("%s %s %s", p.machine.Name, op, path)
		if p.mutationsUntilKill.Add(-1) == 0 {
			t.trace.addEvent("%s is killed before %s %s", p.machine.Name, op, path)
			p.kill()
		}
	}
	if p.isKilled.Load() {
		return syscall.ENODEV
	} else if op == vfs.OpWrite && p.refusesWrites.Load() {
		return syscall.ENOSPC
	} else if op == vfs.OpRename && p.refusesWritesAfterDelivery.Load() && strings.HasPrefix(path, outputDirectory) {
		p.refusesWrites.Store(true)
	}
	return nil
}

// waitUntilReady reports whether the process serves requests, once it has finished a start or a restart.
func (p *process) waitUntilReady() bool {
	for !p.api.isListening() || !p.contacts.isListening() {
		select {
		case <-p.exited:
			return false
		case <-time.After(10 * time.Millisecond):
		}
	}
	return true
}

func (p *process) GetIdentity() *identity.Identity { return p.machine.Identity }

func (p *process) Listen(handle contactHandler) daemon.Network {
	if p.machine.memberKey != nil {
		p.machine.trial.recordEvent(rules.TermEvent{})
	}
	return network{p, handle}
}

func (p *process) ServeAPI(ctx context.Context, handler http.Handler) error {
	p.api.serveCalls(ctx, handler)
	return nil
}

func (p *process) RunHook(_ context.Context, _ []string, variables map[string]string) error {
	if addLatency(50 * time.Millisecond); p.isKilled.Load() {
		return syscall.ESRCH
	}
	if _, err := p.machine.disk.Stat(variables["COURIER_DESTINATION"]); err != nil && variables["COURIER_IS_MISSING"] == "false" && variables["COURIER_IS_GROWING"] != "true" {
		return err // as rclone-hook.sh does
	}
	if end := p.machine.trial.hookFailsUntil.Load(); end != nil && time.Now().Before(*end) {
		return syscall.EHOSTDOWN
	}
	if p.machine.memberKey != nil {
		p.noteHookRun(variables["COURIER_DESTINATION"])
	}
	p.machine.trial.archive.runDeliveryHook(p.machine.disk, variables)
	return nil
}

// RoundTrip passes a request to the local API.
func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	isServed := p.api.callHandler(func(ctx context.Context, handler http.Handler) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(request.Context(), cancel)()
		handler.ServeHTTP(response, request.WithContext(ctx))
	})
	if !isServed || p.isKilled.Load() {
		return nil, syscall.ECONNRESET
	}
	return response.Result(), nil
}

// network implements [daemon.Network]. The trial makes all connections.
type network struct {
	process *process
	handle  contactHandler
}

func (n network) Run(ctx context.Context) { n.process.contacts.serveCalls(ctx, n.handle) }
func (n network) Address() string         { return n.process.machine.Name }
func (network) Close()                    {}
func (network) GetKeyRefusal() error      { return nil }
func (network) ListClones() []string      { return nil }

func (network) Connect(context.Context, string) (*identity.Certificate, error) {
	return nil, errors.ErrUnsupported
}

// A listener stands for a socket: it passes calls to a handler while a node serves them.
type listener[Handler any] struct {
	mutex   sync.Mutex
	ctx     context.Context
	handler Handler
	calls   sync.WaitGroup
	// closeCallbacks await the first ctx.
	closeCallbacks []func()
}

// serveCalls returns after ctx and every call have ended.
func (l *listener[Handler]) serveCalls(ctx context.Context, handler Handler) {
	l.setHandler(ctx, handler)
	<-ctx.Done()
	l.setHandler(ctx, handler) // waits for a call that is being admitted
	l.calls.Wait()
}

func (l *listener[Handler]) setHandler(ctx context.Context, handler Handler) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ctx, l.handler = ctx, handler
	for _, callback := range l.closeCallbacks {
		context.AfterFunc(ctx, callback)
	}
	l.closeCallbacks = nil
}

// callAfterFirstClose requires that the node has not listened yet.
func (l *listener[Handler]) callAfterFirstClose(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeCallbacks = append(l.closeCallbacks, callback)
}

func (l *listener[Handler]) isListening() bool {
	return l.callHandler(func(context.Context, Handler) {})
}

// callHandler reports whether the node is listening, in which case it has run call.
func (l *listener[Handler]) callHandler(call func(context.Context, Handler)) bool {
	l.mutex.Lock()
	ctx, handler := l.ctx, l.handler
	if ctx == nil || ctx.Err() != nil {
		l.mutex.Unlock()
		return false
	}
	l.calls.Add(1)
	defer l.calls.Done()
	l.mutex.Unlock()
	call(ctx, handler)
	return true
}
