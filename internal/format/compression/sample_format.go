package compression

import (
	"encoding/binary"
	"math"
	"math/bits"

	"courier/internal/format/compression/bitstream"
	"courier/internal/format/compression/series"
	"courier/internal/format/wire"
)

// numberKind is how the bits of a word represent a number. The values are part of the format.
type numberKind uint8

const (
	kindUnsigned numberKind = iota
	kindSigned
	kindIEEEFloat  // 32 bits
	kindIBMFloat   // 32 bits, with an exponent of 16, as in SEG-Y
	kindCalibrated // an IEEE float of 32 bits that is the sample times a gain, rounded
)

const (
	mantissaBits = 24
	// A float is its mantissa, as an integer, times 2^(exponent - ieeeBias) or 2^(4*exponent - ibmBias).
	ieeeBias = 127 + mantissaBits - 1
	ibmBias  = 4*64 + mantissaBits
)

// A sampleFormat maps the words of an array to samples. A word's value is its sample times 2^scale.
// A word that has no such sample is an exception, and becomes a literal.
type sampleFormat struct {
	kind           numberKind
	wordBits       uint
	isLittleEndian bool
	scale          int
	gain           float64 // replaces 2^scale for kindCalibrated
}

func (f *sampleFormat) isFloat() bool { return f.kind >= kindIEEEFloat }

// getGroupBytes returns the size of the fewest words that end at a byte boundary.
func (f *sampleFormat) getGroupBytes() int {
	return int(f.wordBits >> min(bits.TrailingZeros(f.wordBits), 3))
}

// countWords returns the number of words in the whole groups of sizeBytes.
func (f *sampleFormat) countWords(sizeBytes int) int {
	return (sizeBytes - sizeBytes%f.getGroupBytes()) * 8 / int(f.wordBits)
}

// orderBytes converts a word to or from big-endian byte order.
func (f *sampleFormat) orderBytes(word uint32) uint32 {
	if f.isLittleEndian {
		return bits.ReverseBytes32(word) >> (-f.wordBits & 31)
	}
	return word
}

// getSignBit returns the bit of an integer word that has a negative weight, or zero.
func (f *sampleFormat) getSignBit() int64 {
	if f.kind == kindSigned {
		return 1 << (f.wordBits - 1)
	}
	return 0
}

// splitFloat returns the magnitude of a float as mantissa times 2^exponent. It reads a subnormal number,
// an infinity or a NaN as if it were normal, which joinFloat reverses.
func (f *sampleFormat) splitFloat(word uint32) (mantissa uint64, exponent int) {
	if f.kind == kindIBMFloat || word == 0 {
		return uint64(word & 0xffffff), int(word>>24&0x7f)*4 - ibmBias
	}
	return uint64(word&0x7fffff | 0x800000), int(word>>23&0xff) - ieeeBias
}

// joinFloat returns the normalized float of a sample.
func (f *sampleFormat) joinFloat(sample int64) uint32 {
	if f.kind == kindCalibrated || sample == 0 {
		return math.Float32bits(float32(float64(sample) * f.gain))
	}
	sign, magnitude := uint32(sample>>63)<<31, uint64(max(sample, -sample))
	length := bits.Len64(magnitude)
	mantissa := uint32(magnitude << (-length & 63) >> (64 - mantissaBits))
	exponent := f.scale + length - mantissaBits
	if f.kind == kindIBMFloat {
		return sign | uint32(exponent+ibmBias+3)/4<<24 | mantissa>>(-exponent&3)
	}
	return sign | uint32(exponent+ieeeBias)<<23 | mantissa&0x7fffff
}

// getZeroBits returns the [series.Series.ZeroBits] that the limited precision of a float implies.
func (f *sampleFormat) getZeroBits() *[64]uint8 {
	if !f.isFloat() || f.kind == kindCalibrated {
		return nil
	}
	var zeroBits [64]uint8
	for length := range zeroBits {
		bitCount := length - mantissaBits
		if f.kind == kindIBMFloat {
			bitCount += -(f.scale + length) & 3
		}
		zeroBits[length] = uint8(max(bitCount, 0))
	}
	return &zeroBits
}

// readSamples fills samples from the words of data, and returns the number that precede the first exception.
func (f *sampleFormat) readSamples(samples []int64, data []byte) int {
	if f.isFloat() {
		return f.readFloats(samples, data)
	}
	signBit, scale := f.getSignBit(), f.scale&31
	for i := range samples {
		word := f.orderBytes(uint32(bitstream.ReadBits(data, uint(i)*f.wordBits, f.wordBits)))
		if word&(1<<scale-1) != 0 {
			return i
		}
		samples[i] = (int64(word) ^ signBit - signBit) >> scale
	}
	return len(samples)
}

func (f *sampleFormat) readFloats(samples []int64, data []byte) int {
	const headroomBits = series.MaxSampleBits - mantissaBits
	for i := range samples {
		word := f.orderBytes(binary.BigEndian.Uint32(data[4*i:]))
		if f.kind == kindCalibrated {
			// Every large float is near a multiple of the gain. The remainder makes those of headers exceptions.
			samples[i] = int64(math.RoundToEven(float64(math.Float32frombits(word))/f.gain)) % (4 << mantissaBits)
		} else {
			mantissa, exponent := f.splitFloat(word)
			magnitude, sign := int64(mantissa<<headroomBits>>uint(headroomBits+f.scale-exponent)), int64(int32(word)>>31)
			samples[i] = magnitude ^ sign - sign
		}
		if f.joinFloat(samples[i]) != word {
			return i
		}
	}
	return len(samples)
}

// appendWords reverses readSamples.
func (f *sampleFormat) appendWords(b []byte, samples []int64) []byte {
	if f.isFloat() {
		for _, sample := range samples {
			b = binary.BigEndian.AppendUint32(b, f.orderBytes(f.joinFloat(sample)))
		}
		return b
	}
	b, writer := bitstream.StartWriting(b, len(samples)*int(f.wordBits))
	for _, sample := range samples {
		writer = writer.WriteBits(b, uint64(f.orderBytes(uint32(sample)<<(f.scale&31))), f.wordBits)
	}
	return b[:writer.Len()]
}

func appendSampleFormat(b []byte, f sampleFormat) []byte {
	b = wire.AppendBool(append(b, byte(f.kind), byte(f.wordBits)), f.isLittleEndian)
	if f.kind == kindCalibrated {
		return wire.AppendUint64(b, math.Float64bits(f.gain))
	}
	return wire.AppendVarint(b, int64(f.scale))
}

func readSampleFormat(d *wire.Decoder) sampleFormat {
	f := sampleFormat{
		kind:           numberKind(d.ReadBounded(uint64(kindCalibrated))),
		wordBits:       uint(d.ReadBounded(32)),
		isLittleEndian: d.ReadBool(),
	}
	if f.kind == kindCalibrated {
		f.gain = math.Float64frombits(d.ReadUint64())
	} else {
		f.scale = int(int16(d.ReadVarint()))
	}
	if f.wordBits < 8 {
		d.Failf("a word has %d bits, expected at least 8", f.wordBits)
	}
	return f
}
