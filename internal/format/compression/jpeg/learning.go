package jpeg

// features are magnitudes of coefficients that are already known, and weights has their factors in 1/65,536.
// Neither is ever negative.
type (
	features [7]int32
	weights  [8]int32 // the last is padding, which speeds up indexing
)

var initialWeights = weights{10000, 6000, 5000, 20000, 6000, 3000, 8000}

// predictMagnitude returns the expected magnitude in 1/32. The sum may wrap, which costs only bytes.
func (w *weights) predictMagnitude(f *features) int32 {
	return int32(uint32(f[0]*w[0]+f[1]*w[1]+f[2]*w[2]+f[3]*w[3]+f[4]*w[4]+f[5]*w[5]+f[6]*w[6]) >> 16)
}

// learnMagnitude takes one step of normalized least mean squares. The rate is in 1/65,536.
func (w *weights) learnMagnitude(f *features, expected, magnitude int32, rate int64) {
	norm := int64(1500)
	for _, feature := range f {
		norm += int64(feature) * int64(feature)
	}
	step := int64(min(magnitude*32, 4*expected+64)-expected) * rate << 16 / norm
	for i, feature := range f {
		w[i] = min(max(w[i]+int32((step*int64(feature)+1<<15)>>16), 0), 1<<18)
	}
}

const initialFactor, maxFactor = 128, 320

// A regression learns the factor, in 1/256, by which an estimate best predicts a value.
type regression struct {
	productSum, squareSum int64
	factor, sampleCount   int32
}

// addSample gives less weight to a sample whose expected error is large.
func (r *regression) addSample(estimate, value, expectedError int32) {
	deviation := int64(expectedError) + 32
	weighted := int64(estimate) << 16 / (deviation * deviation)
	r.productSum += weighted * int64(value)
	r.squareSum += weighted * int64(estimate)
	r.sampleCount++
	if r.sampleCount%16 == 0 {
		r.factor = int32(min(max(r.productSum*256/(r.squareSum+1), 0), maxFactor))
		r.productSum -= r.productSum / 32
		r.squareSum -= r.squareSum / 32
	}
}
