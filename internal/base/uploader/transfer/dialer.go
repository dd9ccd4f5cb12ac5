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
)

// A Dialer makes connections that fail when they stall. No upload has a total timeout, so a large file can take any time.
// A deep buffer on a slow link can hide the progress, so the timeout adapts. The zero value is ready.
type Dialer struct {
	doublingCount atomic.Int32
	hasStalled    atomic.Bool
}

func (d *Dialer) getStallTimeout() time.Duration {
	return min(MinStallTimeout<<d.doublingCount.Load(), maxStallTimeout)
}

// ExtendTimeout doubles the timeout if a connection has stalled since the last call. isReachable reports that the remote
// answers nevertheless. Otherwise an outage explains the stall.
func (d *Dialer) ExtendTimeout(isReachable bool) {
	if d.hasStalled.Swap(false) && isReachable && d.getStallTimeout() < maxStallTimeout {
		d.doublingCount.Add(1)
	} else if !isReachable {
		d.doublingCount.Store(0)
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
		c.dialer.hasStalled.Store(true)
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
