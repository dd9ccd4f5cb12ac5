package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/identity"
)

const testTimeout = time.Minute

// testContact is one call of a test node's Handle.
type testContact struct {
	ctx  context.Context
	conn *Conn
}

// testNode is a transport whose Handle exchanges heartbeats and has no timeout.
type testNode struct {
	*Transport
	started chan testContact
}

func listenNode(t *testing.T, self *identity.Identity, options Options) *testNode {
	t.Helper()
	node := &testNode{started: make(chan testContact, 100)}
	options.Address, options.Identity, options.Keyring = "127.0.0.1:0", self, identity.NewKeyring(self)
	var activePeers sync.Map
	options.Handle = func(ctx context.Context, conn *Conn) {
		if _, isActive := activePeers.Swap(conn.Peer.ID, true); isActive {
			t.Errorf("Handle calls for %s overlap", conn.Peer.Name)
		}
		defer activePeers.Delete(conn.Peer.ID)
		node.started <- testContact{ctx, conn}
		go sendHeartbeats(conn)
		_, _ = io.Copy(io.Discard, conn)
	}
	var err error
	if node.Transport, err = Listen(options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(node.Close)
	return node
}

func startNode(t *testing.T, self *identity.Identity, options Options) *testNode {
	t.Helper()
	node := listenNode(t, self, options)
	go node.Run(t.Context())
	return node
}

func sendHeartbeats(conn net.Conn) {
	for range time.Tick(50 * time.Millisecond) {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
	}
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no event within %s", testTimeout)
		panic("unreachable")
	}
}

// testLink is a TCP proxy. Connections that were open at any time while it was down stay silent for good.
type testLink struct {
	net.Listener
	// phase is even while the link is up, and increases with each change.
	phase atomic.Int32
}

func startLink(t *testing.T, target string) *testLink {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	link := &testLink{Listener: listener}
	closeAtEnd := func(closer io.Closer) { context.AfterFunc(t.Context(), func() { closer.Close() }) }
	closeAtEnd(listener)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			closeAtEnd(client)
			if server, err := net.Dial("tcp", target); err == nil {
				closeAtEnd(server)
				go link.forwardBytes(server, client, link.phase.Load())
				go link.forwardBytes(client, server, link.phase.Load())
			}
		}
	}()
	return link
}

func (l *testLink) forwardBytes(destination, source net.Conn, phase int32) {
	buffer := make([]byte, 4096)
	for {
		count, err := source.Read(buffer)
		if phase%2 == 1 || l.phase.Load() != phase {
			return
		}
		if _, writeError := destination.Write(buffer[:count]); err != nil || writeError != nil {
			destination.Close()
			return
		}
	}
}
