package utility

import (
	"math"
	"math/rand/v2"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/scheduler/forecast"
)

type testHolding struct {
	indexes piece.IndexSet
	arrival forecast.Curve
}

// enumerateShortfall sums over every set of holders that may arrive by the first horizon.
func enumerateShortfall(holdings []testHolding, arrived piece.IndexSet, missingCount int) float32 {
	if arrived.Len() >= missingCount {
		return 0
	}
	if len(holdings) == 0 {
		return completionWeight + (1-completionWeight)*float32(missingCount-arrived.Len())/float32(missingCount)
	}
	h := holdings[0]
	return h.arrival[0]*enumerateShortfall(holdings[1:], arrived.Union(h.indexes), missingCount) +
		(1-h.arrival[0])*enumerateShortfall(holdings[1:], arrived, missingCount)
}

func TestShortfallIsExactForEqualOrDisjointHoldings(t *testing.T) {
	var f fragments
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		missingCount := 1 + random.IntN(16)
		shares := make([]piece.IndexSet, 1+random.IntN(5))
		for i := range shares {
			shares[i] = piece.NewIndexRange(uint8(16*i), 1+random.IntN(missingCount))
		}
		holdings := make([]testHolding, 1+random.IntN(7))
		for i := range holdings {
			holdings[i] = testHolding{shares[random.IntN(len(shares))], forecast.Curve{random.Float32()}}
		}

		f.reset()
		for _, h := range holdings[1:] {
			f.addHolding(h.indexes, &h.arrival)
		}
		actual := f.computeShortfall(missingCount, holdings[0].indexes, &holdings[0].arrival)[0]
		if expected := enumerateShortfall(holdings, piece.IndexSet{}, missingCount); math.Abs(float64(actual-expected)) > 1e-5 {
			t.Errorf("seed %d: the shortfall is %g, expected %g", seed, actual, expected)
		}
	}
}
