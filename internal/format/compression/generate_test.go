package compression

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The generators below write instrument formats from their specifications, and share no code with the codec.

func generateNoise(random *rand.Rand, sizeBytes int) []byte {
	noise := make([]byte, 0, sizeBytes+8)
	for len(noise) < sizeBytes {
		noise = binary.BigEndian.AppendUint64(noise, random.Uint64())
	}
	return noise[:sizeBytes]
}

// generateSignal returns a resonance that Gaussian noise drives. Its entropy is log2(4.13 * deviation) bits a sample.
func generateSignal(random *rand.Rand, sampleCount int, deviation float64) []int32 {
	signal := make([]int32, sampleCount)
	for i := 2; i < sampleCount; i++ {
		signal[i] = int32(math.Round(1.7*float64(signal[i-1]) - 0.95*float64(signal[i-2]) + deviation*random.NormFloat64()))
	}
	return signal
}

func generateText(random *rand.Rand, sizeBytes int) (text []byte) {
	for row := 0; len(text) < sizeBytes; row++ {
		text = fmt.Appendf(text, "2027-01-08T%02d:%02d:00,%d,%.1f,battery ok\n", row/60%24, row%60, row, 3*random.NormFloat64())
	}
	return text[:sizeBytes]
}

// packWords writes the low wordBits of each converted sample, most significant bit first.
func packWords(signal []int32, wordBits int, convert func(int32) uint32) (packed []byte) {
	var pending uint64
	pendingBits := 0
	for _, sample := range signal {
		pending = pending<<wordBits | uint64(convert(sample))&(1<<wordBits-1)
		for pendingBits += wordBits; pendingBits >= 8; pendingBits -= 8 {
			packed = append(packed, byte(pending>>(pendingBits-8)))
		}
	}
	return packed
}

func convertToIBMFloat(sample int32) uint32 {
	if sample == 0 {
		return 0
	}
	fraction, exponent := uint32(max(sample, -sample)), uint32(64+6)
	for ; fraction < 1<<20; fraction <<= 4 {
		exponent--
	}
	return uint32(sample)&(1<<31) | exponent<<24 | fraction
}

// A digitizer writes miniSEED records of 512 bytes.
type digitizer struct {
	channel                              string
	isSteim2, isLittleEndian, isVersion3 bool
}

func (d digitizer) getOrder() binary.ByteOrder {
	if d.isLittleEndian {
		return binary.LittleEndian
	}
	return binary.BigEndian
}

func (d digitizer) writeRecords(signal []int32) (records [][]byte) {
	differences := slices.Clone(signal)
	for i := 1; i < len(signal); i++ {
		differences[i] -= signal[i-1]
	}
	for start := 0; start < len(signal); {
		record, end := make([]byte, 512), start
		for offset := 64 + 12; offset < len(record) && end < len(signal); offset += 4 {
			if offset%64 != 0 {
				nibble, length := d.writeWord(record[offset:], differences[end:])
				control := record[offset-offset%64:]
				d.getOrder().PutUint32(control, d.getOrder().Uint32(control)|nibble<<(30-offset%64/2))
				end += length
			}
		}
		d.getOrder().PutUint32(record[68:], uint32(signal[start]))
		d.getOrder().PutUint32(record[72:], uint32(signal[end-1]))
		d.writeHeader(record, len(records), end-start)
		records, start = append(records, record), end
	}
	return records
}

func (d digitizer) writeWord(word []byte, differences []int32) (nibble uint32, length int) {
	type choice struct {
		length, bits   int
		nibble, prefix uint32
	}
	choices := []choice{{4, 8, 1, 0}, {2, 16, 2, 0}, {1, 32, 3, 0}}
	if d.isSteim2 {
		choices = []choice{{7, 4, 3, 2}, {6, 5, 3, 1}, {5, 6, 3, 0}, {4, 8, 1, 0}, {3, 10, 2, 3}, {2, 15, 2, 2}, {1, 30, 2, 1}}
	}
	c := choices[slices.IndexFunc(choices, func(c choice) bool {
		isTooLarge := func(difference int32) bool { return difference>>(c.bits-1) != difference>>31 }
		return c.length <= len(differences) && !slices.ContainsFunc(differences[:c.length], isTooLarge)
	})]
	var packed uint32
	for i, difference := range differences[:c.length] {
		switch c.bits {
		case 8:
			word[i] = byte(difference)
		case 16:
			d.getOrder().PutUint16(word[2*i:], uint16(difference))
		default:
			packed = packed<<c.bits | uint32(difference)&(1<<c.bits-1)
			d.getOrder().PutUint32(word, c.prefix<<30|packed)
		}
	}
	return c.nibble, c.length
}

func (d digitizer) writeHeader(record []byte, sequence, sampleCount int) {
	encoding := byte(10)
	if d.isSteim2 {
		encoding = 11
	}
	if d.isVersion3 {
		copy(record, "MS\x03")
		record[15], record[33] = encoding, 24
		binary.LittleEndian.PutUint32(record[24:], uint32(sampleCount))
		binary.LittleEndian.PutUint32(record[36:], 512-64)
		copy(record[40:], "FDSN:XX_STA_00_"+d.channel)
		return
	}
	copy(record, fmt.Sprintf("%06dD STA  00%sXX", sequence, d.channel))
	for offset, value := range map[int]int{20: 2027, 22: 8, 30: sampleCount, 44: 64, 46: 48, 48: 1000} {
		d.getOrder().PutUint16(record[offset:], uint16(value))
	}
	record[39], record[52], record[54] = 1, encoding, 9
	if !d.isLittleEndian {
		record[53] = 1
	}
}
