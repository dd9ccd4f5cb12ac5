package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"courier/internal/transport/link"
)

const (
	linkPollInterval = 250 * time.Millisecond
	// linkAliasDelay is the pause of a redialer whose address has turned out to be that of a link, which has its own.
	linkAliasDelay = 24 * time.Hour

	// What a failed dial may have cost: a SYN and its reset, all SYNs within connectTimeout, and the DNS queries.
	refusedDialBytes    = 2 * ipv6HeaderBytes
	unansweredDialBytes = 7 * (ipv4HeaderBytes + 8)
	lookupBytes         = 400
)

// dialLink dials l whenever it is due and its peer has no contact that is as good, until ctx is canceled.
func (t *Transport) dialLink(ctx context.Context, l *link.Link) {
	for ticks := time.Tick(linkPollInterval); ; {
		if t.contacts.needsLink(l) && l.IsDialDue() {
			if _, err := t.dialOnce(ctx, l.Address, l, dialAutomatic); errors.Is(err, errSelf) {
				return
			} else if err != nil {
				t.failures.report("outgoing connection failed", l.Address, err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// dialOnce starts a contact with the node at address. l is nil unless the caller knows that address is a link.
func (t *Transport) dialOnce(ctx context.Context, address string, l *link.Link, dialCode uint8) (*Conn, error) {
	payer := cmp.Or(t.options.Links.FindRoute(address), l)
	if payer != nil {
		defer payer.BeginDial()()
	}
	conn, err := dialSocket(ctx, address, connectTimeout)
	if err != nil {
		if payer != nil {
			payer.NoteFailedDial(estimateDialBytes(address, err))
		}
		return nil, err
	}
	conn.link = l
	if err = t.authenticatePeer(ctx, conn); err == nil {
		err = t.requestContact(ctx, conn, dialCode)
	}
	if payer = cmp.Or(payer, conn.link); err != nil && payer != nil && conn.Session == nil {
		payer.NoteFailedDial(conn.meter.getTotalBytes())
	}
	return conn, err
}

func estimateDialBytes(address string, err error) (spentBytes int64) {
	if errors.Is(err, syscall.ENETUNREACH) {
		return 0
	}
	if _, parseErr := netip.ParseAddrPort(address); parseErr != nil {
		spentBytes = lookupBytes
	}
	if _, isLookupErr := errors.AsType[*net.DNSError](err); isLookupErr {
		return spentBytes
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		return spentBytes + refusedDialBytes
	}
	return spentBytes + unansweredDialBytes
}

func (c *Conn) describePeer() link.Peer {
	return link.Peer{ID: c.Peer.ID, Name: c.Peer.Name, Role: c.Peer.Role, Address: getRemoteAddress(c.TCP), DialedAddress: c.dialedAddress}
}

// matchLink makes the limits of a configured link apply to every connection that takes its route.
func (t *Transport) matchLink(ctx context.Context, conn *Conn) {
	if conn.link != nil && t.options.Links.FindLink(conn.link.Address) != nil {
		return
	}
	if matched := t.options.Links.MatchLink(ctx, conn.describePeer()); matched != nil && conn.link != nil {
		conn.link = matched.Tighten(conn.link.Options)
	} else if matched != nil {
		conn.link = matched
	}
}

// beginSession starts charging conn if either node has a link, and returns an error if its budget is used up.
func (t *Transport) beginSession(conn *Conn, peerTerms link.Terms) error {
	conn.redialDelay = peerTerms.RedialDelay
	if conn.Session = t.options.Links.Begin(conn.link, conn.describePeer(), peerTerms); conn.Session == nil {
		return nil
	}
	conn.meter.session.Store(conn.Session)
	_ = conn.meter.charge(0) // Nothing is enforced yet.
	return conn.Session.CheckRoom()
}

// getLimits returns the zero value if the connection has none.
func (c *Conn) getLimits() link.Limits {
	if c.Session == nil {
		return link.Limits{}
	}
	return c.Session.Limits
}
