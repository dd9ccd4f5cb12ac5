package jpeg

import "math/bits"

// The first context of each group. The comments give the dimensions of a group and their sizes.
const (
	interiorContexts    = 0                          // band 4, density 16, magnitude 32
	edgeContexts        = interiorContexts + 4*16*32 // kind 4, prediction 8, magnitude 32
	countContexts       = edgeContexts + 4*8*32      // other count 8, expected count 32
	countOffsetContexts = countContexts + 8*32       // token 8, expected count 32
	lengthContexts      = countOffsetContexts + 8*32 // direction 2, extent 8, expected length 16
	dcContexts          = lengthContexts + 2*8*16    // disagreement 8, magnitude 32
	chromaContexts      = dcContexts + 8*32          // all groups again, for the components after the first

	// codeResidual leaves the last four magnitudes unused.
	dueRestartContext   = chromaContexts - 4
	earlyRestartContext = chromaContexts - 3
	paddingContext      = chromaContexts - 2
)

const (
	firstRowMask    = 0x00000000000000fe
	firstColumnMask = 0x0101010101010100
	interiorMask    = 0xfefefefefefefe00
	interiorCount   = 49
)

var (
	// magnitudeLevels divides a magnitude in 1/32 into about three levels an octave.
	magnitudeLevels = newQuantizer(0, 2, 4, 6, 9, 12, 16, 20, 25, 31, 38, 46, 56, 68, 83, 101, 123, 151, 186, 231, 291, 371, 481, 621, 801)
	// predictionLevels divides the magnitude of a prediction in 1/16.
	predictionLevels = newQuantizer(0, 1, 3, 5, 8, 14, 24, 56)
	countStarts      = [symbolCount]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 13, 17, 22, 28, 35, 42}
	countTokens      = newQuantizer(countStarts[:]...)

	// interiorPositions is in zigzag order.
	interiorPositions = func() (positions [interiorCount]uint8) {
		list := positions[:0]
		for _, position := range zigzagPositions {
			if uint64(interiorMask)>>position&1 != 0 {
				list = append(list, position)
			}
		}
		return positions
	}()

	// densities describes the rest of a block, by the index in interiorPositions and the number of
	// coefficients from there on that are not zero.
	densities = func() (table [interiorCount][64]struct{ context, feature uint16 }) {
		bands := newQuantizer(0, 3, 10, 25)
		percentages := newQuantizer(0, 4, 7, 10, 14, 19, 25, 32, 40, 49, 58, 67, 76, 84, 92, 100)
		for index := range int32(interiorCount) {
			positionCount := interiorCount - index
			for count := int32(1); count <= positionCount; count++ {
				table[index][count].context = uint16(interiorContexts + (bands.getLevel(index)*16+percentages.getLevel(100*count/positionCount))*32)
				table[index][count].feature = uint16(96 * count / (positionCount - count + 2))
			}
		}
		return table
	}()
)

// A blockCoder codes one block. The interior, which is all but the first row and column, goes first. With it,
// continuity across the boundaries to the neighbours predicts the two edges, and at last the DC coefficient.
type blockCoder struct {
	*rangeCoder
	*componentModel
	*block
	own          *summary
	neighbours   [neighbourCount]*summary
	firstContext int
	learningRate int64 // 0 if the weights do not learn from this block
	// sums has the projections of the coefficients so far on the boundaries: by direction, parity of the
	// frequency across the boundary, and frequency along it. Odd frequencies change their sign at the far side.
	sums [2][2][8]int32
}

func (b *blockCoder) codeBlock(isFirstRow bool) {
	if b.isDecoding {
		*b.block = block{}
	}
	// Learning takes longer than coding, so after the start only a sample of the blocks takes part.
	b.blockCount++
	if b.blockCount < 600 {
		b.learningRate = 1500
	} else if b.blockCount%11 == 0 {
		b.learningRate = 700
	}
	clear(b.own.magnitudes[:])
	b.codeCount()
	b.codeInterior()
	b.codeEdge(above)
	b.codeEdge(left)
	b.codeDC(isFirstRow)
	b.completeSummary()
}

