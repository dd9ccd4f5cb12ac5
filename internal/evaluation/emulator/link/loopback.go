package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/storage/buffer"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	// The proxy's socket and copy buffers are small so that a daemon decides what to send about when
	// the link can carry it. They hold bufferSeconds of its rate, within these limits.
	minBufferBytes = 64 << 10
	maxBufferBytes = 2 << 20
	bufferSeconds  = 0.05
	// maxFramesInFlight bounds the delay line of a real-time link.
	maxFramesInFlight = 8192
	// A real-time link with a shorter round trip than minDelayedRoundTrip has no delay line, because timers and the
	// network add that much anyway.
	minDelayedRoundTrip = time.Millisecond
)

var errSilenced = errors.New("link is silenced")

// Loopback is the [Network] that needs no privileges: each link is a TCP proxy on 127.0.0.1 of the dialer's machine.
type Loopback struct{}

// AttachNode implements [Network].
func (Loopback) AttachNode(_, listenAddress string, command *exec.Cmd) error {
	command.Args = append(command.Args, "--listen", cmp.Or(listenAddress, anyLoopbackPort), "--no-discovery")
	return nil
}

// DialNode implements [Network].
func (Loopback) DialNode(ctx context.Context, _, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// OpenLink implements [Network].
func (Loopback) OpenLink(ctx context.Context, spec Spec) (Link, error) {
	p := &proxy{medium: newMedium(spec), bufferBytes: int(min(max(spec.BytesPerSecond*bufferSeconds, minBufferBytes), maxBufferBytes))}
	listenConfig := net.ListenConfig{Control: p.limitReceiveBuffer}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", anyLoopbackPort)
	if err != nil {
		return nil, fmt.Errorf("open link from %s to %s: %w", spec.Nodes[0], spec.Nodes[1], err)
	}
	p.listener = listener
	ctx, p.cancel = context.WithCancel(context.WithoutCancel(ctx))
	p.goroutines.Go(func() { p.acceptConnections(ctx) })
	return p, nil
}

// limitReceiveBuffer runs before the TCP handshake, so that the segment size fits the window.
func (p *proxy) limitReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, p.bufferBytes)
	})
	return errors.Join(err, optionErr)
}

type proxy struct {
	*medium
	bufferBytes     int
	listener        net.Listener
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	connectionCount atomic.Int32
	// ends are the sockets of the latest connection.
	ends atomic.Pointer[[2]net.Conn]
}

func (p *proxy) Address() string { return p.listener.Addr().String() }

func (p *proxy) GetState() State {
	state := p.getState()
	state.Connected = p.connectionCount.Load() > 0
	if ends := p.ends.Load(); ends != nil {
		state.InTransit = [2]bool{hasUnsentBytes(ends[1]), hasUnsentBytes(ends[0])}
	}
	return state
}

func (p *proxy) Close() error {
	p.Silence()
	p.cancel()
	err := p.listener.Close()
	p.goroutines.Wait()
	return err
}

func (p *proxy) acceptConnections(ctx context.Context) {
	for {
		accepted, err := p.listener.Accept()
		if err != nil {
			return
		}
		p.goroutines.Go(func() { p.serveConnection(ctx, accepted) })
	}
}

// serveConnection forwards both directions until an end closes. On a silenced link it keeps both
// sockets open until ctx is done, so that neither end sees FIN or RST.
func (p *proxy) serveConnection(ctx context.Context, accepted net.Conn) {
	p.connectionCount.Add(1)
	defer p.connectionCount.Add(-1)
	defer accepted.Close()
	dialed, err := (&net.Dialer{Control: p.limitReceiveBuffer}).DialContext(ctx, "tcp", p.spec.GetListenAddress())
	if err != nil {
		return
	}
	defer dialed.Close()

	ends := [2]net.Conn{accepted, dialed}
	p.ends.Store(&ends)
	finished := make(chan struct{}, len(ends))
	for sender := range ends {
		p.goroutines.Go(func() {
			p.forwardStream(sender, ends[sender], ends[1-sender])
			finished <- struct{}{}
		})
	}
	select {
	case <-finished:
	case <-p.silenced:
	}
	if p.isSilenced() {
		for _, end := range ends {
			_ = end.SetDeadline(time.Now()) // It interrupts a splice, and fails only on a closed socket.
		}
		<-ctx.Done()
	}
}

// forwardStream copies until either socket fails or the link is silenced.
func (p *proxy) forwardStream(sender int, source io.Reader, destination io.Writer) {
	if p.spec.RealTime && p.spec.RoundTripTime < minDelayedRoundTrip {
		p.spliceStream(sender, source, destination)
		return
	}
	var shaped io.Writer = budgetWriter{p.medium, sender, destination}
	if p.spec.RealTime {
		paced := startPacedWriter(p.medium, sender, destination)
		defer paced.drain()
		shaped = paced
	}
	// The wrapper hides the socket's WriteTo, which would ignore the buffer.
	_, _ = io.CopyBuffer(shaped, struct{ io.Reader }{source}, make([]byte, p.bufferBytes))
}

// spliceStream forwards one frame at a time and then waits for its airtime. On Linux, the bytes stay in the kernel.
func (p *proxy) spliceStream(sender int, source io.Reader, destination io.Writer) {
	for !p.isSilenced() {
		copiedBytes, err := io.CopyN(destination, source, int64(p.getFrameBytes()))
		if _, end := p.reserveAirtime(sender, int(copiedBytes)); err != nil || !p.sleepUntil(end) {
			return
		}
	}
}

// budgetWriter forwards bytes as fast as the medium's budget allows.
type budgetWriter struct {
	medium      *medium
	sender      int
	destination io.Writer
}

func (w budgetWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		allowedBytes := w.medium.spendBudget(w.sender, len(data)-offset)
		if allowedBytes == 0 {
			return offset, errSilenced
		}
		writtenBytes, err := w.destination.Write(data[offset : offset+allowedBytes])
		offset += writtenBytes
		if err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

// pacedWriter forwards bytes at the medium's rate, half a round trip after their transmission.
type pacedWriter struct {
	medium  *medium
	sender  int
	frames  chan frame
	stopped chan struct{} // closed when no more frames are delivered
}

type frame struct {
	data    []byte
	arrival time.Time
}

func startPacedWriter(m *medium, sender int, destination io.Writer) pacedWriter {
	w := pacedWriter{m, sender, make(chan frame, maxFramesInFlight), make(chan struct{})}
	go func() {
		defer close(w.stopped)
		for next := range w.frames {
			if !m.sleepUntil(next.arrival) {
				return
			}
			if _, err := destination.Write(next.data); err != nil {
				return
			}
			buffer.Release(next.data)
		}
	}()
	return w
}

func (w pacedWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		frameBytes, end := w.medium.reserveAirtime(w.sender, len(data)-offset)
		if !w.medium.sleepUntil(end) {
			return offset, errSilenced
		}
		next := frame{buffer.Acquire(frameBytes), time.Now().Add(w.medium.spec.RoundTripTime / 2)}
		copy(next.data, data[offset:])
		select {
		case w.frames <- next:
			offset += frameBytes
		case <-w.stopped:
			return offset, io.ErrClosedPipe
		}
	}
	return len(data), nil
}

// drain waits for the frames in flight. The writer must not be used afterwards.
func (w pacedWriter) drain() {
	close(w.frames)
	<-w.stopped
}
