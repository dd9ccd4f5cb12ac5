package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// electionTimeout is how long a contact waits for a leader. Its peer then dials again.
const electionTimeout = 5 * time.Second

// ErrNoLeader reports that no member is known to run the base.
var ErrNoLeader = errors.New("the base group has no leader")

// findServingLeader requires mutex. It returns nil unless the base runs on a reachable peer.
func (m *Member) findServingLeader() *peer {
	if p := m.peers[m.view.Leader]; p != nil && p.report != nil && p.report.ContactAddress != "" && p.report.ListsPeer {
		return p
	}
	return nil
}

// WaitForBase returns once the base runs on a member, and reports whether that is this one.
func (m *Member) WaitForBase(ctx context.Context) (isLocal bool, err error) {
	if m.waitUntil(ctx, func() bool {
		isLocal = m.describeSelf(0).ContactAddress != ""
		return isLocal || m.findServingLeader() != nil
	}) != nil {
		return false, ErrNoLeader
	}
	return isLocal, nil
}

// bindToLeader returns the peer that runs the base, and a context that also ends when it no longer does.
func (m *Member) bindToLeader(ctx context.Context) (leader *peer, contactAddress string, _ context.Context, _ context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if leader = m.findServingLeader(); leader == nil {
		return nil, "", ctx, cancel
	}
	go func() {
		_ = m.waitUntil(ctx, func() bool { return m.findServingLeader() != leader })
		cancel()
	}()
	return leader, leader.report.ContactAddress, ctx, cancel
}

// RoundTrip passes a request to [Options.Handler] of the member that runs the base. The response ends when that no longer does.
func (m *Member) RoundTrip(request *http.Request) (*http.Response, error) {
	leader, _, ctx, cancel := m.bindToLeader(request.Context())
	if leader == nil {
		cancel()
		return nil, ErrNoLeader
	}
	request = request.Clone(ctx)
	request.URL.Scheme, request.URL.Host, request.URL.Path, request.URL.RawPath = "https", leader.Address, forwardedPath+request.URL.Path, ""
	request.Header.Del("Authorization")
	response, err := leader.transport.RoundTrip(request)
	if err != nil {
		cancel()
		return nil, fmt.Errorf("ask the leader %s: %w", leader.Name, err)
	}
	response.Body = boundBody{response.Body, cancel}
	return response, nil
}

// ForwardContacts passes each connection of listener to the base. It returns once listener and all of those are closed,
// which the end of ctx causes.
func (m *Member) ForwardContacts(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	defer listener.Close()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			connections.Go(func() { m.forwardContact(ctx, conn) })
		} else if errors.Is(err, net.ErrClosed) {
			return
		} else { // for example EMFILE
			sleep(ctx, minRedialInterval)
		}
	}
}

// forwardContact only copies bytes: the peer's TLS session is with the leader.
func (m *Member) forwardContact(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	waitContext, stopWaiting := context.WithTimeout(ctx, electionTimeout)
	defer stopWaiting()
	isLocal, err := m.WaitForBase(waitContext)
	if err != nil {
		return
	}
	leader, contactAddress, ctx, cancel := m.bindToLeader(ctx)
	defer cancel()
	if isLocal { // This member has won the election for which the contact has waited.
		m.mutex.Lock()
		contactAddress = resolveWildcard(m.contactAddress, "localhost:0")
		m.mutex.Unlock()
	} else if leader == nil {
		return
	} else {
		contactAddress = resolveWildcard(contactAddress, leader.Address)
	}
	upstream, err := m.options.Dial(ctx, "tcp", contactAddress)
	if err != nil {
		m.logger.Warn("cannot forward a contact to the leader", "address", contactAddress, "error", err)
		return
	}
	defer upstream.Close()
	defer context.AfterFunc(ctx, func() { _ = errors.Join(conn.Close(), upstream.Close()) })()
	var copies sync.WaitGroup
	for _, pair := range [][2]net.Conn{{conn, upstream}, {upstream, conn}} {
		copies.Go(func() {
			_, err := io.Copy(pair[0], pair[1])
			// The end of the leader's bytes ends the contact, but a peer that has only stopped sending still reads.
			if half, canHalfClose := pair[0].(interface{ CloseWrite() error }); err != nil || pair[0] == conn || !canHalfClose || half.CloseWrite() != nil {
				cancel()
			}
		})
	}
	copies.Wait()
}

// resolveWildcard gives a listen address without a host that of groupAddress.
func resolveWildcard(address, groupAddress string) string {
	if bound, err := netip.ParseAddrPort(address); err == nil && bound.Addr().IsUnspecified() {
		host, _, _ := net.SplitHostPort(groupAddress)
		return net.JoinHostPort(host, fmt.Sprint(bound.Port()))
	}
	return address
}
