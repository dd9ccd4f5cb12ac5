package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/transport/link"
)

// Connect dials address once and returns the peer's certificate when Handle first writes or returns.
// The new contact replaces any current one with that peer. ctx covers only the handshake.
func (t *Transport) Connect(ctx context.Context, address string) (*identity.Certificate, error) {
	return t.ConnectLink(ctx, link.Options{Address: address})
}

// ConnectLink is Connect with limits, in addition to those that are configured for the address.
func (t *Transport) ConnectLink(ctx context.Context, options link.Options) (*identity.Certificate, error) {
	var err error
	l := t.options.Links.SelectLink(options)
	for _, payer := range []*link.Link{l, t.options.Links.FindRoute(options.Address)} {
		if payer != nil && err == nil {
			err = payer.CheckDial()
		}
	}
	var conn *Conn
	if err == nil {
		conn, err = t.dialOnce(ctx, options.Address, l, dialExplicit)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", options.Address, err)
	}
	return conn.Peer, nil
}

// dialSocket opens a TCP connection to address. Heartbeats replace TCP's keepalive packets.
func dialSocket(ctx context.Context, address string, timeout time.Duration) (*Conn, error) {
	dialer, startTime := net.Dialer{Timeout: timeout, Control: tuneSocket, KeepAlive: -1}, time.Now()
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newConn(socket.(*net.TCPConn), startTime, address), nil
}

// requestContact is the dialer's half of the handshake messages. It starts the contact or closes conn.
func (t *Transport) requestContact(ctx context.Context, conn *Conn, dialCode uint8) (err error) {
	closeSocket := func() { conn.Close() }
	defer context.AfterFunc(ctx, closeSocket)()
	defer func() {
		if err != nil {
			closeSocket()
		}
	}()
	if err := cmp.Or(t.options.Keyring.CheckPeer(conn.Peer), t.options.ConfirmInstance()); err != nil {
		return err
	}
	var terms link.Terms
	if t.matchLink(ctx, conn); conn.link != nil {
		terms = conn.link.GetTerms()
	}
	if err := writeHandshakeMessage(conn.Conn, conn.Version, handshakeMessage{t.instance, dialCode, terms}); err != nil {
		return err
	}
	reply, err := readHandshakeMessage(conn, conn.Version)
	if err != nil {
		return err
	}
	if err := t.checkPeer(conn.Peer, reply.Instance); err != nil {
		return err
	}
	budgetErr := t.beginSession(conn, reply.Terms)
	if err := decodeVerdict(reply.Code); err != nil {
		err = fmt.Errorf("%q refused this node: %w", conn.Peer.Name, err)
		t.recordKeyRefusal(conn.Peer, err)
		return err
	} else if budgetErr != nil {
		return budgetErr
	} else if conn.Session == nil {
		t.options.Links.ForgetRoute(conn.dialedAddress)
	}
	admitted := &contact{conn: conn, instance: reply.Instance, isExplicit: dialCode == dialExplicit}
	if err := t.contacts.admit(t.lifetime, admitted); err != nil {
		return err
	}
	go t.runContact(admitted)
	select {
	case <-admitted.started:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ErrUnconfirmedRefusal marks a relay's refusal of this node's key, which a stolen relay could invent.
var ErrUnconfirmedRefusal = errors.New("no contact has succeeded since")

func (t *Transport) recordKeyRefusal(peer *identity.Certificate, err error) {
	switch {
	case !errors.Is(err, identity.ErrRevoked) && !errors.Is(err, identity.ErrSuperseded):
	case peer.Role == fleet.RoleRelay:
		t.relayRefusal.Store(new(fmt.Errorf("%w, and %w", err, ErrUnconfirmedRefusal)))
	default:
		t.keyRefusal.Store(&err)
	}
}

// GetKeyRefusal returns why a peer has refused this node's key, or nil. A relay's refusal wraps
// [ErrUnconfirmedRefusal], and lasts only until the next contact.
func (t *Transport) GetKeyRefusal() error {
	if err := cmp.Or(t.keyRefusal.Load(), t.relayRefusal.Load()); err != nil {
		return *err
	}
	return nil
}

// acceptContact is the listener's side of TLS and of the handshake messages. It starts the contact
// or closes socket. It calls endHandshake when it no longer waits for the peer.
func (t *Transport) acceptContact(socket *net.TCPConn, endHandshake func()) error {
	defer context.AfterFunc(t.lifetime, func() { socket.Close() })()
	conn := newConn(socket, time.Now(), "")
	err := t.authenticatePeer(t.lifetime, conn)
	var request handshakeMessage
	if err == nil {
		request, err = readHandshakeMessage(conn, conn.Version)
	}
	if endHandshake(); err == nil {
		err = t.options.ConfirmInstance()
	}
	if err != nil {
		socket.Close()
		return err
	}
	admitted := &contact{conn: conn, instance: request.Instance, isExplicit: request.Code == dialExplicit}
	refusal := t.checkPeer(conn.Peer, request.Instance)
	if refusal == nil {
		t.matchLink(t.lifetime, conn)
		refusal = t.beginSession(conn, request.Terms)
	}
	if refusal == nil {
		refusal = t.contacts.admit(t.lifetime, admitted)
	}
	reply := handshakeMessage{Instance: t.instance, Code: encodeVerdict(refusal)}
	if conn.Session != nil {
		reply.Terms = conn.Session.GetTerms()
	}
	if err = cmp.Or(refusal, writeHandshakeMessage(conn.Conn, conn.Version, reply)); err != nil {
		conn.Close()
	}
	if refusal == nil { // an admitted contact must run, if only to leave the table
		go t.runContact(admitted)
	}
	return err
}

// checkPeer refuses a revoked or superseded key, this process, and a clone of this node.
func (t *Transport) checkPeer(peer *identity.Certificate, instance instanceID) error {
	if err := t.options.Keyring.CheckPeer(peer); err != nil {
		return err
	}
	self := t.options.Identity
	switch {
	case peer.ID != self.ID:
		return nil
	case instance == t.instance:
		return errSelf
	case peer.Generation > self.Generation:
		return fmt.Errorf("this node's %w", identity.ErrSuperseded)
	}
	t.contacts.clones.add(peer)
	return fmt.Errorf("node %q: %w", peer.Name, ErrClone)
}

// handshakeSet bounds the incoming connections that have not finished their handshake. A full
// set evicts instead of refusing, so stalled connections cannot lock out a relay.
type handshakeSet struct {
	limit   int
	mutex   sync.Mutex
	sockets []net.Conn // oldest first
}

// add inserts socket. If that exceeds the limit, it closes the oldest socket of the host that has most.
func (s *handshakeSet) add(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets = append(s.sockets, socket)
	if len(s.sockets) <= s.limit {
		return
	}
	countByHost := map[string]int{}
	evictedIndex, maxCount := 0, 0
	for index, pending := range slices.Backward(s.sockets) {
		host := getRemoteHost(pending)
		if countByHost[host]++; countByHost[host] >= maxCount {
			evictedIndex, maxCount = index, countByHost[host]
		}
	}
	s.sockets[evictedIndex].Close()
	s.sockets = slices.Delete(s.sockets, evictedIndex, evictedIndex+1)
}

func (s *handshakeSet) remove(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets = slices.DeleteFunc(s.sockets, func(pending net.Conn) bool { return pending == socket })
}
