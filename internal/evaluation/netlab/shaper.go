package netlab

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	maxPacketBytes = 1500 // the default MTU of a TUN device
	// Each direction queues one round trip of packets, and at least these amounts.
	minQueueDelay   = 30 * time.Millisecond
	minQueuePackets = 16
)

// Conditions describes a radio link.
type Conditions struct {
	// BytesPerSecond counts whole IP packets. It is positive, and both directions share it.
	BytesPerSecond float64
	RoundTripTime  time.Duration
	// ExtraRoundTripTime is added 5 s after the link comes up.
	ExtraRoundTripTime time.Duration
	// LossPercent applies to each packet independently, in both directions. A lost packet uses airtime.
	LossPercent float64
	Seed        uint64
}

// shaper decides when each packet of a link arrives. It does no I/O, and its times are offsets from
// any fixed origin. It is safe for concurrent use.
type shaper struct {
	Conditions
	maxQueueDelay time.Duration

	mutex  sync.Mutex
	random *rand.Rand
	// drainTime is when the queue of each sending end becomes empty.
	drainTime [2]time.Duration
}

func newShaper(conditions Conditions) *shaper {
	s := &shaper{Conditions: conditions, random: rand.New(rand.NewPCG(conditions.Seed, 0))}
	s.maxQueueDelay = max(conditions.RoundTripTime, minQueueDelay, s.computeAirtime(minQueuePackets*maxPacketBytes))
	return s
}

func (s *shaper) computeAirtime(sizeBytes int) time.Duration {
	return time.Duration(float64(sizeBytes) * float64(time.Second) / s.BytesPerSecond)
}

// schedulePacket returns the arrival time of a packet that end sends at now, or false if the queue
// is full or the packet is lost.
func (s *shaper) schedulePacket(now time.Duration, end, sizeBytes int) (arrivalTime time.Duration, arrives bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drainTime[end]-now > s.maxQueueDelay {
		return 0, false
	}
	airtime := s.computeAirtime(sizeBytes)
	s.drainTime[end] = max(s.drainTime[end], now) + airtime
	// The ends take turns: an ACK does not wait for the queued data, but delays it by its airtime.
	if s.drainTime[1-end] > now {
		s.drainTime[1-end] += airtime
	}
	delay := s.RoundTripTime / 2
	if now > 5*time.Second {
		delay += s.ExtraRoundTripTime / 2
	}
	return s.drainTime[end] + delay, 100*s.random.Float64() >= s.LossPercent
}
