package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
)

func enrollPair(t *testing.T) (authority identitytest.Fleet, station, relay *identity.Identity) {
	authority = identitytest.NewFleet(t)
	return authority, authority.EnrollNode("ridge", fleet.RoleStation), authority.EnrollNode("truck", fleet.RoleRelay)
}

func expectConnect(t *testing.T, dialer, listener *testNode, expected error) {
	t.Helper()
	if _, err := dialer.Connect(t.Context(), listener.Address()); !errors.Is(err, expected) {
		t.Fatalf("Connect error = %v, expected %v", err, expected)
	}
}

func TestOtherFleetIsRefusedByDialerAndListener(t *testing.T) {
	t.Parallel()
	_, station, _ := enrollPair(t)
	_, _, foreignRelay := enrollPair(t)
	member, foreign := startNode(t, station, Options{}), listenNode(t, foreignRelay, Options{})
	foreign.options.Keyring = identity.NewKeyring(station) // the foreign node accepts the member
	go foreign.Run(t.Context())
	expectConnect(t, member, foreign, identity.ErrOtherFleet)
	if _, err := foreign.Connect(t.Context(), member.Address()); err == nil || len(member.started) > 0 {
		t.Errorf("foreign dialer: error = %v with %d contacts, expected a refusal", err, len(member.started))
	}
}

func TestCertificateWithoutItsPrivateKeyIsRefused(t *testing.T) {
	t.Parallel()
	authority, station, relay := enrollPair(t)
	relay.Certificate = authority.EnrollNode("base", fleet.RoleBase).Certificate
	nodes := []*testNode{startNode(t, station, Options{}), startNode(t, relay, Options{})}
	for index, dialer := range nodes {
		if _, err := dialer.Connect(t.Context(), nodes[1-index].Address()); err == nil {
			t.Errorf("dialer %d: a relay key authenticated as the base", index)
		}
	}
}

func TestNewestCommonVersionIsSelected(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	listener, dialer := startNode(t, station, Options{Versions: []int{2, 3, 4}}), startNode(t, relay, Options{Versions: []int{1, 2, 3}})
	expectConnect(t, dialer, listener, nil)
	for _, node := range []*testNode{listener, dialer} {
		if version := receiveValue(t, node.started).conn.Version; version != 3 {
			t.Errorf("version = %d, expected 3", version)
		}
	}
	_, err := startNode(t, relay, Options{Versions: []int{1}}).Connect(t.Context(), listener.Address())
	if err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("Connect error = %v, expected no application protocol", err)
	}
}

func TestRevocationEndsContactAndRefusesTheNext(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	member, stolen := startNode(t, station, Options{}), startNode(t, relay, Options{})
	expectConnect(t, stolen, member, nil)
	ctx := receiveValue(t, member.started).ctx
	if err := member.options.Keyring.AddRevocation(identity.Revocation{Node: relay.ID, Generation: 1}.Encode()); err != nil {
		t.Fatal(err)
	}
	if receiveValue(t, ctx.Done()); !errors.Is(context.Cause(ctx), identity.ErrRevoked) {
		t.Errorf("contact ended with %v, expected %v", context.Cause(ctx), identity.ErrRevoked)
	}
	expectConnect(t, stolen, member, identity.ErrRevoked)
	expectConnect(t, member, stolen, identity.ErrRevoked)
}

func TestReplacementLocksOutOldMachine(t *testing.T) {
	t.Parallel()
	authority, station, relay := enrollPair(t)
	member, old := startNode(t, station, Options{}), startNode(t, relay, Options{})
	expectConnect(t, old, member, nil)
	expectConnect(t, startNode(t, authority.EnrollNode("truck", fleet.RoleRelay), Options{}), member, nil)
	expectConnect(t, old, member, identity.ErrSuperseded)
}

func TestContactLimitAdmitsOnlyReplacements(t *testing.T) {
	t.Parallel()
	authority, station, relay := enrollPair(t)
	listener, first := startNode(t, station, Options{MaxContacts: 1}), startNode(t, relay, Options{})
	expectConnect(t, first, listener, nil)
	expectConnect(t, startNode(t, authority.EnrollNode("drone", fleet.RoleRelay), Options{}), listener, ErrTooManyContacts)
	for range 10 {
		expectConnect(t, first, listener, nil)
		expectConnect(t, listener, first, nil)
	}
}

