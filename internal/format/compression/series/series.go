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

	// Each block of about blockLength samples has its own predictor.
	blockLength = 16384
)

// Series is a reusable buffer of samples. Call [Series.Reset] before the first use.
type Series struct {
	values []int64 // historyLength zeros, then the samples

	// ZeroBits, if not nil, holds for each bit length the number of low bits that are zero in every
	// sample of that length, as they are in floating-point numbers. Those bits are not stored.
	ZeroBits *[64]uint8

	fitter fitter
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
func (s *Series) Encode(encoded *Encoded) {
	sampleCount := len(s.Samples())
	encoded.Symbols = slices.Grow(encoded.Symbols[:0], sampleCount)[:sampleCount]
	encoded.Predictors = encoded.Predictors[:0]
	encoded.LowBits = encoded.LowBits[:0]
	chosenLags := s.fitter.chooseLags(s.values)
	var errorSum uint64
	for start := historyLength; start < len(s.values); {
		end, lags := start+blockLength, chosenLags
		if end+blockLength/2 > len(s.values) {
			end = len(s.values)
		}
		if maxLag := slices.Max(lags); start < maxLag {
			end, lags = maxLag, adjacentLags
		}
		p, _ := s.fitter.fitPredictor(s.values, start, end, lags)
		encoded.Predictors = appendPredictor(wire.AppendUvarint(encoded.Predictors, end-start), &p)
		errorSum = s.encodeBlock(encoded, &p, start, end, errorSum)
		start = end
	}
}

func (s *Series) encodeBlock(encoded *Encoded, p *predictor, start, end int, errorSum uint64) uint64 {
	lowBits, writer := bitstream.StartWriting(encoded.LowBits, (end-start)*bitstream.MaxBits)
	symbols := encoded.Symbols[start-historyLength : end-historyLength]
	for i := range symbols {
		prediction := p.predictValue(s.values, start+i)
		sample, unitBits := s.values[start+i], getUnitBits(errorSum)
		if symbol := encodeZigzag(sample>>unitBits - prediction>>unitBits); symbol < escapeSymbol {
			symbols[i] = byte(symbol)
			zeroBits := s.countZeroBits(sample, unitBits)
			writer = writer.WriteBits(lowBits, uint64(sample>>zeroBits), unitBits-zeroBits)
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

func (s *Series) decodeBlock(encoded *Encoded, p *predictor, start, end int, state decoderState) decoderState {
	for i, symbol := range encoded.Symbols[start-historyLength : end-historyLength] {
		prediction := p.predictValue(s.values, start+i)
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
		s.values[start+i] = sample
		state.errorSum = addError(state.errorSum, sample-prediction)
	}
	state.bitOffset = (state.bitOffset + 7) &^ 7
	return state
}

// countZeroBits returns how many of the low unitBits of sample are implied by ZeroBits. The result
// does not depend on the values of those bits.
func (s *Series) countZeroBits(sample int64, unitBits uint) uint {
	if s.ZeroBits == nil {
		return 0
	}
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
