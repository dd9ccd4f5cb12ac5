package contact

import (
	"slices"
	"testing"
	"time"
)

// modelLink is a FIFO with a rate and a delay, which a writer keeps as full as its window permits.
type modelLink struct {
	window         *flightWindow
	bytesPerSecond float64
	roundTrip      time.Duration

	now, idleTime time.Time
	pongTimes     []time.Time
}

// run returns the share of the link that was used in the second half of duration, and the longest wait in the FIFO then.
func (l *modelLink) run(t *testing.T, duration time.Duration) (utilization float64, maxWait time.Duration) {
	var busyTime time.Duration
	for middle, end := l.now.Add(duration/2), l.now.Add(duration); l.now.Before(end); {
		for l.window.isOpen(l.window.payloadMayProceed) {
			sizeBytes := min(l.window.getFragmentBytes(), 256<<10)
			start, sendTime := l.idleTime, time.Duration(float64(sizeBytes)/l.bytesPerSecond*float64(time.Second))
			if start.Before(l.now) {
				start = l.now
			}
			if l.idleTime = start.Add(sendTime); l.idleTime.After(middle) && start.Before(end) {
				busyTime, maxWait = busyTime+sendTime, max(maxWait, start.Sub(l.now))
			}
			if l.window.noteWrite(l.now, sizeBytes, false) {
				l.pongTimes = append(l.pongTimes, l.idleTime.Add(l.roundTrip))
			}
		}
		if l.pongTimes[0].After(l.now) {
			l.now = l.pongTimes[0]
		}
		l.pongTimes = l.pongTimes[1:]
		if err := l.window.notePong(l.now); err != nil {
			t.Fatal(err)
		}
	}
	return busyTime.Seconds() / (duration / 2).Seconds(), maxWait
}

func TestWindowFillsEveryLinkWithAShortQueueAndFollowsChanges(t *testing.T) {
	type conditions struct {
		bitsPerSecond float64
		roundTrip     time.Duration
	}
	const millisecond = time.Millisecond
	links := []conditions{
		{2400, 5000 * millisecond}, {9600, 50 * millisecond}, {64e3, 600 * millisecond}, {2e6, 600 * millisecond},
		{2e6, 5000 * millisecond}, {2e7, 30 * millisecond},
	}
	for _, first := range links {
		for _, second := range links {
			l := &modelLink{window: newFlightWindow(0), now: time.Unix(0, 0)}
			for _, link := range []conditions{first, second} {
				l.bytesPerSecond, l.roundTrip = link.bitsPerSecond/8, link.roundTrip
				l.now, l.pongTimes, l.idleTime = l.drain(t), nil, time.Time{}
				fragmentTime := time.Duration(minFragmentBytes / l.bytesPerSecond * float64(time.Second))
				// After a drop of the rate, the bytes of the old window must first cross the slow link.
				duration := 40*time.Minute + 3*time.Duration(float64(l.window.sizeBytes)/l.bytesPerSecond*float64(time.Second))
				expectedWait := 2*(link.roundTrip+2*fragmentTime) + 2*queueDelay
				if utilization, wait := l.run(t, duration); utilization < 0.97 || wait > expectedWait {
					t.Errorf("%v after %v: utilization %.2f and a wait of %s, expected 0.97 and at most %s", link, first, utilization, wait, expectedWait)
				}
			}
		}
	}
}

// drain delivers the outstanding pongs, and returns the time of the last.
func (l *modelLink) drain(t *testing.T) time.Time {
	for _, l.now = range l.pongTimes {
		if err := l.window.notePong(l.now); err != nil {
			t.Fatal(err)
		}
	}
	return l.now
}

func TestTimeoutFollowsTheRoundTrip(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		30 * time.Millisecond: 0, 650 * time.Millisecond: 64 * time.Second, 5 * time.Second: 512 * time.Second, time.Minute: 512 * time.Second,
	} {
		if timeout := deriveTimeout(roundTrip); timeout != expected {
			t.Errorf("deriveTimeout(%s) = %s, expected %s", roundTrip, timeout, expected)
		}
	}
}

const cubicMark, bbrMark = -1, -2

// recordedRates is a [tunableConn]. It records a change of the algorithm as its mark.
type recordedRates []int64

func (r *recordedRates) LimitRate(bytesPerSecond int64) { *r = append(*r, bytesPerSecond) }

func (r *recordedRates) SelectCubic(isCubic bool) {
	*r = append(*r, map[bool]int64{true: cubicMark, false: bbrMark}[isCubic])
}

func TestSocketIsHeldOnceAndOnlyWhenTheWindowHasStoppedGrowing(t *testing.T) {
	for baseRoundTrip, expected := range map[time.Duration]recordedRates{750 * time.Millisecond: {900 << 10 / 2, 0}, 30 * time.Millisecond: nil, 2 * time.Second: {cubicMark, bbrMark}} {
		var tuner socketTuner
		var rates recordedRates
		window := windowState{sizeBytes: 1000, baseRoundTrip: baseRoundTrip, targetDelay: 2 * time.Second}
		for second := range int64(100) {
			window.sizeBytes = min(2*window.sizeBytes, 1000<<10)
			tuner.update(time.Unix(second, 0), window, &rates)
		}
		window.baseRoundTrip = 30 * time.Millisecond
		if tuner.update(time.Unix(100, 0), window, &rates); !slices.Equal(rates, expected) {
			t.Errorf("round trip %s: rates %v, expected %v", baseRoundTrip, rates, expected)
		}
	}
}

func TestOutageDoesNotChangeTheWindow(t *testing.T) {
	l := &modelLink{window: newFlightWindow(0), now: time.Unix(0, 0), bytesPerSecond: 8000, roundTrip: 600 * time.Millisecond}
	l.run(t, 30*time.Second)
	before := l.window.getState()
	for i := range l.pongTimes {
		l.pongTimes[i] = l.pongTimes[i].Add(8 * time.Second)
	}
	l.drain(t)
	if after := l.window.getState(); after.sizeBytes != before.sizeBytes || after.baseRoundTrip != before.baseRoundTrip {
		t.Errorf("an outage of 8 s changes the window from %+v to %+v", before, after)
	}
}

type recordedLimits []backoffLimit

func (r *recordedLimits) LimitRetransmissionTimeout(maxInterval, timeout time.Duration) {
	*r = append(*r, backoffLimit{maxInterval, timeout})
}

func TestBackoffIsLimitedOnlyWhileTheRoundTripIsLong(t *testing.T) {
	var limit backoffLimit
	var calls recordedLimits
	for _, roundTripMillis := range []time.Duration{30, 600, 610, 30} {
		roundTrip := roundTripMillis * time.Millisecond
		limit.update(windowState{baseRoundTrip: roundTrip, targetDelay: 2*roundTrip + queueDelay}, time.Minute, &calls)
	}
	if expected := (recordedLimits{{2500 * time.Millisecond, 2 * time.Minute}, {maxAgreedTimeout, 2 * time.Minute}}); !slices.Equal(calls, expected) {
		t.Errorf("limits %v, expected %v", calls, expected)
	}
}
