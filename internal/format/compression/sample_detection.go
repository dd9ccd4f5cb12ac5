package compression

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"courier/internal/format/compression/bitstream"
	"courier/internal/format/compression/series"
)

const (
	// Formats are ranked on a few probes of probeLength words, and the best one is refined on more.
	probeLength        = 20
	rankingProbeCount  = 12
	refiningProbeCount = 64
	// maxChannelCount interleaved channels or colours do not hide a format.
	maxChannelCount = 4
	// maxGuessCount formats go to trial.
	maxGuessCount = 3
)

// candidateFormats are tried at every alignment. Cameras pack 10, 12 or 14 bits.
var candidateFormats = []sampleFormat{
	{kind: kindSigned, wordBits: 8},
	{kind: kindSigned, wordBits: 10},
	{kind: kindSigned, wordBits: 12},
	{kind: kindSigned, wordBits: 14},
	{kind: kindSigned, wordBits: 16}, {kind: kindSigned, wordBits: 16, isLittleEndian: true},
	{kind: kindSigned, wordBits: 24}, {kind: kindSigned, wordBits: 24, isLittleEndian: true},
	{kind: kindSigned, wordBits: 32}, {kind: kindSigned, wordBits: 32, isLittleEndian: true},
	{kind: kindIEEEFloat, wordBits: 32}, {kind: kindIEEEFloat, wordBits: 32, isLittleEndian: true},
	{kind: kindIBMFloat, wordBits: 32},
}

// A probe is consecutive words, read in a candidate format.
type probe struct {
	values [probeLength]float64
	// scale is the exponent of the largest power of two that divides every value.
	scale int
}

// An arrayGuess is a format and the offset of its first word.
type arrayGuess struct {
	format sampleFormat
	offset int
	ratio  float64 // from estimateRatio
}

// guessArrays returns the few formats in which neighbouring words of content differ least. It reads no
// file header, so it works on any chunk of any container.
func guessArrays(content []byte) []arrayGuess {
	var buffer [refiningProbeCount]probe
	probes := buffer[:min(refiningProbeCount, 1+len(content)/alignmentBytes)]
	rankingProbes := probes[:min(rankingProbeCount, len(probes))]
	var guesses []arrayGuess
	for _, f := range candidateFormats {
		for offset := range min(f.getGroupBytes(), len(content)) {
			f.readProbes(rankingProbes, content[offset:])
			guesses = append(guesses, arrayGuess{f, offset, f.estimateRatio(rankingProbes)})
		}
	}
	guesses = keepBestGuesses(guesses, 2*maxGuessCount)
	for i := range guesses {
		guesses[i].refineGuess(probes, content)
	}
	return keepBestGuesses(guesses, maxGuessCount)
}

// keepBestGuesses returns at most maxCount guesses, which are within a tenth of the best.
func keepBestGuesses(guesses []arrayGuess, maxCount int) []arrayGuess {
	slices.SortStableFunc(guesses, func(a, b arrayGuess) int { return cmp.Compare(a.ratio, b.ratio) })
	return slices.DeleteFunc(guesses[:min(len(guesses), maxCount)], func(g arrayGuess) bool { return g.ratio > 1.1*guesses[0].ratio })
}

// refineGuess estimates the ratio on more probes, and chooses the sign, the scale and the gain.
func (g *arrayGuess) refineGuess(probes []probe, content []byte) {
	f := &g.format
	f.readProbes(probes, content[g.offset:])
	g.ratio = f.estimateRatio(probes)
	if f.wordBits%8 == 0 { // an exception must be whole bytes
		f.scale = f.chooseScale(probes)
	}
	switch f.kind {
	case kindSigned:
		unsigned := *f
		unsigned.kind = kindUnsigned
		unsigned.readProbes(probes, content[g.offset:])
		// A tie means that no probe crosses zero. Narrow words are then most often pixels, and wide ones counts.
		if ratio := unsigned.estimateRatio(probes); ratio < g.ratio || ratio == g.ratio && f.wordBits <= 16 {
			g.format, g.ratio = unsigned, ratio
		}
	case kindIEEEFloat:
		if gain := findGain(probes); gain > math.Ldexp(1, f.scale) {
			f.kind, f.gain = kindCalibrated, gain
		}
	}
}

func (f *sampleFormat) readProbes(probes []probe, data []byte) {
	signBit := f.getSignBit()
	for i := range probes {
		p, window := &probes[i], getWindow(data, i, len(probes), 4*probeLength+8)
		p.scale = math.MaxInt16
		for j := range p.values {
			word := f.orderBytes(uint32(bitstream.ReadBits(window, uint(j)*f.wordBits, f.wordBits)))
			mantissa, exponent := uint64(word), 0
			p.values[j] = float64(int64(word) ^ signBit - signBit)
			if f.isFloat() {
				mantissa, exponent = f.splitFloat(word)
				p.values[j] = float64(int64(mantissa)) * math.Float64frombits(uint64(word>>31)<<63|uint64(exponent+1023)<<52)
			}
			if mantissa != 0 {
				p.scale = min(p.scale, exponent+bits.TrailingZeros64(mantissa))
			}
			if f.kind == kindIBMFloat && word != 0 && mantissa < 1<<(mantissaBits-4) {
				p.values[j] = math.NaN() // not normalized, so an exception
			}
		}
	}
}

// getBitLength returns the exponent of the smallest power of two above the magnitude of value.
func getBitLength(value float64) int { return int(math.Float64bits(value)>>52&0x7ff) - 1022 }

// getLowestBit returns the exponent of the lowest bit of value that is stored at a scale.
func (f *sampleFormat) getLowestBit(value float64, scale int) int {
	if f.isFloat() && !math.IsNaN(value) {
		return max(scale, getBitLength(value)-mantissaBits)
	}
	return scale
}

// estimateRatio returns a number that is proportional to the size of the differences between the words of probes.
func (f *sampleFormat) estimateRatio(probes []probe) float64 {
	const signAndLengthBits = 3
	var costBits [maxChannelCount]int
	for i := range probes {
		p := &probes[i]
		for j := maxChannelCount; j < probeLength; j++ {
			lowestBit := f.getLowestBit(p.values[j], p.scale)
			for lag := range costBits {
				differenceBits := getBitLength(p.values[j]-p.values[j-1-lag]) - lowestBit
				costBits[lag] += min(max(differenceBits+signAndLengthBits, 1), int(f.wordBits)+signAndLengthBits)
			}
		}
	}
	return float64(slices.Min(costBits[:])) / float64(f.wordBits)
}

// chooseScale returns the scale of the probe that suits all probes best. A smaller scale spends bits on
// every sample, and a larger one makes exceptions.
func (f *sampleFormat) chooseScale(probes []probe) (bestScale int) {
	var scales []int
	for i := range probes {
		if probes[i].scale < math.MaxInt16 && !slices.Contains(scales, probes[i].scale) {
			scales = append(scales, probes[i].scale)
		}
	}
	bestBits := math.MaxInt
	for _, scale := range scales {
		costBits, inverseUnit := 0, math.Ldexp(1, -scale)
		for i := range probes {
			for _, value := range &probes[i].values {
				if sample := value * inverseUnit; sample != math.Trunc(sample) || getBitLength(sample) > series.MaxSampleBits {
					costBits += 2 * int(f.wordBits)
				} else if value != 0 {
					costBits += getBitLength(value) - f.getLowestBit(value, scale)
				}
			}
		}
		if costBits < bestBits {
			bestScale, bestBits = scale, costBits
		}
	}
	return bestScale
}
