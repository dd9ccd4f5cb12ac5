package transport

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentLimitBytes caps the data that waits in the kernel behind the congestion window, so that an
// ack or an urgent file is not queued behind megabytes of payload.
const unsentLimitBytes = 256 << 10

// tuneSocket configures a socket before it connects or listens. Accepted sockets inherit the options.
func tuneSocket(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimitBytes)
	})
	return cmp.Or(err, os.NewSyscallError("setsockopt TCP_NOTSENT_LOWAT", optionError))
}
