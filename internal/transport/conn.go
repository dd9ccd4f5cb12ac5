package transport

import (
	"net"
	"sync/atomic"
	"time"

	"courier/internal/identity"
)

// Conn is an authenticated connection to a node of the same fleet.
type Conn struct {
	// Conn is the TLS stream.
	net.Conn
	// TCP is the socket under the TLS stream.
	TCP  *net.TCPConn
	Peer *identity.Certificate
	// Version is the highest contact protocol version that both nodes implement.
	Version int

	monitor *silenceMonitor
	// reportStart is set once the handshake is over, and may be called repeatedly.
	reportStart func()
}

// Write writes to the TLS stream. The first call tells [Transport.Connect] that the contact has started.
func (c *Conn) Write(data []byte) (int, error) {
	c.reportStart()
	return c.Conn.Write(data)
}

// WriteRaw writes data to the socket between two TLS records, neither encrypted nor authenticated.
// The preceding Write must tell the peer its length. After a timeout the rest can still be written.
func (c *Conn) WriteRaw(data []byte) (int, error) { return c.TCP.Write(data) }

// ReadRaw reads what the peer passed to WriteRaw, after Read has returned all that preceded it.
func (c *Conn) ReadRaw(buffer []byte) (int, error) { return c.monitor.Read(buffer) }

// SetReadTimeout makes Read and ReadRaw fail once no byte has arrived for timeout. Unlike a deadline,
// it does not depend on how long a whole TLS record takes on a slow link.
func (c *Conn) SetReadTimeout(timeout time.Duration) { c.monitor.timeout = timeout }

// processStart is the origin of the monotonic timestamps in [silenceMonitor].
var processStart = time.Now()

// silenceMonitor measures how long a Read has been waiting for the network. Time in which the
// application does not read, for example during an fsync, is not silence.
type silenceMonitor struct {
	net.Conn
	timeout   time.Duration // of each Read, or 0; set before the reading starts
	readStart atomic.Int64  // nanoseconds since processStart; 0 while no Read is in progress
}

func (m *silenceMonitor) Read(buffer []byte) (int, error) {
	if m.timeout > 0 {
		if err := m.SetReadDeadline(time.Now().Add(m.timeout)); err != nil {
			return 0, err
		}
	}
	m.readStart.Store(int64(time.Since(processStart)))
	defer m.readStart.Store(0)
	return m.Conn.Read(buffer)
}

// isSilent reports whether a Read has been blocked for longer than SilenceTimeout.
func (m *silenceMonitor) isSilent() bool {
	readStart := time.Duration(m.readStart.Load())
	return readStart != 0 && time.Since(processStart)-readStart > SilenceTimeout
}

func getRemoteHost(socket net.Conn) string {
	return socket.RemoteAddr().(*net.TCPAddr).IP.String()
}

// Close closes the socket without a TLS alert, whose write would block on a silent link.
func (c *Conn) Close() error { return c.TCP.Close() }
