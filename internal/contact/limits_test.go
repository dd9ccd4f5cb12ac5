package contact

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// plainConn is a [Conn] without TLS, whose peer has sent fixed bytes and never reads.
type plainConn struct {
	net.Conn
	input, rawInput *bytes.Reader
}

func newPlainConn(t *testing.T, input, rawInput []byte) plainConn {
	local, remote := net.Pipe()
	t.Cleanup(func() { remote.Close() })
	return plainConn{local, bytes.NewReader(input), bytes.NewReader(rawInput)}
}

func (c plainConn) Read(buffer []byte) (int, error)    { return c.input.Read(buffer) }
func (c plainConn) ReadRaw(buffer []byte) (int, error) { return c.rawInput.Read(buffer) }
func (c plainConn) WriteRaw(data []byte) (int, error)  { return c.Write(data) }

func TestWithheldConfirmationEndsTheContact(t *testing.T) {
	c := &Contact{options: Options{Timeout: time.Second}, outbound: newOutbound(nil, time.Second), sender: sender{offers: make([]sentOffer, 1)}}
	start := time.Now()
	for seconds := range time.Duration(62) {
		if err := c.checkProgress(start.Add(seconds * time.Second)); errors.Is(err, ErrStalled) != (seconds > 60) {
			t.Fatalf("after %d timeouts: checkProgress = %v", seconds, err)
		}
	}
}

func TestPeerThatDoesNotReadEndsTheContact(t *testing.T) {
	for _, rawBytes := range []int{0, 100} {
		out := newOutbound(newPlainConn(t, nil, nil), time.Millisecond)
		if err := out.writeInTurn(write{frames: make([]byte, 100-rawBytes), raw: make([]byte, rawBytes)}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("writeInTurn with %d raw bytes = %v, expected a timeout", rawBytes, err)
		}
		out.conn = nil // nothing may follow a frame that was cut
		if err := out.run(t.Context()); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("run after that timeout = %v, expected the same error", err)
		}
	}
	out := newOutbound(nil, time.Millisecond)
	out.queueControl(make([]message, maxQueuedMessages+1)...)
	if err := out.checkBacklog(); !errors.Is(err, ErrStalled) {
		t.Errorf("checkBacklog = %v, expected ErrStalled", err)
	}
}

func FuzzReceiveMessage(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, heartbeatMessage{}), rawBlockMessage(5)), []byte("block"))
	f.Fuzz(func(t *testing.T, input, rawInput []byte) {
		in := &inbound{conn: newPlainConn(t, input, rawInput), timeout: time.Millisecond}
		reader, totalBytes := bufio.NewReader(in), 0
		for {
			m, err := in.receiveMessage(reader)
			if err != nil {
				return
			}
			frame := m.appendTo(nil)
			if totalBytes += len(frame); totalBytes > len(input)+len(rawInput) || frameType(frame[0]) == frameRawBlock {
				t.Fatalf("receiveMessage = % x, which is not in the input or is an unresolved raw block", frame)
			}
		}
	})
}