// codeCount codes the number of interior coefficients that are not zero.
func (b *blockCoder) codeCount() {
	n := &b.neighbours
	mean := (3*n[above].meanCount + 3*n[left].meanCount + 2*n[aboveRight].meanCount) >> 3
	expected := (mean + 8*(n[above].count+n[left].count)) >> 1
	level := int(min(expected>>5+7, 31))
	if expected < 128 {
		level = magnitudeLevels.getLevel(expected) * 11 >> 4
	}
	otherLevel := min((countTokens.getLevel(n[otherComponent].count)+1)>>1, 7)
	if b.firstContext != chromaContexts {
		otherLevel = min(bits.Len32(uint32(abs(n[above].count-n[left].count))>>1), 3)
	}
	count := uint32(bits.OnesCount64(b.mask & interiorMask))
	token := b.codeSymbol(b.firstContext+countContexts+otherLevel*32+level, uint32(countTokens.getLevel(int32(count))))
	if start := countStarts[token]; token < 8 {
		count = start
	} else {
		count = min(start+b.codeSymbol(b.firstContext+countOffsetContexts+int(token-8)*32+level, count-start), interiorCount)
	}
	b.own.count = int32(count)
	b.own.meanCount = (16*b.own.count + 2*mean) / 3
}

func (b *blockCoder) codeInterior() {
	n, own, coder := &b.neighbours, &b.own.magnitudes, b.rangeCoder
	for index, remaining := 0, b.own.count; remaining > 0 && index < interiorCount; index++ {
		position := int(interiorPositions[index] & 63)
		at, density := magnitudeOffset+position, densities[index][remaining&63]
		var f features
		f[0] = int32(own[at-1]+own[at-8]) << 4
		f[1] = int32(own[at-9]+own[at-2]+own[at-16]+own[at-7]+own[magnitudeOffset+(position+7)&63]) << 3
		f[2] = int32(n[above].magnitudes[at]+n[left].magnitudes[at]) << 4
		f[3] = int32(n[above].averages[position]+2*n[left].averages[position]+n[aboveRight].averages[position]) >> 2
		f[4] = int32(n[above].averages[position+1]+n[left].averages[position+1]+n[above].averages[position+8]+n[left].averages[position+8]) >> 2
		f[5] = int32(n[otherComponent].magnitudes[at]) << 4
		f[6] = int32(density.feature)
		expected := b.weights[position].predictMagnitude(&f)

		// The raw bits of the token are followed by a sign, unless the value is zero.
		value := int32(b.values[position])
		magnitude := abs(value)
		token := coder.codeSymbol(b.firstContext+int(density.context)+magnitudeLevels.getLevel(expected), uint32(tokens.getLevel(magnitude))) % symbolCount
		signBits := (token + 15) >> 4
		if bitCount := tokenBits[token] + uint(signBits); coder.isDecoding {
			raw := int32(coder.rawInput.readBits(bitCount))
			magnitude = int32(tokenStarts[token]) + raw>>1
			value = applySign(magnitude, -(raw & 1))
			b.values[position] = int16(value)
			b.mask |= uint64(signBits) << position
		} else {
			coder.rawOutput.AppendBits((uint32(magnitude)-tokenStarts[token])<<1|uint32(value)>>31, bitCount)
		}

		own[at] = uint16(min(magnitude, 255))
		remaining -= int32(signBits)
		b.sums[above][position>>3&1][position&7] += value * b.projections[above][position]
		b.sums[left][position&1][position>>3] += value * b.projections[left][position]
		if b.learningRate != 0 {
			b.weights[position].learnMagnitude(&f, expected, magnitude, b.learningRate)
		}
	}
}

// applySign returns value if sign is 0, and its negative if sign is -1.
func applySign(value, sign int32) int32 { return (value ^ sign) - sign }

