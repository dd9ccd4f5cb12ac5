package api

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = time.Minute
	shutdownTimeout   = time.Second
)

// Server serves the API of one node.
type Server struct {
	mux *http.ServeMux
	// Prepare, unless nil, runs before each request. It is set before the server starts.
	Prepare func()
}

// NewServer returns a server for node. [Endpoint.Handle] adds further operations.
func NewServer(node Node) *Server {
	server := &Server{mux: http.NewServeMux()}
	registerNode(server, node)
	return server
}

// RefuseEndpoint makes every request to the endpoint with this name fail with err.
func (s *Server) RefuseEndpoint(name string, err error) {
	Endpoint[any, Empty]{Name: name}.Handle(s, func(context.Context, any) (Empty, error) { return Empty{}, err })
}

// GetHandler returns the endpoints without authentication, for a client in the same process.
func (s *Server) GetHandler() http.Handler {
	return markOutdatedClients(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if s.Prepare != nil {
			s.Prepare()
		}
		s.mux.ServeHTTP(response, request)
	}))
}

// Serve publishes the access file in nodeDirectory and serves until ctx ends.
// It returns after every handler has returned. The caller must hold the node's lock.
func (s *Server) Serve(ctx context.Context, nodeDirectory string) error {
	listener, err := listenWithNewKey()
	if err != nil {
		return fmt.Errorf("listen for the local API: %w", err)
	}
	defer listener.Close()
	credentials := access{Port: listener.port, Token: rand.Text(), ServerKey: listener.serverKey}
	if err := writeAccessFile(nodeDirectory, credentials); err != nil {
		return fmt.Errorf("publish the local API address: %w", err)
	}
	err = ServeHTTP(ctx, listener, requireToken(credentials, s.GetHandler()))
	_ = writeAccessFile(nodeDirectory, access{}) // Clients also handle a stale file.
	return err
}

func requireToken(credentials access, next http.Handler) http.Handler {
	expected := []byte("Bearer " + credentials.Token)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			http.Error(response, "missing or invalid bearer token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// ServeHTTP serves handler on listener until ctx ends, which also cancels the
// requests in progress. It returns after every handler call has returned.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var activeRequests sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if activeRequests.TryRLock() {
				defer activeRequests.RUnlock()
				handler.ServeHTTP(response, request)
			}
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
	}
	// http.Server.Close does not wait for handlers; taking the write lock does.
	defer activeRequests.Lock()
	defer server.Close()

	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(listener) }()
	select {
	case err := <-serveResult:
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}
