package custody

import (
	"math"
	"testing"

	"courier/internal/fleet"
)

func TestComputeSilenceTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		visits          []Visit
		expectedSeconds fleet.Time
	}{
		"no visit":             {nil, 10},
		"short gaps":           {[]Visit{{Start: 1}, {Start: 2}}, 10},
		"longest gap decides":  {[]Visit{{Start: 0}, {Start: 30}, {Start: 40}}, 60},
		"a contact is no gap":  {[]Visit{{Start: 0, DurationSeconds: 20}, {Start: 30}}, 20},
		"overlapping contacts": {[]Visit{{Start: 0, DurationSeconds: 90}, {Start: 30}}, 10},
		"overflowing gap":      {[]Visit{{Start: 0}, {Start: math.MaxInt64}}, 100},
	} {
		if seconds := ComputeSilenceTimeout(test.visits, 10, 100); seconds != test.expectedSeconds {
			t.Errorf("%s: ComputeSilenceTimeout(%v, 10, 100) = %d, expected %d", name, test.visits, seconds, test.expectedSeconds)
		}
	}
}
