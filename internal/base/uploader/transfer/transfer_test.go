package transfer

import (
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// TestWindowFollowsTheLink sends parts from 256 goroutines through a link with a queue and a round trip of 600 ms.
func TestWindowFollowsTheLink(t *testing.T) {
	const partBytes = 1 << 20
	for _, bytesPerSecond := range []int64{125_000, 12_500_000, 125_000_000} {
		synctest.Test(t, func(t *testing.T) {
			window, start := NewWindow(), time.Now()
			var mutex sync.Mutex
			var freeAt time.Time
			sendPart := func(isUrgent bool) {
				release, _ := window.reserve(t.Context(), partBytes, isUrgent)
				mutex.Lock()
				freeAt = time.Now().Add(max(time.Until(freeAt), 0) + time.Duration(partBytes*int64(time.Second)/bytesPerSecond))
				arrival := freeAt.Add(600 * time.Millisecond)
				mutex.Unlock()
				time.Sleep(time.Until(arrival))
				release(true)
			}
			var group sync.WaitGroup
			for range 256 {
				group.Go(func() {
					for time.Since(start) < 10*time.Minute {
						sendPart(false)
					}
				})
			}
			time.Sleep(9 * time.Minute)
			urgentStart := time.Now()
			sendPart(true)
			urgentDuration, share := time.Since(urgentStart), float64(window.CountSentBytes())/time.Since(start).Seconds()/float64(bytesPerSecond)
			if group.Wait(); share < 0.97 || urgentDuration > 30*time.Second {
				t.Errorf("at %d B/s the link is used to %.2f and an urgent part takes %s, expected 0.97 and 30s", bytesPerSecond, share, urgentDuration)
			}
		})
	}
}

func TestOnlyAConnectionWithoutProgressTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialer Dialer
		for _, expected := range []time.Duration{MinStallTimeout, 2 * MinStallTimeout} {
			client, server := net.Pipe()
			conn, readErr := &watchedConn{Conn: client, dialer: &dialer}, make(chan error)
			go func() { _, err := conn.Read(make([]byte, 1)); readErr <- err }()
			for range 10 {
				go func() { _, _ = server.Read(make([]byte, 1)) }()
				time.Sleep(MinStallTimeout / 2)
				if _, err := conn.Write([]byte{1}); err != nil {
					t.Fatal(err)
				}
			}
			start := time.Now()
			if err := <-readErr; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != expected {
				t.Errorf("the read returned %v after %s of silence, expected a timeout after %s", err, time.Since(start), expected)
			}
			dialer.ExtendTimeout(true)
		}
	})
}