// codeEdgeLength codes the highest frequency of an edge whose coefficient is not zero.
func (b *blockCoder) codeEdgeLength(direction int) int {
	n, interior := &b.neighbours, b.mask&interiorMask
	length, interiorExtent := (bits.Len64(b.mask&firstColumnMask|1)-1)>>3, (bits.Len64(interior|1)-1)>>3
	if direction == above {
		interior |= interior >> 32
		interior |= interior >> 16
		length, interiorExtent = bits.Len64(b.mask&firstRowMask|1)-1, bits.Len8(uint8(interior|interior>>8)|1)-1
	}
	expected := (3*n[direction].lengths[direction] + 2*n[1-direction].lengths[direction] +
		n[aboveRight].lengths[direction] + 2*n[otherComponent].lengths[direction] + 3) >> 2
	length = int(b.codeSymbol(b.firstContext+lengthContexts+(direction*8+interiorExtent)*16+int(expected), uint32(length)) & 7)
	b.own.lengths[direction] = int32(length)
	return length
}

// codeEdge codes the AC coefficients of the first row or column, from the highest frequency.
func (b *blockCoder) codeEdge(direction int) {
	direction &= 1
	n, own, sums := &b.neighbours, &b.own.magnitudes, &b.sums[direction]
	across, along := n[direction], n[1-direction]
	stride, inwardStride := 1, 8
	if direction == left {
		stride, inwardStride = 8, 1
	}
	length, recentError := b.codeEdgeLength(direction)&7, int32(0)
	for frequency := length; frequency > 0; frequency-- {
		position, r := frequency*stride&63, &b.regressions[direction][frequency]
		at := magnitudeOffset + position
		discontinuity := across.boundaries[direction][frequency] - sums[0][frequency] - sums[1][frequency]
		estimate := int32(min(max(int64(discontinuity)*b.reciprocals[position]>>16, -1<<15), 1<<15)) // in 1/16
		prediction := estimate * r.factor / 256
		inward := position + inwardStride
		var f features
		f[0] = int32(2*own[magnitudeOffset+inward&63]+own[magnitudeOffset+(inward+inwardStride)&63]+own[magnitudeOffset+(inward+stride)&63]) << 3
		f[1] = recentError << 4
		f[2] = int32(across.magnitudes[at]) << 5
		f[3] = int32(across.averages[position]+2*along.averages[position]+n[aboveRight].averages[position]) >> 2
		f[4] = min(abs(estimate), 4000)
		f[5] = int32(n[otherComponent].magnitudes[at]) << 4
		f[6] = 24 + 4*b.own.count
		expected := b.weights[position].predictMagnitude(&f)

		kind := 2 * min(frequency-1, 1)
		if frequency == length { // the value cannot be zero
			kind++
		}
		context := b.firstContext + edgeContexts + (kind*8+predictionLevels.getLevel(abs(prediction)))*32
		value, errorMagnitude := b.codeResidual(position, context, prediction, expected)

		own[at] = uint16(min(errorMagnitude, 255))
		recentError = recentError>>1 + int32(own[at])
		b.mask |= uint64(uint32(value|-value)>>31) << position
		sums[0][frequency] += value * b.projections[direction][position]
		b.sums[1-direction][frequency&1][0] += value * b.projections[1-direction][position]
		if b.learningRate != 0 {
			b.weights[position].learnMagnitude(&f, expected, errorMagnitude, b.learningRate)
			r.addSample(estimate, 16*value, expected)
		}
	}
}

