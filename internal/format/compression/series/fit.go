package series

import "math"

const (
	maxTapCount = maxGroupCount * groupLength
	// batchLength observations are gathered at a time, so that they stay in the first-level cache.
	batchLength = 64
	// coefficientBits estimates the stored size of a coefficient.
	coefficientBits = 14
	// newestTap is the index of the sample just before the predicted one, in the first group.
	newestTap = groupLength - 1
	// A fit observes at most maxBatchCount batches of its block.
	maxBatchCount = 8
	// A group must save minGroupGainBits for each sample to be worth its multiplications.
	minGroupGainBits = 0.03
)

// A fitter finds predictors by weighted least squares. Its floating-point results affect only the
// size of an encoding.
type fitter struct {
	// batch has a row for each tap, followed by one for the predicted value.
	batch [maxTapCount + 4][batchLength]float64
	// products is the lower triangle of the products of those rows, and then of its Cholesky factor.
	products [maxTapCount + 1][maxTapCount + 4]float64
}

// fitPredictor returns a predictor of values[start:end] that uses the best number of leading lags, and
// an estimate of its bits per sample, up to a constant. lags[0] must be groupLength.
func (f *fitter) fitPredictor(values []int64, start, end int, lags []int) (p predictor, costBits float64) {
	tapCount := len(lags) * groupLength
	observationCount := f.sumProducts(values, start, end, lags)
	energy := f.products[tapCount][tapCount]
	f.factorProducts(tapCount)

	// Each element of the factor's last row is the part of the error that its tap removes.
	costBits = math.Inf(1)
	for i := range lags {
		for _, gain := range f.products[tapCount][i*groupLength:][:groupLength] {
			energy -= gain * gain
		}
		overfitBits := math.Log2E / float64(min(observationCount, end-start))
		groupBits := minGroupGainBits + groupLength*(overfitBits+coefficientBits/float64(end-start))
		if cost := math.Log2(max(energy, 1e-30))/2 + float64(i+1)*groupBits; cost < costBits {
			costBits, p.groupCount = cost, i+1
		}
		p.groups[i].lag = lags[i]
	}
	f.solveCoefficients(&p, tapCount)
	return p, costBits
}

// sumProducts sets f.products from observations that are spread over values[start:end].
func (f *fitter) sumProducts(values []int64, start, end int, lags []int) (observationCount int) {
	clear(f.products[:])
	observationCount = batchLength * min(1+(end-start)/(4*batchLength), maxBatchCount)
	for first := 0; first < observationCount; first += batchLength {
		for column := range batchLength {
			// Multiples of the golden ratio are even, and share no period with the samples.
			fraction := uint64(uint32(first+column) * 0x9e3779b9)
			f.observeValue(column, values, start+int(fraction*uint64(end-start)>>32), lags)
		}
		for i := range len(lags)*groupLength + 1 {
			for j := 0; j <= i; j += 4 {
				addFourProducts((*[4]float64)(f.products[i][j:]), &f.batch[i], (*[4][batchLength]float64)(f.batch[j:]))
			}
		}
	}
	return observationCount
}

// observeValue fills a column of f.batch. Values are relative to the newest tap, which keeps a large
// offset from consuming the precision. They are divided by their local variation, because the cost of
// an error is relative to its neighbours: an earthquake must not outweigh the quiet hours around it.
func (f *fitter) observeValue(column int, values []int64, index int, lags []int) {
	newest := values[index-1]
	variation := uint64(groupLength)
	for _, lag := range lags {
		group := (*[groupLength]int64)(values[index-lag:])
		for j := 2; j < groupLength; j++ {
			variation += encodeZigzag(group[j] - group[j-2])
		}
	}
	weight := 1 / float64(max(variation, uint64(len(lags))*encodeZigzag(values[index]-values[index-2])))
	for i, lag := range lags {
		rows := (*[groupLength][batchLength]float64)(f.batch[i*groupLength:])
		for j, value := range (*[groupLength]int64)(values[index-lag:]) {
			rows[j][column] = weight * float64(value-newest)
		}
	}
	f.batch[newestTap][column] = weight * float64(newest)
	f.batch[len(lags)*groupLength][column] = weight * float64(values[index]-newest)
}

func addFourProducts(sums *[4]float64, row *[batchLength]float64, others *[4][batchLength]float64) {
	a, b, c, d := sums[0], sums[1], sums[2], sums[3]
	for i, value := range row {
		a += value * others[0][i]
		b += value * others[1][i]
		c += value * others[2][i]
		d += value * others[3][i]
	}
	*sums = [4]float64{a, b, c, d}
}

// factorProducts replaces f.products with its Cholesky factor, whose diagonal it stores inverted. A tap
// that depends linearly on earlier ones gets a zero there, and thus a coefficient of zero.
func (f *fitter) factorProducts(tapCount int) {
	for i := range tapCount + 1 {
		row := &f.products[i]
		for j := range i + 1 {
			sum := row[j]
			for k := range j {
				sum -= row[k] * f.products[j][k]
			}
			switch {
			case j < i:
				row[j] = sum * f.products[j][j]
			case sum > 1e-12*row[j]:
				row[j] = 1 / math.Sqrt(sum)
			default:
				row[j] = 0
			}
		}
	}
}

// solveCoefficients sets the coefficients of p from the factor of tapCount taps.
func (f *fitter) solveCoefficients(p *predictor, tapCount int) {
	const one = 1 << fractionBits
	var solution [maxTapCount]float64
	newestCorrection := int64(one) // undoes the subtraction in observeValue
	for i := p.groupCount*groupLength - 1; i >= 0; i-- {
		sum := f.products[tapCount][i]
		for j := i + 1; j < p.groupCount*groupLength; j++ {
			sum -= f.products[j][i] * solution[j]
		}
		// Rounding here lets the remaining coefficients compensate for it.
		coefficient := int64(math.Round(one * sum * f.products[i][i]))
		solution[i] = float64(coefficient) / one
		p.groups[i/groupLength].coefficients[i%groupLength] = coefficient
		if i != newestTap {
			newestCorrection -= coefficient
		}
	}
	p.groups[0].coefficients[newestTap] += newestCorrection
}
