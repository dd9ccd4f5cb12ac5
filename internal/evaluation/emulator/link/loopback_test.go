package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// openConnectedLink returns a link and the sockets at its two ends.
func openConnectedLink(t testing.TB, spec Spec) (Link, [2]net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	spec.GetListenAddress = listener.Addr().String
	link, err := Loopback{}.OpenLink(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { link.Close() })
	dialed, err := net.Dial("tcp", link.Address())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return link, [2]net.Conn{dialed, accepted}
}

func waitUntilBlocked(link Link) State {
	for {
		if state := link.GetState(); state.Blocked[0] {
			return state
		}
		time.Sleep(time.Millisecond)
	}
}

func transferBytes(t *testing.T, sender, receiver net.Conn, sizeBytes int) {
	t.Helper()
	sent, received := make([]byte, sizeBytes), make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = sender.Write(sent) }()
	if _, err := io.ReadFull(receiver, received); err != nil || !bytes.Equal(sent, received) {
		t.Fatalf("transfer of %d bytes: error %v, content equal %t", sizeBytes, err, bytes.Equal(sent, received))
	}
}

func TestSaturatedLinkCarriesItsBudgetAndStillCarriesReplies(t *testing.T) {
	const budgetBytes, replyBytes = 3200, 3200 / replyShareDivisor
	link, ends := openConnectedLink(t, Spec{})
	go func() { _, _ = ends[0].Write(make([]byte, 10*budgetBytes)) }()
	for sliceCount := int64(1); sliceCount <= 3; sliceCount++ {
		link.Grant(budgetBytes)
		expectedBytes := sliceCount*budgetBytes - replyBytes
		if state := waitUntilBlocked(link); state.SentBytes[0] != expectedBytes {
			t.Fatalf("SentBytes after %d slices = %d, expected %d", sliceCount, state.SentBytes[0], expectedBytes)
		}
	}
	transferBytes(t, ends[1], ends[0], replyBytes)
}

func TestIdleBudgetIsForfeited(t *testing.T) {
	link, ends := openConnectedLink(t, Spec{})
	link.Grant(1000)
	link.Grant(10)
	if _, err := ends[0].Write(make([]byte, 2000)); err != nil {
		t.Fatal(err)
	}
	if state := waitUntilBlocked(link); state.SentBytes[0] != 10 {
		t.Errorf("SentBytes = %d, expected 10", state.SentBytes[0])
	}
}

func TestOnlySilencedLinkHidesClose(t *testing.T) {
	for silenced, expectedErr := range map[bool]error{false: io.EOF, true: os.ErrDeadlineExceeded} {
		link, ends := openConnectedLink(t, Spec{})
		if silenced {
			link.Silence()
			_ = ends[1].SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		}
		ends[0].Close()
		if _, err := ends[1].Read(make([]byte, 1)); !errors.Is(err, expectedErr) {
			t.Errorf("Read() with silenced = %t returned %v, expected %v", silenced, err, expectedErr)
		}
	}
}

func TestRealTimeLinkIsNeverFasterThanItsSpec(t *testing.T) {
	_, ends := openConnectedLink(t, Spec{RealTime: true, BytesPerSecond: 1e6, RoundTripTime: 100 * time.Millisecond})
	start := time.Now()
	transferBytes(t, ends[0], ends[1], 50_000)
	transferBytes(t, ends[1], ends[0], 50_000)
	if elapsed, minimum := time.Since(start), 200*time.Millisecond-2*timerSlack; elapsed < minimum {
		t.Errorf("50 kB each way took %v, expected at least %v", elapsed, minimum)
	}
}

func TestSplicedLinkIsNeverFasterThanItsSpecAndStopsWhenSilenced(t *testing.T) {
	start := time.Now()
	link, ends := openConnectedLink(t, Spec{RealTime: true, BytesPerSecond: 1e6})
	transferBytes(t, ends[0], ends[1], 50_000)
	transferBytes(t, ends[1], ends[0], 50_000)
	if elapsed, minimum := time.Since(start), 100*time.Millisecond-3*frameDuration; elapsed < minimum {
		t.Errorf("50 kB each way took %v, expected at least %v", elapsed, minimum)
	}
	link.Silence()
	_, _ = ends[0].Write(make([]byte, 20_000))
	ends[0].Close()
	_ = ends[1].SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if lateBytes, err := io.Copy(io.Discard, ends[1]); lateBytes > 2001 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the silenced link carried %d bytes and ended with %v, expected at most one frame and a timeout", lateBytes, err)
	}
}

// BenchmarkRealTimeLink reports the CPU time of a link of 250 MB/s together with its sender and its receiver.
func BenchmarkRealTimeLink(b *testing.B) {
	readCPUSeconds := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	for name, roundTrip := range map[string]time.Duration{"splice": 0, "delay line": minDelayedRoundTrip} {
		b.Run(name, func(b *testing.B) {
			_, ends := openConnectedLink(b, Spec{RealTime: true, BytesPerSecond: 250e6, RoundTripTime: roundTrip})
			sent, received, startSeconds := make([]byte, 1<<20), make([]byte, 1<<20), readCPUSeconds()
			go func() {
				for err := error(nil); err == nil; {
					_, err = ends[0].Write(sent)
				}
			}()
			b.SetBytes(int64(len(received)))
			for b.Loop() {
				if _, err := io.ReadFull(ends[1], received); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((readCPUSeconds()-startSeconds)/(float64(b.N*len(received))/1e9), "CPU-s/GB")
		})
	}
}
