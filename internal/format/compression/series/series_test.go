package series

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnySamplesSurvive(t *testing.T) {
	const limit = 1<<MaxSampleBits - 1
	random := rand.New(rand.NewPCG(1, 2))
	var original, decoded Series
	var encoded Encoded
	for name, generate := range map[string]func(index int) int64{
		"zeros":       func(int) int64 { return 0 },
		"constant":    func(int) int64 { return -limit },
		"extremes":    func(int) int64 { return limit * (2*random.Int64N(2) - 1) },
		"ramp":        func(index int) int64 { return int64(index) << 29 },
		"any length":  func(int) int64 { return (random.Int64N(2*limit) - limit) >> random.IntN(MaxSampleBits) },
		"rare spikes": func(int) int64 { return random.Int64N(3) + limit/2*(random.Int64N(1000)/999) },
		"longest rows": func(index int) int64 {
			return int64(rand.NewPCG(uint64(index%(maxPeriod-1)), 0).Uint64() >> 50)
		},
	} {
		for _, sampleCount := range []int{0, 1, 2, 33, minPeriodicLength, 3 * maxPeriod} {
			original.Reset()
			for i := range original.Resize(sampleCount) {
				original.Samples()[i] = generate(i)
			}
			original.Encode(&encoded, Effort{BlockLength: 10_000, FindsPeriods: true})
			decoded.Reset()
			if err := decoded.Decode(&encoded); err != nil || !slices.Equal(decoded.Samples(), original.Samples()) {
				t.Errorf("%s: %d samples do not survive; error %v", name, sampleCount, err)
			}
		}
	}
}
