package daemon

import (
	"context"
	"net/http"
	"time"

	"courier/internal/contact"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
	"courier/internal/transport"
	"courier/internal/transport/link"
)

// Host replaces the keys, sockets and programs of a node, so that a simulation can run a fleet in one
// process. A node with a Host leaves the memory and the mounts of that process alone.
type Host interface {
	// GetIdentity replaces the identity file.
	GetIdentity() *identity.Identity
	// Listen returns a network that calls handle for each connection, and closes it afterwards.
	Listen(handle func(context.Context, Link)) Network
	// ServeAPI serves the local API until ctx ends, and returns after every request has.
	ServeAPI(ctx context.Context, handler http.Handler) error
	// RunHook replaces the program of every hook.
	RunHook(ctx context.Context, arguments []string, variables map[string]string) error
}

// Network connects a node to its peers. The methods are those of [transport.Transport].
type Network interface {
	Run(ctx context.Context)
	Close()
	Address() string
	Connect(ctx context.Context, address string) (*identity.Certificate, error)
	GetKeyRefusal() error
	ListClones() []string
}

// Link is an authenticated connection to a peer.
type Link struct {
	Conn contact.Conn
	Peer *identity.Certificate
	// Version is the contact protocol version that both nodes have agreed on. The default is the newest.
	Version int
	// Session is nil unless one of the nodes has configured the connection as a link.
	Session *link.Session
	// HandshakeDuration is 0 if it is unknown.
	HandshakeDuration time.Duration
	// Release, unless nil, lets the next contact with Peer start before this one has ended.
	Release func()
	// CloseRead makes Conn return what has already arrived, and then EOF.
	CloseRead func() error
	// HasUnreadBytes, unless nil, reports whether bytes have arrived that Conn has yet to read.
	HasUnreadBytes func() bool
}

func (l Link) isLimited() bool { return l.Session != nil && l.Session.IsRestrictive() }

func (o *Options) loadIdentity() (*identity.Identity, error) {
	if o.Host != nil {
		return o.Host.GetIdentity(), nil
	}
	return identity.Load(o.Directory)
}

func (d *daemon) listenForPeers() (Network, error) {
	if d.Host != nil {
		return d.Host.Listen(d.runContact), nil
	}
	return transport.Listen(transport.Options{
		Address: d.Config.Listen, Peers: d.Config.Peers, Discovery: d.Config.Discovery, Versions: contact.ListVersions(),
		Identity: d.identity, Keyring: d.node.Keyring, Logger: d.Logger, Links: d.links.set,
		ConfirmInstance: func() error { return vfs.ConfirmLeadership(d.FS) },
		Handle: func(ctx context.Context, conn *transport.Conn) {
			d.runContact(ctx, Link{
				Conn: conn, Peer: conn.Peer, Version: conn.Version, HandshakeDuration: conn.HandshakeDuration, Release: conn.Release, Session: conn.Session,
				CloseRead: conn.TCP.CloseRead, HasUnreadBytes: conn.HasUnreadBytes,
			})
		},
	})
}
