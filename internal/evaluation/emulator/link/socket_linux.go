package link

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasUnsentBytes reports whether the kernel still queues bytes that were written to the TCP socket conn.
func hasUnsentBytes(conn net.Conn) bool {
	var unsentBytes int
	if socket, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
			unsentBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
		})
	}
	return unsentBytes > 0
}
