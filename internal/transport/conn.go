package transport

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"courier/internal/identity"
	"courier/internal/transport/link"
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

	// HandshakeDuration is the time from the dial or the accept to the admission.
	HandshakeDuration time.Duration

	// Session is nil unless one of the nodes has configured the connection's route as a link.
	Session *link.Session

	meter   *meteredSocket
	monitor *silenceMonitor
	// link is nil unless this node has configured it.
	link *link.Link
	// redialDelay is the pause that the peer has asked for.
	redialDelay time.Duration
	// startTime is when the dial began or the connection was accepted, and connectTime when TCP was established.
	startTime, connectTime time.Time
	// dialedAddress is empty if the peer has dialed.
	dialedAddress string
	// reportStart and release are set once the handshake is over, and may be called repeatedly.
	reportStart, release func()
}

func newConn(socket *net.TCPConn, startTime time.Time, dialedAddress string) *Conn {
	meter := &meteredSocket{TCPConn: socket}
	return &Conn{
		TCP: socket, meter: meter, monitor: &silenceMonitor{Conn: meter, readProgress: func() tcpProgress { return readTCPProgress(socket) }},
		startTime: startTime, connectTime: time.Now(), dialedAddress: dialedAddress,
	}
}

func (c *Conn) isOutgoing() bool { return c.dialedAddress != "" }

// Release lets the next contact with the peer start before this one's Handle call has returned.
func (c *Conn) Release() { c.release() }

// Write writes to the TLS stream. The first call tells [Transport.Connect] that the contact has started.
func (c *Conn) Write(data []byte) (int, error) {
	c.reportStart()
	return c.Conn.Write(data)
}

// WriteRaw writes data to the socket between two TLS records, neither encrypted nor authenticated.
// The preceding Write must tell the peer its length. After a timeout the rest can still be written.
func (c *Conn) WriteRaw(data []byte) (int, error) { return c.meter.Write(data) }

// ReadRaw reads what the peer passed to WriteRaw, after Read has returned all that preceded it.
func (c *Conn) ReadRaw(buffer []byte) (int, error) { return c.monitor.Read(buffer) }

// SetReadTimeout makes Read and ReadRaw fail once no byte has arrived for timeout. Unlike a deadline,
// it does not depend on how long a whole TLS record takes on a slow link. After a quarter of it the peer is dialed again.
func (c *Conn) SetReadTimeout(timeout time.Duration) { c.monitor.timeout.Store(int64(timeout)) }

// CountRepairPackets returns how many packets have arrived out of order or twice while a read waited.
func (c *Conn) CountRepairPackets() int64 { return c.monitor.repairPacketCount.Load() }

const (
	// progressCheckInterval is shorter than MinSilenceTimeout.
	progressCheckInterval = 2 * time.Second
	// minProgressBytes is less than one full packet, and more than the heartbeats of that interval.
	minProgressBytes = 512
	// maxTimeoutCount retransmissions take 15 of TCP's own timeouts, and the next would follow after 16 more.
	maxTimeoutCount = 4
)

// processStart is the origin of the monotonic timestamps in [silenceMonitor].
var processStart = time.Now()

// tcpProgress has the kernel's counters that show a working link while no byte can be read.
type tcpProgress struct {
	// ackedBytes includes an estimate of those that the peer has acknowledged selectively or twice.
	ackedBytes      uint64
	dataPacketCount uint32
	// timeoutCount is how often in a row the oldest packet has been retransmitted without an answer.
	timeoutCount uint8
	// isDrained reports that the peer's kernel has acknowledged every written byte.
	isDrained bool
	// ackAge is the time since the last acknowledgement.
	ackAge time.Duration
}

