package sftpremote

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"courier/internal/base/uploader/transfer"
	"courier/internal/storage/concurrency"
)

const (
	// OpenSSH gives a channel a window of 2 MiB, and serves it with one thread that waits for each fsync.
	maxConnectionCount = 16
	// maxLoginCount stays below the 10 unauthenticated connections at which OpenSSH starts to drop new ones.
	maxLoginCount = 8
	// operationBytes is the load of an operation without its data. A connection is added once each has busyBytes.
	operationBytes = 32 << 10
	busyBytes      = 512 << 10
	// maxLoadBytes gives a connection two parts, so that it carries one during the other's open, fsync and close.
	maxLoadBytes = busyBytes / 2
)

// A pool has the connections to one server. It is safe for concurrent use.
type pool struct {
	address string
	dialer  *transfer.Dialer
	logins  concurrency.Semaphore

	mutex       sync.Mutex
	login       *login
	connections []*connection
	// limit is lowered when the server refuses a further connection.
	limit int
}

type connection struct {
	ready chan struct{} // closed once the next three fields are set
	ssh   *ssh.Client
	sftp  *sftp.Client
	err   error
	// close ends the connection or its login.
	close     context.CancelFunc
	loadBytes int64 // guarded by pool.mutex
}

// setLogin applies to the later connections.
func (p *pool) setLogin(l *login) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.login != nil {
		p.login.close()
	}
	p.login, p.limit = l, maxConnectionCount
}

// use calls operation with the least busy connection. The end of ctx closes that, because the library cannot cancel a request.
func (p *pool) use(ctx context.Context, sizeBytes int64, operation func(*connection) error) error {
	for loadBytes := min(sizeBytes+operationBytes, maxLoadBytes); ctx.Err() == nil; {
		c := p.reserve(loadBytes)
		stop := context.AfterFunc(ctx, c.close)
		<-c.ready
		err := c.err
		if err == nil {
			err = operation(c)
		}
		stop()
		p.mutex.Lock()
		c.loadBytes -= loadBytes
		hasOther := slices.ContainsFunc(p.connections, (*connection).isOpen)
		p.mutex.Unlock()
		if c.err == nil || !hasOther {
			return err
		}
	}
	return ctx.Err()
}

func (c *connection) isOpen() bool {
	select {
	case <-c.ready:
		return c.err == nil
	default:
		return false
	}
}

func (p *pool) reserve(loadBytes int64) (chosen *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		if chosen == nil || c.loadBytes < chosen.loadBytes {
			chosen = c
		}
	}
	if chosen == nil || chosen.loadBytes >= busyBytes && len(p.connections) < p.limit {
		ctx, cancel := context.WithCancel(context.Background())
		chosen = &connection{ready: make(chan struct{}), close: cancel}
		p.connections = append(p.connections, chosen)
		go p.serve(ctx, chosen, p.login)
	}
	chosen.loadBytes += loadBytes
	return chosen
}

// serve keeps c in the pool until it fails, is idle for the dialer's timeout, or is closed.
func (p *pool) serve(ctx context.Context, c *connection, l *login) {
	defer c.close()
	if c.err = p.connect(ctx, c, l); c.err == nil {
		close(c.ready)
		_ = c.sftp.Wait() // Each operation reports its own error.
	} else {
		defer close(c.ready)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c }); c.err != nil {
		p.limit = max(len(p.connections), 1)
	}
}

func (p *pool) connect(ctx context.Context, c *connection, l *login) error {
	p.logins.Acquire()
	defer p.logins.Release()
	conn, err := p.dialer.DialContext(ctx, "tcp", p.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	sshConn, channels, requests, err := ssh.NewClientConn(conn, p.address, &l.ClientConfig)
	if err != nil {
		return err
	}
	c.ssh = ssh.NewClient(sshConn, channels, requests)
	if c.sftp, err = sftp.NewClient(c.ssh); err != nil {
		return fmt.Errorf("start the SFTP subsystem: %w", err)
	}
	return nil
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.login != nil {
		p.login.close()
	}
	for _, c := range p.connections {
		c.close()
	}
}
