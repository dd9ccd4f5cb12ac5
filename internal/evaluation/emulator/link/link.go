// Package link emulates the radio link of one contact.
package link

import (
	"context"
	"net"
	"os/exec"
	"time"
)

// Network connects the daemons of one emulation. It is safe for concurrent use.
type Network interface {
	// AttachNode adds to command, an unstarted "courier run", whatever makes the daemon of the named
	// node listen on this network: at listenAddress, unless that is empty. It is called again for each restart.
	AttachNode(name, listenAddress string, command *exec.Cmd) error
	// DialNode connects to a loopback address of the named node, such as that of its local API.
	DialNode(ctx context.Context, name, address string) (net.Conn, error)
	// OpenLink brings up a link.
	OpenLink(ctx context.Context, spec Spec) (Link, error)
}

// Spec describes a link. End 0 dials and end 1 listens.
type Spec struct {
	Nodes [2]string
	// GetListenAddress returns where the daemon at end 1 listens now, which may be on another machine.
	GetListenAddress func() string

	// RealTime selects pacing by the fields below. Otherwise [Link.Grant] alone limits the link.
	RealTime       bool
	BytesPerSecond float64 // shared by both directions
	RoundTripTime  time.Duration
	LossPercent    float64 // applied by packet-level links only
}

// Link carries the traffic of one contact. It is safe for concurrent use.
type Link interface {
	// Address returns what end 0 dials, or "" if the daemons discover each other.
	Address() string
	// Grant starts a slice of scenario time in which the link carries budgetBytes. The rest of the
	// previous budget is forfeited unless data was waiting. It is not called on a real-time link.
	Grant(budgetBytes int64)
	// GetState returns a snapshot of the link.
	GetState() State
	// Silence stops all traffic for good, including FIN and RST.
	Silence()
	// Close releases the link's resources, after which the ends may see their connection fail.
	Close() error
}

// State is a snapshot of a link. Arrays are indexed by the sending end.
type State struct {
	SentBytes [2]int64
	Blocked   [2]bool // data is waiting for the next Grant
	InTransit [2]bool // some of SentBytes have yet to reach the receiver's socket
	Connected bool    // a connection is open across the link
}
