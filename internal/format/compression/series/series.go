// Package series codes a series of integer samples by linear prediction.
//
// Each sample becomes one symbol, which says how far the sample is from its prediction in units that
// follow the recent errors, and the sample's bits below that unit. The symbols are left for an entropy
// coder; the low bits are noise. Decoding uses only integers, so it is exact on every processor.
// docs/formats/compression.md describes the format.
package series

import (
	"errors"
	"math/bits"
	"slices"

	"courier/internal/format/compression/bitstream"
	"courier/internal/format/wire"
)

const (
	// MaxSampleBits limits the magnitude of a sample, so that a prediction fits in an int64.
	MaxSampleBits = 46

	// historyLength zeros precede the first sample.
	historyLength = maxGroupCount * groupLength

	// A sample that is too far from its prediction has escapeSymbol, and is stored with its length.
	escapeSymbol     = 255
	escapeLengthBits = 6

	// The unit follows the mean error of about 2^errorDecayBits samples, which is 2^symbolBits units at most.
	errorDecayBits = 4
	symbolBits     = 3
)

// Effort trades the time of [Series.Encode] against the size of its result.
type Effort struct {
	// BlockLength is about the number of samples that share a predictor.
	BlockLength int
	// FindsPeriods lets a predictor use earlier rows, traces or frames.
	FindsPeriods bool
}

// Series is a reusable buffer of samples. Call [Series.Reset] before the first use.
type Series struct {
	values []int64 // historyLength zeros, then the samples

	// ZeroBits, if not nil, holds for each bit length the number of low bits that are zero in every
	// sample of that length, as they are in floating-point numbers. Those bits are not stored.
	ZeroBits *[64]uint8

	fitter fitter
	sums   []int64 // scratch for the predictions of one block
}

// Encoded is the result of [Series.Encode].
type Encoded struct {
	Predictors []byte
	Symbols    []byte // one for each sample
	LowBits    []byte
}

// Reset removes all samples and ZeroBits.
func (s *Series) Reset() {
	s.values = append(s.values[:0], make([]int64, historyLength)...)
	s.ZeroBits = nil
}

// Samples returns the samples, which stay valid until the next call of Resize or Decode.
func (s *Series) Samples() []int64 { return s.values[historyLength:] }

// Resize sets the number of samples and returns them. Added samples have arbitrary values.
func (s *Series) Resize(sampleCount int) []int64 {
	length := historyLength + sampleCount
	s.values = slices.Grow(s.values, max(length-len(s.values), 0))[:length]
	return s.Samples()
}

// Encode replaces the contents of encoded with the encoding of the samples.
func (s *Series) Encode(encoded *Encoded, effort Effort) {
	sampleCount := len(s.Samples())
	encoded.Symbols = slices.Grow(encoded.Symbols[:0], sampleCount)[:sampleCount]
	encoded.Predictors = encoded.Predictors[:0]
	encoded.LowBits = encoded.LowBits[:0]
	chosenLags := adjacentLags
	if effort.FindsPeriods {
		chosenLags = s.fitter.chooseLags(s.values)
	}
	var errorSum uint64
	groupCount := maxGroupCount
	for start := historyLength; start < len(s.values); {
		end, lags := start+effort.BlockLength, chosenLags
		if end+effort.BlockLength/2 > len(s.values) {
			end = len(s.values)
		}
		if maxLag := slices.Max(lags); start < maxLag {
			end, lags = maxLag, adjacentLags
		}
		// The cost of a fit is quadratic in its groups, so it tries only one more than the last block used.
		p, _ := s.fitter.fitPredictor(s.values, start, end, lags[:min(len(lags), groupCount+1)])
		groupCount = p.groupCount
		encoded.Predictors = appendPredictor(wire.AppendUvarint(encoded.Predictors, end-start), &p)
		errorSum = s.encodeBlock(encoded, &p, start, end, errorSum)
		start = end
	}
}

func (s *Series) encodeBlock(encoded *Encoded, p *predictor, start, end int, errorSum uint64) uint64 {
	lowBits, writer := bitstream.StartWriting(encoded.LowBits, (end-start)*bitstream.MaxBits)
	s.sums = slices.Grow(s.sums, end-start)
	sums := s.sums[:end-start]
	sumGroups(sums, p.groups[:p.groupCount], s.values, start)
	samples, symbols := s.values[start:][:len(sums)], encoded.Symbols[start-historyLength:][:len(sums)]
	for i, sample := range samples {
		prediction, unitBits := sums[i]>>fractionBits, getUnitBits(errorSum)
		if symbol := encodeZigzag(sample>>unitBits - prediction>>unitBits); symbol < escapeSymbol {
			symbols[i] = byte(symbol)
			stored := sample
			if s.ZeroBits != nil {
				zeroBits := s.countZeroBits(sample, unitBits)
				stored >>= zeroBits
				unitBits -= zeroBits
			}
			writer = writer.WriteBits(lowBits, uint64(stored), unitBits)
		} else {
			symbols[i] = escapeSymbol
			length := uint(bits.Len64(encodeZigzag(sample)))
			writer = writer.WriteBits(lowBits, uint64(length)<<length|encodeZigzag(sample), escapeLengthBits+length)
		}
		errorSum = addError(errorSum, sample-prediction)
	}
	encoded.LowBits = lowBits[:writer.Len()]
	return errorSum
}

