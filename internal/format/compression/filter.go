package compression

import (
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
	for _, value := range data {
		counts[value]++
	}
	var costsByCount [32]float64 // Short data has few distinct counts, and a logarithm costs more than 20 of its bytes.
	for _, count := range &counts {
		switch {
		case count == 0:
		case int(count) < len(costsByCount) && costsByCount[count] > 0:
			costBits += costsByCount[count]
		default:
			valueBits := 1 + float64(count)*math.Log2E*math.Log(float64(len(data))/float64(count))
			if costBits += valueBits; int(count) < len(costsByCount) {
				costsByCount[count] = valueBits
			}
		}
	}
	return costBits
}

// isNoise reports whether the bytes of sample are evenly distributed, and so are their differences at a
// multiple of every supported item size. Neither a filter nor a predictor then helps.
func isNoise(sample []byte) bool {
	const maxLag, maxByteCount = 8, 2048
	step := len(sample)/maxByteCount | 1
	var counts [5][256]uint16 // of the bytes, and of their differences at the lags 5 to 8
	byteCount := 0
	for i := 0; i+maxLag < len(sample); i += step {
		window := (*[maxLag + 1]byte)(sample[i:])
		value := window[maxLag]
		counts[0][value]++
		counts[1][value-window[3]]++
		counts[2][value-window[2]]++
		counts[3][value-window[1]]++
		counts[4][value-window[0]]++
		byteCount++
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
