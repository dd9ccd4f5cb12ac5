package transport

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"courier/internal/evaluation/netlab/netlabtest"
)

func TestBothEndsOverrideDefaultSocketOptions(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	var listener, dialer *testNode
	err := netlabtest.CreateNamespace(t).Do(func() error {
		if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0); err != nil {
			return err
		}
		listener, dialer = startNode(t, station, Options{}), startNode(t, relay, Options{})
		_, err := dialer.Connect(t.Context(), listener.Address())
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := listener.checkCongestionControl(); err != nil {
		t.Skip("the kernel has no BBR:", err)
	}
	for name, node := range map[string]*testNode{"listener": listener, "dialer": dialer} {
		socket, _ := receiveValue(t, node.started).conn.TCP.SyscallConn()
		var algorithm string
		var limitBytes int
		_ = socket.Control(func(descriptor uintptr) {
			algorithm, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			limitBytes, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		})
		if algorithm != "bbr" || limitBytes != unsentLimitBytes {
			t.Errorf("%s uses %q with the unsent limit %d, expected bbr with %d", name, algorithm, limitBytes, unsentLimitBytes)
		}
	}
}

// The test binds only loopback addresses, so it reads the option that makes absent ones work.
func TestListenerMayBindAnAbsentAddress(t *testing.T) {
	config := net.ListenConfig{Control: tuneListener}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, _ := listener.(*net.TCPListener).SyscallConn()
	var value int
	err = setSocketOptions(socket, func(descriptor int) (err error) {
		value, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_FREEBIND)
		return err
	})
	if value != 1 {
		t.Errorf("IP_FREEBIND = %d, %v, expected 1", value, err)
	}
}
