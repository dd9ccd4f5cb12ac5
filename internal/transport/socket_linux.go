package transport

import (
	"math"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Values of SO_SNDBUF, which the kernel doubles. See journal/congestion-control.md.
const (
	// minSendBufferBytes is where autotuning stops, at 685 Mbit/s for a 30 ms round trip.
	minSendBufferBytes = 4 << 20
	// maxSendBufferBytes keeps 1 Gbit/s flowing at that round trip while losses are repaired.
	maxSendBufferBytes = 16 << 20
)

// readSendBufferLimit returns the value to which the kernel silently reduces SO_SNDBUF, or 0 if unknown.
var readSendBufferLimit = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	limitBytes, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return limitBytes
})

// enlargeSendBuffer keeps autotuning, which the option switches off, if the kernel's limit is low.
func enlargeSendBuffer(descriptor int) error {
	if readSendBufferLimit() < minSendBufferBytes {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, maxSendBufferBytes)
}

// selectBBR fails if the kernel's tcp_bbr module is not loaded. CUBIC, the usual default, treats
// radio loss as congestion: at 1% loss it uses 4% of a 100 Mbit/s link, and BBR 97%.
func selectBBR(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// allowAbsentAddress lets a listener bind an address that no interface has yet. The option covers IPv6 too.
func allowAbsentAddress(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_FREEBIND, 1)
}

// readTCPInfo returns zeros for a closed socket.
func readTCPInfo(conn *net.TCPConn) (info unix.TCPInfo) {
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *result
			}
		})
	}
	return info
}

func readTCPProgress(conn *net.TCPConn) tcpProgress {
	info := readTCPInfo(conn)
	isDrained := info.Unacked == 0 && info.Notsent_bytes == 0
	ackAge := time.Duration(info.Last_ack_recv) * time.Millisecond
	return tcpProgress{info.Bytes_acked + uint64(info.Sacked+info.Dsack_dups)*uint64(info.Snd_mss), info.Data_segs_in, info.Retransmits, isDrained, ackAge}
}

func readTCPTraffic(conn *net.TCPConn) tcpTraffic {
	info := readTCPInfo(conn)
	return tcpTraffic{int64(info.Bytes_retrans), int64(info.Segs_in) + int64(info.Segs_out), info.Unacked > 0 || info.Notsent_bytes > 0}
}

// HasUnreadBytes reports whether the kernel holds received bytes that no read has returned yet.
func (c *Conn) HasUnreadBytes() bool {
	var unreadBytes int
	if socket, err := c.TCP.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
			unreadBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
		})
	}
	return unreadBytes > 0
}

// LimitRate limits the pace at which the socket sends, or removes that limit if bytesPerSecond is 0.
func (c *Conn) LimitRate(bytesPerSecond int64) {
	value := int(min(bytesPerSecond, math.MaxInt32))
	if value == 0 {
		value = -1
	}
	if socket, err := c.TCP.SyscallConn(); err == nil {
		_ = setSocketOptions(socket, func(descriptor int) error { // It fails only on a closed socket.
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, value)
		})
	}
}

// SelectCubic selects CUBIC, or otherwise BBR, unless the system forbids that.
func (c *Conn) SelectCubic(isCubic bool) {
	selectAlgorithm := selectBBR
	if isCubic {
		selectAlgorithm = func(descriptor int) error {
			return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		}
	}
	if socket, err := c.TCP.SyscallConn(); err == nil {
		_ = setSocketOptions(socket, selectAlgorithm) // The other algorithm is only slower.
	}
}

// LimitRetransmissionTimeout keeps the backoff of retransmissions within maxInterval, on Linux 6.15 and later. That would
// shorten the time after which the kernel gives up, so timeout replaces it.
func (c *Conn) LimitRetransmissionTimeout(maxInterval, timeout time.Duration) {
	maxInterval = min(max(maxInterval, time.Second), 2*time.Minute) // the kernel's range
	if socket, err := c.TCP.SyscallConn(); err == nil {
		_ = setSocketOptions(socket, func(descriptor int) error { // An earlier kernel only recovers later.
			if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxInterval.Milliseconds())); err != nil {
				return err
			}
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
