package transport

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// samplesPerRestart sample intervals are less than the 10 s after which BBR enters ProbeRTT.
	sampleInterval    = 1900 * time.Millisecond
	samplesPerRestart = 5
	// minRestartPercent of the throughput of the best interval shows that the path has not changed.
	minRestartPercent = 95
)

// A pathSample is the state of a sending socket.
type pathSample struct {
	ackedBytes uint64
	// The socket's minimum covers 5 minutes, and BBR's the time since its last ProbeRTT.
	socketMinRTT, bbrMinRTT time.Duration
}

// A restartPolicy decides whether BBR can do without its next ProbeRTT.
type restartPolicy struct {
	sampleCount       int
	ackedBytes        uint64
	bestIntervalBytes uint64
}

// allowsRestart takes one sample per sampleInterval. It is false while throughput is below its best,
// because the delay may have grown or another flow may need an empty queue. It is also false while
// BBR has measured a longer round trip than the socket's minimum, to which a restart would return it.
func (p *restartPolicy) allowsRestart(sample pathSample) bool {
	intervalBytes := sample.ackedBytes - p.ackedBytes
	p.ackedBytes, p.bestIntervalBytes = sample.ackedBytes, max(p.bestIntervalBytes, intervalBytes)
	p.sampleCount++
	return p.sampleCount%samplesPerRestart == 0 &&
		100*intervalBytes >= minRestartPercent*p.bestIntervalBytes && sample.bbrMinRTT <= sample.socketMinRTT*5/4
}

// postponeRTTProbes restarts BBR on a steady path until ctx ends. That resets the timer of ProbeRTT,
// which nearly idles the link for 200 ms in every 10 s. It returns early if conn does not use BBR.
// See journal/congestion-control.md.
func postponeRTTProbes(ctx context.Context, conn syscall.Conn) {
	var policy restartPolicy
	restartIfAllowed := func(descriptor int) error {
		sample, err := samplePath(descriptor)
		if err != nil || !policy.allowsRestart(sample) {
			return err
		}
		// Selecting the current algorithm does nothing, and every process may select Reno.
		return cmp.Or(unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"), selectBBR(descriptor))
	}
	socket, err := conn.SyscallConn()
	if err != nil {
		return
	}
	for err = setSocketOptions(socket, selectBBR); err == nil; err = setSocketOptions(socket, restartIfAllowed) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(sampleInterval):
		}
	}
}

func samplePath(descriptor int) (pathSample, error) {
	socket, socketErr := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	bbr, bbrErr := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
	return pathSample{
		ackedBytes:   socket.Bytes_acked,
		socketMinRTT: time.Duration(socket.Min_rtt) * time.Microsecond,
		bbrMinRTT:    time.Duration(bbr.Min_rtt) * time.Microsecond,
	}, cmp.Or(socketErr, bbrErr)
}
