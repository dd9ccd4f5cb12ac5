package contact

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// slowConn is the reading side of a [Conn] over a pipe.
type slowConn struct {
	Conn
	pipe net.Conn
}

func (c slowConn) Read(buffer []byte) (int, error)          { return c.pipe.Read(buffer) }
func (c slowConn) SetReadDeadline(deadline time.Time) error { return c.pipe.SetReadDeadline(deadline) }

func TestAnyByteKeepsAContactAliveAndSilenceEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, frameBytes = 10 * time.Second, 100
		local, remote := net.Pipe()
		defer local.Close()
		in := &inbound{conn: slowConn{pipe: local}, timeout: timeout}
		go func() {
			for _, value := range append([]byte{0, 0, 0, frameBytes, byte(frameBlock)}, make([]byte, frameBytes-1)...) {
				time.Sleep(timeout - time.Second)
				_, _ = remote.Write([]byte{value}) // The reader reports a failure.
			}
		}()
		blockBytes := 0
		err := in.run(t.Context(), func(m message) error {
			blockBytes += len(m.(blockMessage))
			return nil
		})
		if blockBytes != frameBytes-1 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("received %d block bytes and error %v, expected %d and a timeout", blockBytes, err, frameBytes-1)
		}
	})
}
