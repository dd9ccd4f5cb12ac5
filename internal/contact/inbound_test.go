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
		in := &inbound{conn: slowConn{pipe: local}, timeout: timeout, frames: make(chan *frameBuffer)}
		go in.run(t.Context())
		go func() {
			for _, value := range append([]byte{0, 0, 0, frameBytes, byte(frameBlock)}, make([]byte, frameBytes-1)...) {
				time.Sleep(timeout - time.Second)
				_, _ = remote.Write([]byte{value}) // The reader reports a failure.
			}
		}()
		if frame := <-in.frames; frame == nil || len(frame.data) != frameBytes {
			t.Fatalf("received %v with error %v, expected a frame of %d bytes", frame, in.err, frameBytes)
		}
		if frame := <-in.frames; frame != nil || !errors.Is(in.err, os.ErrDeadlineExceeded) {
			t.Errorf("received %v with error %v during silence, expected a timeout", frame, in.err)
		}
	})
}
