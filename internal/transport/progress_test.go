package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadOutlastsTheRepairOfALostPacket(t *testing.T) {
	const timeout, repairDuration = 10 * time.Second, 40 * time.Second
	for name, test := range map[string]struct {
		perSecond        tcpProgress
		expectedDuration time.Duration
	}{
		"nothing arrives":                  {tcpProgress{}, timeout},
		"only heartbeats are acknowledged": {tcpProgress{ackedBytes: 27}, timeout},
		"payload is acknowledged":          {tcpProgress{ackedBytes: 1200}, repairDuration + timeout},
		"a stopped peer's kernel takes it": {tcpProgress{ackedBytes: 1200, isDrained: true}, timeout},
		"packets arrive after a gap":       {tcpProgress{dataPacketCount: 1}, repairDuration + timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				local, _ := net.Pipe()
				defer local.Close()
				start := time.Now()
				monitor := &silenceMonitor{Conn: local, readProgress: func() tcpProgress {
					seconds := min(time.Since(start), repairDuration) / time.Second
					rate := test.perSecond
					return tcpProgress{ackedBytes: rate.ackedBytes * uint64(seconds), dataPacketCount: rate.dataPacketCount * uint32(seconds), isDrained: rate.isDrained}
				}}
				monitor.timeout.Store(int64(timeout))
				_, err := monitor.Read(make([]byte, 1))
				if duration := time.Since(start); duration != test.expectedDuration || !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("Read returned %v after %s, expected a timeout after %s", err, duration, test.expectedDuration)
				}
			})
		})
	}
}

func TestSilenceCountsFromTheLastAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, _ := net.Pipe()
		defer local.Close()
		start := time.Now()
		monitor := &silenceMonitor{Conn: local, readProgress: func() tcpProgress { return tcpProgress{ackedBytes: 1 << 20, ackAge: time.Since(start)} }}
		monitor.timeout.Store(int64(2 * MinSilenceTimeout))
		go func() { _, _ = monitor.Read(make([]byte, 1)) }() // Close ends it.
		time.Sleep(MinSilenceTimeout - time.Millisecond)
		wasSilent := monitor.isSilent()
		if time.Sleep(2 * time.Millisecond); wasSilent || !monitor.isSilent() {
			t.Errorf("isSilent is %t before MinSilenceTimeout and %t after it, expected false and true", wasSilent, monitor.isSilent())
		}
	})
}