// silenceMonitor measures how long a Read has been waiting for the network. Time in which the
// application does not read, for example during an fsync, is not silence.
type silenceMonitor struct {
	net.Conn
	timeout    atomic.Int64 // the time.Duration of each Read, or 0
	ackedBytes uint64       // at the latest check
	readStart  atomic.Int64 // nanoseconds since processStart; 0 while no Read is in progress
	lastRead   atomic.Int64 // the same for the latest Read that returned bytes

	readProgress      func() tcpProgress
	repairPacketCount atomic.Int64 // of packets between two checks of one Read
}

// Read takes the progress of this node's own payload as a sign of life too. On a slow link, the
// acknowledgements of the peer's heartbeats queue behind that payload, and TCP holds further ones back.
// That ends with the queue, because the kernel of a stopped process also acknowledges a trickle of gossip.
// Packets that arrive out of order or twice are one too: after a loss, the next readable packet queues behind them.
func (m *silenceMonitor) Read(buffer []byte) (int, error) {
	count, err := m.readWithTimeout(buffer, time.Duration(m.timeout.Load()))
	if m.readStart.Store(0); count > 0 {
		m.lastRead.Store(int64(time.Since(processStart)))
	}
	return count, err
}

func (m *silenceMonitor) readWithTimeout(buffer []byte, timeout time.Duration) (int, error) {
	var previous tcpProgress
	start := time.Now()
	m.readStart.Store(int64(start.Sub(processStart)))
	for isFirstCheck := true; ; isFirstCheck = false {
		if timeout == 0 {
			return m.Conn.Read(buffer)
		}
		if err := m.SetReadDeadline(time.Now().Add(min(timeout-time.Since(start), progressCheckInterval))); err != nil {
			return 0, err
		}
		count, err := m.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		progress := m.readProgress()
		hasProgressed := progress.ackedBytes >= m.ackedBytes+minProgressBytes && !progress.isDrained
		if addedCount := progress.dataPacketCount - previous.dataPacketCount; addedCount > 0 && !isFirstCheck {
			m.repairPacketCount.Add(int64(addedCount))
			hasProgressed, progress.ackAge = true, 0
		}
		m.ackedBytes, previous = progress.ackedBytes, progress
		if hasProgressed {
			start = time.Now()
			// The bytes may have been acknowledged long ago, and a dead link would then be dialed again an interval too late.
			m.readStart.Store(max(m.readStart.Load(), int64(start.Sub(processStart)-progress.ackAge)))
		} else if time.Since(start) >= timeout {
			return count, err
		}
	}
}

// getLastReadTime returns when bytes have last arrived, or fallback if none have.
func (m *silenceMonitor) getLastReadTime(fallback time.Time) time.Time {
	if lastRead := m.lastRead.Load(); lastRead != 0 {
		return processStart.Add(time.Duration(lastRead))
	}
	return fallback
}

// isSilent reports whether a Read has been blocked for so long that a new connection is better. With a long
// timeout, this node's own bytes show that sooner than the peer's rare heartbeats.
func (m *silenceMonitor) isSilent() bool {
	readStart := time.Duration(m.readStart.Load())
	silence := time.Since(processStart) - readStart
	return readStart != 0 && silence > MinSilenceTimeout &&
		(silence > time.Duration(m.timeout.Load())/4 || m.readProgress().timeoutCount >= maxTimeoutCount)
}

// getTimeUntilSilence returns when isSilent can become true at the earliest, or 0 once that time has passed.
func (m *silenceMonitor) getTimeUntilSilence() time.Duration {
	if readStart := time.Duration(m.readStart.Load()); readStart != 0 {
		return max(0, readStart+MinSilenceTimeout-time.Since(processStart))
	}
	return MinSilenceTimeout
}

func getRemoteAddress(socket net.Conn) netip.AddrPort {
	address := socket.RemoteAddr().(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

func getRemoteHost(socket net.Conn) string { return getRemoteAddress(socket).Addr().String() }

// Close closes the socket without a TLS alert, whose write would block on a silent link.
func (c *Conn) Close() error { return c.meter.Close() }