// Decode reverses [Series.Encode], given the same ZeroBits.
func (s *Series) Decode(encoded *Encoded) error {
	s.Resize(len(encoded.Symbols))
	d := wire.NewDecoder(encoded.Predictors)
	var state decoderState
	for start := historyLength; start < len(s.values); {
		end := start + int(d.ReadBounded(uint64(len(s.values)-start)))
		p := readPredictor(d, start)
		if d.Err() != nil {
			break
		}
		state = s.decodeBlock(encoded, &p, start, end, state)
		start = end
	}
	if d.Err() == nil && int(state.bitOffset/8) != len(encoded.LowBits) {
		return errors.New("the low bits do not end with the last sample")
	}
	return d.Finish()
}

type decoderState struct {
	errorSum  uint64
	bitOffset uint
}

// decodeBlock works in batches so short that only the first group reaches into the current one.
func (s *Series) decodeBlock(encoded *Encoded, p *predictor, start, end int, state decoderState) decoderState {
	laterGroups, maxLength := p.groups[1:p.groupCount], 1024
	for _, group := range laterGroups {
		maxLength = min(maxLength, group.lag-groupLength+1)
	}
	s.sums = slices.Grow(s.sums, maxLength)
	for ; start < end; start += maxLength {
		sums := s.sums[:min(maxLength, end-start)]
		sumGroups(sums, laterGroups, s.values, start)
		state = s.decodeBatch(encoded, &p.groups[0], sums, start, state)
	}
	state.bitOffset = (state.bitOffset + 7) &^ 7
	return state
}

func (s *Series) decodeBatch(encoded *Encoded, firstGroup *tapGroup, sums []int64, start int, state decoderState) decoderState {
	c, taps, samples := &firstGroup.coefficients, s.values[start-firstGroup.lag:], s.values[start:][:len(sums)]
	for i, symbol := range encoded.Symbols[start-historyLength:][:len(sums)] {
		v := (*[groupLength]int64)(taps[i : i+groupLength : i+groupLength])
		prediction := (sums[i] + c[0]*v[0] + c[1]*v[1] + c[2]*v[2] + c[3]*v[3] + c[4]*v[4] + c[5]*v[5] + c[6]*v[6] + c[7]*v[7]) >> fractionBits
		var sample int64
		if symbol < escapeSymbol {
			unitBits := getUnitBits(state.errorSum)
			sample = (prediction>>unitBits+decodeZigzag(uint64(symbol)))<<unitBits |
				int64(bitstream.ReadBits(encoded.LowBits, state.bitOffset, unitBits))
			state.bitOffset += unitBits
			if s.ZeroBits != nil { // the last bits that were read belong to the next sample
				zeroBits := s.countZeroBits(sample, unitBits)
				sample = sample >> zeroBits << zeroBits
				state.bitOffset -= zeroBits
			}
		} else {
			length := uint(bitstream.ReadBits(encoded.LowBits, state.bitOffset, escapeLengthBits))
			sample = decodeZigzag(bitstream.ReadBits(encoded.LowBits, state.bitOffset+escapeLengthBits, length))
			state.bitOffset += escapeLengthBits + length
		}
		samples[i] = sample
		state.errorSum = addError(state.errorSum, sample-prediction)
	}
	return state
}

// countZeroBits returns how many of the low unitBits of sample are implied by ZeroBits. The result
// does not depend on the values of those bits.
func (s *Series) countZeroBits(sample int64, unitBits uint) uint {
	return min(uint(s.ZeroBits[bits.Len64(uint64(sample^sample>>63))&63]), unitBits) & 63
}

func getUnitBits(errorSum uint64) uint {
	return uint(bits.Len64(errorSum>>(errorDecayBits+symbolBits)|1)-1) & 63
}

// addError returns a decaying sum of twice the magnitudes of the prediction errors. One error at most
// doubles the sum, so that a spike does not inflate the unit for hundreds of samples.
func addError(errorSum uint64, predictionError int64) uint64 {
	return errorSum - errorSum>>errorDecayBits + min(encodeZigzag(predictionError), errorSum+escapeSymbol)
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }
func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }
