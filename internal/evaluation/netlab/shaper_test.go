package netlab

import (
	"math"
	"testing"
	"time"
)

func TestShaperThroughputUnderOverload(t *testing.T) {
	for name, test := range map[string]struct {
		senderCount   int
		lossPercent   float64
		expectedCount float64
	}{
		"one direction":                {1, 0, 10000},
		"directions share the rate":    {2, 0, 10000},
		"lost packets use the airtime": {1, 20, 8000},
	} {
		const duration = 10 * time.Second
		link := newShaper(Conditions{BytesPerSecond: 1e6, LossPercent: test.lossPercent})
		count := 0.0
		for now := time.Duration(0); now < duration; now += 300 * time.Microsecond {
			for end := range test.senderCount {
				if arrivalTime, arrives := link.schedulePacket(now, end, 1000); arrives && arrivalTime <= duration {
					count++
				}
			}
		}
		if math.Abs(count/test.expectedCount-1) > 0.02 {
			t.Errorf("%s: %.0f packets arrived, expected %.0f", name, count, test.expectedCount)
		}
	}
}

func TestShaperDelayAndQueueLimit(t *testing.T) {
	link := newShaper(Conditions{BytesPerSecond: 1e6, RoundTripTime: 100 * time.Millisecond})
	for index := range 200 {
		arrivalTime, arrives := link.schedulePacket(0, 0, 1000)
		if expected := time.Duration(51+index) * time.Millisecond; arrives != (index <= 100) || arrives && arrivalTime != expected {
			t.Fatalf("packet %d: arrival (%s, %t), expected %s for the first 101 only", index, arrivalTime, arrives, expected)
		}
	}
}
