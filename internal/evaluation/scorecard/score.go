package scorecard

import (
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/compare"
)

// maxSteadyGrowth is the [Score.BacklogGrowth] above which a backlog counts as growing.
const maxSteadyGrowth = 0.1

// Score is the measures of one policy on one scenario.
type Score struct {
	compare.Outcome
	// BacklogGrowth is the share of the offered bytes that accumulated instead of being delivered.
	BacklogGrowth float64 `json:"backlog_growth"`
	// Build identifies the executable that ran the policy.
	Build string `json:"build"`
}

// measureBacklogGrowth compares the smallest backlog in the last quarter of the offers with the smallest in
// the second quarter. The minimum ignores what a storm queues and the fleet then drains.
func measureBacklogGrowth(s *scenario.Scenario, timeline []simulator.Sample) float64 {
	quarterSeconds := s.Files[len(s.Files)-1].TimeSeconds / 4
	minBytes := slices.Repeat([]float64{math.Inf(1)}, 4)
	for _, sample := range timeline {
		if sample.Seconds < 4*quarterSeconds {
			quarter := min(int(sample.Seconds/quarterSeconds), 3)
			minBytes[quarter] = min(minBytes[quarter], float64(sample.BacklogBytes))
		}
	}
	if math.IsInf(minBytes[1]+minBytes[3], 1) {
		return 0
	}
	return (minBytes[3] - minBytes[1]) / max(float64(s.OfferedBytes())/2, 1)
}

func (s *Score) getLinkBytesPerByte() float64 {
	return float64(s.LinkBytes()) / float64(max(s.DeliveredBytes, 1))
}
