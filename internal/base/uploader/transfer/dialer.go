package transfer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 20 * time.Second
	// MinStallTimeout is how long a connection may carry nothing in either direction, unless the link has proven slower.
	MinStallTimeout = 30 * time.Second
	maxStallTimeout = 16 * time.Minute
	// An extension lasts for extensionFactor timeouts, which bounds the time that a slow link loses to stalls.
	extensionFactor = 60
)

// A Dialer makes connections that fail when they stall. No upload has a total timeout, so a large file can take any time.
// A deep buffer on a slow link can hide the progress, so the timeout adapts. The zero value is ready.
type Dialer struct {
	stalledAt atomic.Pointer[time.Time]
	extension atomic.Pointer[timeoutExtension]
}

type timeoutExtension struct {
	timeout time.Duration
	endsAt  time.Time
}

func (d *Dialer) getStallTimeout() time.Duration {
	if extension := d.extension.Load(); extension != nil && time.Now().Before(extension.endsAt) {
		return extension.timeout
	}
	return MinStallTimeout
}

// ExtendTimeout follows a failure. It doubles the timeout for a while if a connection has just stalled, and isReachable
// reports that the remote answers nevertheless. Otherwise an outage explains the stall.
func (d *Dialer) ExtendTimeout(isReachable bool) {
	timeout := d.getStallTimeout()
	if stalledAt := d.stalledAt.Swap(nil); !isReachable {
		d.extension.Store(nil)
	} else if stalledAt != nil && time.Since(*stalledAt) < 2*timeout {
		d.extension.Store(&timeoutExtension{min(2*timeout, maxStallTimeout), time.Now().Add(extensionFactor * timeout)})
	}
}

// DialContext has the signature of [net.Dialer.DialContext].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, dialer: d}, nil
}

type watchedConn struct {
	net.Conn
	dialer *Dialer
	// awaitsAnswer tells a stall from an idle connection.
	awaitsAnswer atomic.Bool
}

// runOperation moves the deadline of both directions, because a read waits during a long write.
func (c *watchedConn) runOperation(operation func([]byte) (int, error), data []byte) (int, error) {
	timeout := c.dialer.getStallTimeout()
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	count, err := operation(data)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.awaitsAnswer.Load() {
		c.dialer.stalledAt.Store(new(time.Now()))
		return count, fmt.Errorf("no progress for %s: %w", timeout, err)
	}
	return count, err
}

func (c *watchedConn) Read(data []byte) (int, error) {
	count, err := c.runOperation(c.Conn.Read, data)
	c.awaitsAnswer.Store(false)
	return count, err
}

func (c *watchedConn) Write(data []byte) (int, error) {
	c.awaitsAnswer.Store(true)
	return c.runOperation(c.Conn.Write, data)
}
