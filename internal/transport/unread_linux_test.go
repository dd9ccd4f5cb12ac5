package transport

import (
	"io"
	"net"
	"testing"
)

func TestUnreadBytesAreReportedUntilTheyAreRead(t *testing.T) {
	t.Parallel()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(err)
	defer sender.Close()
	socket, err := listener.AcceptTCP()
	requireSuccess(err)
	defer socket.Close()
	_, err = sender.Write([]byte("ab"))
	requireSuccess(err)
	for _, expected := range []bool{true, false} {
		_, err = io.ReadFull(socket, make([]byte, 1))
		requireSuccess(err)
		if actual := (&Conn{TCP: socket}).HasUnreadBytes(); actual != expected {
			t.Errorf("HasUnreadBytes() = %t, expected %t", actual, expected)
		}
	}
}
