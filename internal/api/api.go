// Package api is the authenticated local interface between the command line
// and a running node: its types, its [Server] and its [Client].
//
// The server listens on a loopback TCP port, because a node directory may be
// on a file system without Unix sockets. It publishes the address and two
// random tokens in a file that only the node's user can read. Every operation
// is an [Endpoint]: a POST with a JSON request, answered by JSON lines.
package api

import (
	"context"
	"errors"
)

// Node is the part of a daemon that the API exposes. Its methods are called concurrently.
type Node interface {
	// GetStatus returns a summary whose cost is independent of the file history.
	GetStatus(ctx context.Context) (Status, error)
	// GetLocalStatus returns the part of the status that describes the node's own store. It diagnoses no
	// file and lists no other node.
	GetLocalStatus(ctx context.Context) (Status, error)
	// GetContacts returns Status.Contacts at a cost proportional to their number.
	GetContacts(ctx context.Context) ([]Contact, error)
	// ListFiles calls emit for each file that matches query, and stops at emit's first error.
	ListFiles(ctx context.Context, query FileQuery, emit func(File) error) error
	// AcceptFile returns after the station has durably stored the file. It passes the
	// cumulative count of bytes read to reportProgress. A full quota gives an error
	// marked with [ErrQuotaExceeded].
	AcceptFile(ctx context.Context, source Source, options SendOptions, reportProgress func(readBytes int64)) (File, error)
	// AcceptShortFiles accepts those sources of request that are faster together, and calls report, perhaps concurrently, with
	// their final events. It leaves every other source, and every error, to AcceptFile.
	AcceptShortFiles(ctx context.Context, request SendRequest, report func(SendEvent))
	// Wait blocks until condition holds or ctx ends.
	Wait(ctx context.Context, condition Condition) error
	// Connect dials address once and returns the peer's name after the handshake.
	Connect(ctx context.Context, address string) (peerName string, err error)
	// Disconnect returns after the contact with peerName, if any, has committed its buffered bytes and ended.
	Disconnect(ctx context.Context, peerName string) error
	// ExpireFiles durably gives up the undelivered files with these IDs and returns them.
	ExpireFiles(ctx context.Context, ids []string) ([]File, error)
}

// Condition is a state of a node that a client can wait for.
type Condition string

// The conditions of [Node.Wait].
const (
	// ConditionReady holds when the daemon serves requests.
	ConditionReady Condition = "ready"
	// ConditionContactDone holds when every contact is done, and a peer is connected or a link has just hung up.
	ConditionContactDone Condition = "contact-done"
	// ConditionDelivered holds when the node has no pending file.
	ConditionDelivered Condition = "delivered"
)

var (
	// ErrNotRunning reports that no daemon serves the node directory, or that it stopped during the request.
	ErrNotRunning = errors.New("the node is not running")
	// ErrQuotaExceeded marks a refusal for lack of space.
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrInvalidRequest marks a request with an invalid argument.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrWrongRole marks a request that the node's role does not support.
	ErrWrongRole = errors.New("unsupported by the node's role")
)

type statusRequest struct {
	IsLocal bool `json:"local,omitempty"`
}

var (
	statusEndpoint     = Endpoint[statusRequest, Status]{Name: "status"}
	contactsEndpoint   = Endpoint[Empty, []Contact]{Name: "contacts"}
	filesEndpoint      = Endpoint[FileQuery, File]{Name: "files", isBulk: true}
	sendEndpoint       = Endpoint[SendRequest, SendEvent]{Name: "send", isBulk: true}
	waitEndpoint       = Endpoint[Condition, Empty]{Name: "wait"}
	connectEndpoint    = Endpoint[string, string]{Name: "connect"}
	disconnectEndpoint = Endpoint[string, Empty]{Name: "disconnect"}
	expireEndpoint     = Endpoint[[]string, []File]{Name: "expire"}
)

func registerNode(server *Server, node Node) {
	statusEndpoint.Handle(server, func(ctx context.Context, request statusRequest) (Status, error) {
		if request.IsLocal {
			return node.GetLocalStatus(ctx)
		}
		return node.GetStatus(ctx)
	})
	contactsEndpoint.Handle(server, func(ctx context.Context, _ Empty) ([]Contact, error) {
		return node.GetContacts(ctx)
	})
	filesEndpoint.HandleStream(server, node.ListFiles)
	sendEndpoint.HandleStream(server, func(ctx context.Context, request SendRequest, emit func(SendEvent) error) error {
		return acceptFiles(ctx, node, request, emit)
	})
	waitEndpoint.Handle(server, func(ctx context.Context, condition Condition) (Empty, error) {
		return Empty{}, node.Wait(ctx, condition)
	})
	connectEndpoint.Handle(server, node.Connect)
	disconnectEndpoint.Handle(server, func(ctx context.Context, peerName string) (Empty, error) {
		return Empty{}, node.Disconnect(ctx, peerName)
	})
	expireEndpoint.Handle(server, node.ExpireFiles)
}
