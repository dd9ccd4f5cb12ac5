package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"courier/internal/transport/link"
)

const (
	// The headers of IP and of TCP with timestamps.
	ipv4HeaderBytes = 52
	ipv6HeaderBytes = 72
	segmentBytes    = 1448
	// closingPacketCount follows the last count of a connection.
	closingPacketCount = 4
)

// tcpTraffic is what the kernel has counted of one connection.
type tcpTraffic struct {
	// repeatedBytes were retransmitted.
	repeatedBytes, packetCount int64
	// hasQueuedBytes is set if the peer has yet to acknowledge some.
	hasQueuedBytes bool
}

// meteredSocket counts the IP bytes of a connection, and charges them to the session of its link, if it has one.
type meteredSocket struct {
	*net.TCPConn
	streamBytes, writeCount atomic.Int64
	session                 atomic.Pointer[link.Session]
	// isEnforced makes reads and writes fail beyond the budget. A refusal must still reach the peer.
	isEnforced atomic.Bool

	mutex        sync.Mutex
	chargedBytes int64
	// totalBytes is the latest result of measure, which is final once isClosed is set.
	totalBytes int64
	isClosed   bool
}

func (m *meteredSocket) getHeaderBytes() int64 {
	if getRemoteAddress(m).Addr().Is6() {
		return ipv6HeaderBytes
	}
	return ipv4HeaderBytes
}

// measure requires mutex. It assumes Ethernet's packets and an acknowledgement for every second one if the kernel has
// seen fewer, as it does before a proxy, and counts what is written but not sent yet.
func (m *meteredSocket) measure() int64 {
	if !m.isClosed {
		streamBytes, traffic := m.streamBytes.Load(), readTCPTraffic(m.TCPConn)
		if traffic.packetCount == 0 {
			traffic.packetCount = 4 * m.writeCount.Load()
		}
		packetCount := max(traffic.packetCount, streamBytes*3/2/segmentBytes) + closingPacketCount
		m.totalBytes = max(m.totalBytes, streamBytes+traffic.repeatedBytes+packetCount*m.getHeaderBytes())
	}
	return m.totalBytes
}

func (m *meteredSocket) getTotalBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.measure()
}

// charge brings the session up to date, and returns an error unless the budget has room for nextBytes of the stream.
func (m *meteredSocket) charge(nextBytes int) error {
	session := m.session.Load()
	if session == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if totalBytes := m.measure(); totalBytes > m.chargedBytes {
		session.Spend(totalBytes - m.chargedBytes)
		m.chargedBytes = totalBytes
	}
	if !m.isEnforced.Load() {
		return nil
	}
	return session.CheckBytes(int64(nextBytes) + int64(nextBytes)*2*m.getHeaderBytes()/segmentBytes)
}

func (m *meteredSocket) Read(buffer []byte) (int, error) {
	if err := m.charge(0); err != nil {
		return 0, err
	}
	count, err := m.TCPConn.Read(buffer)
	m.streamBytes.Add(int64(count))
	return count, err
}

func (m *meteredSocket) Write(data []byte) (int, error) {
	if err := m.charge(len(data)); err != nil {
		return 0, err
	}
	m.writeCount.Add(1)
	// The bytes count before the call, which may block while a part of them is on the link.
	m.streamBytes.Add(int64(len(data)))
	count, err := m.TCPConn.Write(data)
	m.streamBytes.Add(int64(count - len(data)))
	return count, err
}

// Close also ends the session. The kernel then sends nothing more, because nobody would count it.
func (m *meteredSocket) Close() error {
	_ = m.charge(0) // The connection ends anyway.
	m.mutex.Lock()
	m.measure()
	m.isClosed = true
	m.mutex.Unlock()
	session := m.session.Load()
	if session == nil {
		return m.TCPConn.Close()
	}
	if m.isEnforced.Load() && readTCPTraffic(m.TCPConn).hasQueuedBytes {
		_ = m.SetLinger(0) // It fails only on a closed socket.
	}
	defer session.End()
	return m.TCPConn.Close()
}
