// Package transport turns static addresses, discovery beacons and incoming connections into
// authenticated connections, at most one per peer.
//
// A connection is TCP with mutual TLS 1.3 against the fleet key. Links go silent without a FIN or
// RST, so a new connection from a peer replaces the current one at once, and a peer is dialed
// again as soon as its connection has been silent for a quarter of its read timeout.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/identity"
	"courier/internal/transport/link"
)

// Limits and timeouts, also listed in docs/formats/protocol.md.
const (
	// MinSilenceTimeout is how long a Read may block before the peer is dialed again, unless
	// [Conn.SetReadTimeout] extends that. Handle must make its peer send heartbeats.
	MinSilenceTimeout = 2500 * time.Millisecond
	// DefaultMaxContacts is the default of [Options.MaxContacts].
	DefaultMaxContacts = 4096

	// maxIncomingHandshakes lets all nodes of a large fleet dial a base that has just started.
	maxIncomingHandshakes = 1024
	// connectTimeout exceeds a round trip of 5 s with a lost SYN.
	connectTimeout = 10 * time.Second
	// handshakeTimeout is four times what a handshake takes at 2.4 kbit/s and a round trip of 5 s.
	handshakeTimeout    = 2 * time.Minute
	acceptRetryInterval = 100 * time.Millisecond
)

// Options configures a [Transport].
type Options struct {
	// Address is the HOST:PORT to listen on. Port 0 selects a free port.
	Address string
	// Peers are HOST:PORT addresses that are dialed whenever their node is not in contact.
	Peers []string
	// Links, unless nil, has the addresses that are dialed under limits, and counts the links of peers too.
	Links *link.Set
	// Discovery enables multicast beacons. It has no effect if Address is a loopback address.
	Discovery bool
	// MaxContacts limits simultaneous contacts. Further peers are refused and dial again.
	MaxContacts int
	// Versions lists the contact protocol versions that Handle implements. The default is 2.
	Versions []int

	Identity *identity.Identity
	Keyring  *identity.Keyring
	Logger   *slog.Logger
	// ConfirmInstance, unless nil, precedes each handshake message, which an error prevents. It keeps a deposed leader
	// of a base group from appearing after its successor, which would look like a clone.
	ConfirmInstance func() error

	// Handle runs one contact. Calls for the same peer overlap only after [Conn.Release].
	// ctx is canceled, and conn
	// closed, when the peer connects again or is revoked, or the transport stops; [context.Cause]
	// tells which.
	Handle func(ctx context.Context, conn *Conn)
}

// Transport is a node's listener and dialers. Its methods are safe for concurrent use.
type Transport struct {
	options    Options
	listener   *net.TCPListener
	instance   instanceID
	contacts   *contactTable
	failures   *failureLog
	keyRefusal atomic.Pointer[error]
	// relayRefusal is the last refusal of this node's key by a relay since the last contact.
	relayRefusal atomic.Pointer[error]

	// lifetime is canceled when the transport stops.
	lifetime context.Context
	stop     context.CancelFunc
}

// Listen binds options.Address. Connections wait in the kernel's backlog until [Transport.Run].
func Listen(options Options) (*Transport, error) {
	for _, address := range options.Peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("invalid peer, expected HOST:PORT: %w", err)
		}
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxContacts = cmp.Or(options.MaxContacts, DefaultMaxContacts)
	if len(options.Versions) == 0 {
		options.Versions = []int{2}
	}
	if options.ConfirmInstance == nil {
		options.ConfirmInstance = func() error { return nil }
	}
	listener, err := ListenTCP(options.Address)
	if err != nil {
		return nil, err
	}
	transport := &Transport{
		options:  options,
		listener: listener,
		instance: instanceID(rand.Uint64()),
		contacts: newContactTable(options.Identity.ID, options.MaxContacts),
		failures: newFailureLog(options.Logger),
	}
	transport.lifetime, transport.stop = context.WithCancel(context.Background())
	return transport, nil
}

// ListenTCP returns a listener with the socket options of contacts.
func ListenTCP(address string) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: tuneListener, KeepAlive: -1}
	config.SetMultipathTCP(false) // Go's default for listeners; MPTCP sockets lack some TCP options
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for contacts: %w", err)
	}
	return listener.(*net.TCPListener), nil
}

// Address returns the HOST:PORT on which the transport listens.
func (t *Transport) Address() string { return t.listener.Addr().String() }

// Run accepts, dials and discovers peers until ctx is canceled or Close is called. It returns
// after every Handle call has returned.
func (t *Transport) Run(ctx context.Context) {
	if err := t.checkCongestionControl(); err != nil && !t.listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		t.options.Logger.Warn("BBR is unavailable, so contacts will be slow on lossy links; on Linux, run 'modprobe tcp_bbr'", "error", err)
	}
	var loops sync.WaitGroup
	loops.Go(t.acceptConnections)
	for _, address := range t.options.Peers {
		loops.Go(func() { t.redialAddress(t.lifetime, address) })
	}
	for _, l := range t.options.Links.ListLinks() {
		loops.Go(func() { t.dialLink(t.lifetime, l) })
	}
	if t.options.Discovery {
		loops.Go(t.discoverPeers)
	}
	select {
	case <-ctx.Done():
	case <-t.lifetime.Done():
	}
	t.Close()
	loops.Wait()
}

// Close stops the transport and waits for every Handle call. It may be called more than once.
func (t *Transport) Close() {
	t.stop()
	t.listener.Close()
	t.contacts.close()
}

func (t *Transport) acceptConnections() {
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	pending := &handshakeSet{limit: maxIncomingHandshakes}
	for {
		socket, err := t.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // for example EMFILE
			t.failures.report("accept failed", t.Address(), err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		pending.add(socket)
		handshakes.Go(func() {
			if err := t.acceptContact(socket, func() { pending.remove(socket) }); err != nil {
				t.failures.report("incoming connection failed", getRemoteHost(socket), err)
			}
		})
	}
}

// runContact waits for the contact that current replaces, then calls Handle.
func (t *Transport) runContact(current *contact) {
	defer t.contacts.remove(current)
	defer current.conn.Close() // It ends the session before the link can be dialed again.
	defer current.cancel(nil)
	current.conn.meter.isEnforced.Store(true)
	t.relayRefusal.Store(nil)
	go t.closeWhenInvalid(current)
	if current.previousReleased != nil {
		<-current.previousReleased
	}
	current.conn.reportStart = sync.OnceFunc(func() { close(current.started) })
	defer current.conn.reportStart()
	if current.ctx.Err() == nil && current.conn.SetDeadline(time.Time{}) == nil {
		t.options.Handle(current.ctx, current.conn)
	}
}

// closeWhenInvalid closes the contact's socket once it is canceled or the keyring refuses its peer.
func (t *Transport) closeWhenInvalid(current *contact) {
	defer current.conn.Close()
	for {
		changed := t.options.Keyring.WatchChanges()
		if err := t.options.Keyring.CheckPeer(current.conn.Peer); err != nil {
			current.cancel(err)
		}
		select {
		case <-current.ctx.Done():
			return
		case <-changed:
		}
	}
}