func (b *blockCoder) codeDC(isFirstRow bool) {
	n, own := &b.neighbours, b.own.magnitudes[magnitudeOffset:]
	estimateDC := func(direction int) int32 { // in 1/16
		discontinuity := n[direction].boundaries[direction][0] - b.sums[direction][0][0] - b.sums[direction][1][0]
		return discontinuity / (b.projections[direction][0] / 16)
	}
	fromAbove, fromLeft := estimateDC(above), estimateDC(left)
	if isFirstRow {
		fromAbove = fromLeft
	}
	// The boundary whose other frequencies were predicted better has more weight.
	aboveError, leftError := int32(own[1]+own[2]), int32(own[8]+own[16])
	prediction := fromAbove + (fromLeft-fromAbove)*(aboveError+4)/(aboveError+leftError+8)
	mean := (3*n[above].dcError + 3*n[left].dcError + 2*n[aboveRight].dcError) >> 3
	expected := (3*mean + 8*(aboveError+leftError) + 4*b.own.count) >> 2
	disagreement := min(bits.Len32(uint32(abs(fromAbove-fromLeft))>>4), 5) + 2
	if disagreement == 2 { // the estimates agree, so the rounding of the prediction matters more
		disagreement = int(abs((prediction+8)&15-8)) / 3
	}
	value, errorMagnitude := b.codeResidual(0, b.firstContext+dcContexts+disagreement*32, prediction, expected)
	b.own.dcError = (32*min(errorMagnitude, 255) + 3*mean) >> 2
	b.sums[above][0][0] += value * b.projections[above][0]
	b.sums[left][0][0] += value * b.projections[left][0]
}

// codeResidual codes a coefficient, given its prediction in 1/16 and the expected magnitude of the error in 1/32.
func (b *blockCoder) codeResidual(position, context int, prediction, expected int32) (value, errorMagnitude int32) {
	// Errors are mirrored by sign, so that their skew has the same direction for all predictions.
	sign := prediction >> 31
	rounded := applySign((abs(prediction)+8)>>4, sign)
	if position == 0 {
		sign = (prediction - 16*rounded) >> 31
	}
	level, shift := magnitudeLevels.getLevel(expected), uint(0)
	if level >= 20 {
		shift = uint(min(bits.Len32(uint32(expected))-8, 4))
		level = 18 + 2*int(shift) + int(expected>>(shift+6)&1)
	}
	coefficient := &b.values[position&63]
	residual := applySign(int32(*coefficient-int16(rounded)), ^sign)
	residual = applySign(decodeZigzag(b.codeNumber(context+level, encodeZigzag(residual), shift)), ^sign)
	*coefficient = int16(rounded + residual)
	return int32(*coefficient), abs(residual)
}

// encodeZigzag maps 0, -1, 1, -2 to 0, 1, 2, 3.
func encodeZigzag(value int32) uint32  { return uint32(value<<1 ^ value>>31) }
func decodeZigzag(number uint32) int32 { return int32(number>>1) ^ -int32(number&1) }

func (b *blockCoder) completeSummary() {
	own, aboveAverages, leftAverages := b.own, &b.neighbours[above].averages, &b.neighbours[left].averages
	for frequency := range 8 {
		own.boundaries[above][frequency] = b.sums[above][0][frequency] - b.sums[above][1][frequency]
		own.boundaries[left][frequency] = b.sums[left][0][frequency] - b.sums[left][1][frequency]
	}
	// Each average is (2*magnitude + 3*above + 3*left) / 8. Four are computed at a time.
	for position := 0; position <= 60; position += 4 {
		neighbourSum := loadLanes(aboveAverages[position:position+4]) + loadLanes(leftAverages[position:position+4])
		magnitudes := loadLanes(own.magnitudes[magnitudeOffset:][position : position+4])
		storeLanes(own.averages[position:position+4], magnitudes<<3+neighbourSum*3>>3&0x1fff1fff1fff1fff)
	}
}

// The compiler turns each of these into one memory access.
func loadLanes(values []uint16) uint64 {
	lanes := (*[4]uint16)(values)
	return uint64(lanes[0]) | uint64(lanes[1])<<16 | uint64(lanes[2])<<32 | uint64(lanes[3])<<48
}

func storeLanes(values []uint16, word uint64) {
	lanes := (*[4]uint16)(values)
	lanes[0], lanes[1], lanes[2], lanes[3] = uint16(word), uint16(word>>16), uint16(word>>32), uint16(word>>48)
}
