package compression

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	maxStride = 1024
	// rankingBytes of a sample decide which filter goes to trial.
	rankingBytes = 8 << 10
)

// A filter rearranges fixed-size items so that zstd finds more in them. It gathers the bytes at each
// offset within an item into a plane and, with isDelta, replaces each by its difference from the previous one.
type filter struct {
	stride  int
	isDelta bool
}

var noFilter = filter{stride: 1}

// getPlaneBytes returns the size of a plane of sizeBytes of data.
func (f filter) getPlaneBytes(plane, sizeBytes int) int {
	return (sizeBytes - plane + f.stride - 1) / f.stride
}

func (f filter) getDeltaMask() byte {
	if f.isDelta {
		return 0xff
	}
	return 0
}

// shuffleBytes fills planes, which has the length of data.
func (f filter) shuffleBytes(planes, data []byte) {
	mask := f.getDeltaMask()
	for plane := range f.stride {
		var previous byte
		planeBytes := f.getPlaneBytes(plane, len(data))
		for i := range planes[:planeBytes] {
			value := data[plane+i*f.stride]
			planes[i] = value - previous
			previous = value & mask
		}
		planes = planes[planeBytes:]
	}
}

// unshuffleBytes reverses shuffleBytes.
func (f filter) unshuffleBytes(data, planes []byte) {
	mask := f.getDeltaMask()
	for plane := range f.stride {
		var value byte
		planeBytes := f.getPlaneBytes(plane, len(data))
		for i, difference := range planes[:planeBytes] {
			value = value&mask + difference
			data[plane+i*f.stride] = value
		}
		planes = planes[planeBytes:]
	}
}

// rankFilters returns the filter for a common item size whose planes of sample have the least entropy.
func rankFilters(sample []byte) filter {
	sample = sample[max(len(sample)-rankingBytes, 0)/2:][:min(len(sample), rankingBytes)]
	var buffer [rankingBytes]byte
	best, bestBits := noFilter, math.Inf(1)
	for _, stride := range []int{1, 2, 3, 4, 8} {
		for _, isDelta := range []bool{false, true} {
			f, planes, costBits := filter{stride, isDelta}, buffer[:len(sample)], 0.0
			f.shuffleBytes(planes, sample)
			for plane := range slices.Chunk(planes, len(sample)/stride+1) {
				costBits += estimateEntropyBits(plane)
			}
			if costBits < 0.98*bestBits { // a later filter breaks more matches, so it must be clearly better
				best, bestBits = f, costBits
			}
		}
	}
	return best
}

// estimateEntropyBits returns the size of data under a code for its source's byte frequencies. It adds
// a bit for each distinct value, since a short sample understates the entropy.
func estimateEntropyBits(data []byte) (costBits float64) {
	var counts [256]int32
	wholeBytes := len(data) &^ 7
	for offset := 0; offset < wholeBytes; offset += 8 {
		countBytes(&counts, binary.LittleEndian.Uint64(data[offset:]))
	}
	for _, value := range data[wholeBytes:] {
		counts[value]++
	}
	for _, count := range &counts {
		if int(count) < len(costsByCount) {
			costBits -= costsByCount[count]
		} else {
			costBits -= computeCountCost(int(count))
		}
	}
	return costBits + float64(len(data))*math.Log2(float64(max(len(data), 1)))
}

// computeCountCost returns by how many bits the entropy falls because one value occurs count times.
func computeCountCost(count int) float64 { return float64(count)*math.Log2(float64(count)) - 1 }

// costsByCount covers the counts of short data, for which a logarithm costs more than 20 of its bytes.
var costsByCount = func() (costs [64]float64) {
	for count := 1; count < len(costs); count++ {
		costs[count] = computeCountCost(count)
	}
	return costs
}()

// isNoise examines only the last shortWindowBytes of a sample up to maxShortSampleBytes, whose acceptance it would otherwise
// dominate. The threshold is then 5.6 standard deviations above the mean of random bytes.
const maxShortSampleBytes, shortWindowBytes = 2048, 520

// isNoise reports whether the bytes of sample are evenly distributed, and so are their differences at a
// multiple of every supported item size. Neither a filter nor a predictor then helps.
func isNoise(sample []byte) bool {
	const maxLag, maxByteCount = 8, 2048
	if len(sample) <= maxShortSampleBytes {
		sample = sample[max(len(sample)-shortWindowBytes, 0):]
	}
	step := len(sample)/maxByteCount | 1
	var counts [5][256]int32 // of the bytes, and of their differences at the lags 5 to 8
	byteCount := 0
	for i := 0; i+2*maxLag <= len(sample); i += step * maxLag {
		previous, values := binary.LittleEndian.Uint64(sample[i:]), binary.LittleEndian.Uint64(sample[i+maxLag:])
		countBytes(&counts[0], values)
		countBytes(&counts[1], subtractBytes(values, previous>>24|values<<40))
		countBytes(&counts[2], subtractBytes(values, previous>>16|values<<48))
		countBytes(&counts[3], subtractBytes(values, previous>>8|values<<56))
		countBytes(&counts[4], subtractBytes(values, previous))
		byteCount += maxLag
	}
	expectedCount := byteCount * byteCount / 2 / 256
	for index := range counts {
		squareSum := 0
		for _, count := range &counts[index] {
			squareSum += int(count) * int(count)
		}
		if collisionCount := (squareSum - byteCount) / 2; collisionCount > expectedCount+expectedCount/4 {
			return false
		}
	}
	return true
}

// countBytes adds the bytes of word to a histogram.
func countBytes(counts *[256]int32, word uint64) {
	counts[byte(word)]++
	counts[byte(word>>8)]++
	counts[byte(word>>16)]++
	counts[byte(word>>24)]++
	counts[byte(word>>32)]++
	counts[byte(word>>40)]++
	counts[byte(word>>48)]++
	counts[byte(word>>56)]++
}

// subtractBytes subtracts each byte of b from that of a, modulo 256.
func subtractBytes(a, b uint64) uint64 {
	const highBits = 0x8080808080808080
	return ((a | highBits) - b&^highBits) ^ (a^^b)&highBits
}
