package contact

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestMinimumTimeoutOutlastsTheHeartbeatIntervalOfAnyPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		result := make(chan error, 1)
		go func() {
			defer local.Close()
			in := &inbound{conn: slowConn{pipe: local}, timeout: time.Second}
			result <- in.run(t.Context(), func(message) error { return nil })
		}()
		for range 3 {
			time.Sleep(1100 * time.Millisecond)
			_, _ = remote.Write(appendFrame(nil, heartbeatMessage{})) // The reader reports a failure.
		}
		remote.Close()
		if err := <-result; !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("error = %v, expected the end of the stream", err)
		}
	})
}
