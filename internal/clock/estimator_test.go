package clock

import (
	"testing"
	"time"

	"courier/internal/fleet"
)

type fakeSource struct {
	wallSeconds int64
	uptime      time.Duration
}

func (s *fakeSource) Now() time.Time        { return time.Unix(s.wallSeconds, 0) }
func (s *fakeSource) Uptime() time.Duration { return s.uptime }

func TestRelayEstimate(t *testing.T) {
	const saved = 1_800_000_000
	for name, test := range map[string]struct {
		wallSeconds int64
		peers       []Reading
		expected    fleet.Time
	}{
		"working real-time clock":        {saved + 500, nil, saved + 500},
		"boots in 1970":                  {0, nil, saved},
		"boots in 2099":                  {4_080_000_000, nil, saved},
		"later guess is adopted":         {0, []Reading{{saved + 9, QualityGuessed}, {saved + 5, QualityGuessed}}, saved + 9},
		"guess does not replace a time":  {0, []Reading{{saved + 5, QualityDerived}, {saved + 9, QualityGuessed}}, saved + 5},
		"corrected reference is adopted": {0, []Reading{{saved + 900, QualityReference}, {saved + 7, QualityReference}}, saved + 7},
	} {
		t.Run(name, func(t *testing.T) {
			source := &fakeSource{test.wallSeconds, time.Minute}
			estimator := NewEstimator(source, fleet.RoleRelay, saved)
			for _, reading := range test.peers {
				estimator.Adjust(reading)
			}
			source.wallSeconds, source.uptime = 12345, source.uptime+time.Hour // a step of the wall clock
			if actual := estimator.Read().Time; actual != test.expected+3600 {
				t.Errorf("time after an hour = %d, expected %d", actual, test.expected+3600)
			}
		})
	}
}