func TestCloneIsDetectedAndCannotInterruptContact(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	listener, original, clone := startNode(t, station, Options{}), startNode(t, relay, Options{}), startNode(t, relay, Options{})
	expectConnect(t, original, listener, nil)
	expectConnect(t, clone, listener, nil)
	if names := listener.ListClones(); len(names) > 0 {
		t.Errorf("clones = %v after a sequence that a restart explains, expected none", names)
	}
	expectConnect(t, original, listener, ErrClone)
	expectConnect(t, original, clone, ErrClone)
	for _, node := range []*testNode{listener, original, clone} {
		if names := node.ListClones(); !slices.Equal(names, []string{"truck"}) {
			t.Errorf("clones = %v, expected [truck]", names)
		}
	}
}

func TestUnconfirmedInstanceIsNotTakenForAClone(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	var isDeposed atomic.Bool
	errDeposed := errors.New("deposed")
	listener, successor := startNode(t, station, Options{}), startNode(t, relay, Options{})
	predecessor := startNode(t, relay, Options{ConfirmInstance: func() error {
		if isDeposed.Load() {
			return errDeposed
		}
		return nil
	}})
	expectConnect(t, predecessor, listener, nil)
	isDeposed.Store(true)
	expectConnect(t, successor, listener, nil)
	expectConnect(t, predecessor, listener, errDeposed)
	expectConnect(t, listener, predecessor, io.EOF)
	expectConnect(t, successor, predecessor, io.EOF)
	if names := slices.Concat(listener.ListClones(), successor.ListClones()); len(names) > 0 {
		t.Errorf("clones = %v, expected none", names)
	}
}

func TestOwnAddressIsNotAClone(t *testing.T) {
	t.Parallel()
	_, station, _ := enrollPair(t)
	node := startNode(t, station, Options{})
	expectConnect(t, node, node, errSelf)
}

func TestStalledHandshakesAreEvictedOldestFirst(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	listener := startNode(t, station, Options{})
	var stalled []net.Conn
	for range maxIncomingHandshakes {
		socket, err := net.Dial("tcp", listener.Address())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		stalled = append(stalled, socket)
	}
	expectConnect(t, startNode(t, relay, Options{}), listener, nil)
	for index, expected := range []error{io.EOF, os.ErrDeadlineExceeded} {
		_ = stalled[index].SetReadDeadline(time.Now().Add(500 * time.Millisecond))
		if _, err := stalled[index].Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("stalled connection %d: error = %v, expected %v", index, err, expected)
		}
	}
}

func TestSilentContactIsReplacedWhenLinkReturns(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	listener := startNode(t, station, Options{})
	link := startLink(t, listener.Address())
	startNode(t, relay, Options{Peers: []string{link.Addr().String()}})
	stale := receiveValue(t, listener.started)
	link.phase.Add(1)
	time.Sleep(MinSilenceTimeout + 3*maxRedialInterval/2) // leaves attempts stalled in their handshakes
	link.phase.Add(1)
	start := time.Now()
	receiveValue(t, listener.started)
	t.Logf("contact started %s after the link came up", time.Since(start))
	if cause := context.Cause(stale.ctx); !errors.Is(cause, ErrReplaced) {
		t.Errorf("stale contact ended with %v, expected %v", cause, ErrReplaced)
	}
}

func TestMutualDialingSettlesOnOneConnection(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	var nodes []*testNode
	for range 10 {
		pair := []*testNode{listenNode(t, station, Options{}), listenNode(t, relay, Options{})}
		for index, node := range pair {
			peerAddress := pair[1-index].Address()
			node.options.Peers = []string{peerAddress, peerAddress, node.Address()}
			go node.Run(t.Context())
		}
		nodes = append(nodes, pair...)
	}
	time.Sleep(MinSilenceTimeout + 2*maxRedialInterval)
	for _, node := range nodes {
		receiveValue(t, node.started)
		if count := 1 + len(node.started); count > 2 {
			t.Errorf("%d contacts started, expected at most one per direction", count)
		}
	}
}
