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
	return setSocketOptions(socket, func(descriptor int) error {
		_ = selectBBR(descriptor) // a slow contact is better than none; checkCongestionControl reports it
		return cmp.Or(enlargeSendBuffer(descriptor), unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimitBytes))
	})
}

// tuneListener is tuneSocket for the listener, whose address may appear only when a radio comes up.
func tuneListener(network, address string, socket syscall.RawConn) error {
	return cmp.Or(tuneSocket(network, address, socket), setSocketOptions(socket, allowAbsentAddress))
}

// checkCongestionControl returns an error if contacts cannot use BBR, and so use the system's
// default. The error wraps [errors.ErrUnsupported] on systems other than Linux.
func (t *Transport) checkCongestionControl() error {
	socket, err := t.listener.SyscallConn()
	if err != nil {
		return err
	}
	return setSocketOptions(socket, selectBBR)
}

func setSocketOptions(socket syscall.RawConn, setOptions func(descriptor int) error) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) { optionError = setOptions(int(descriptor)) })
	return cmp.Or(err, os.NewSyscallError("setsockopt", optionError))
}
