package jpeg

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The first context of each group of the light model. The comments give the dimensions of a group and their sizes.
const (
	lightACContexts     = 0                       // band 15, activity 16
	lightDCContexts     = lightACContexts + 15*16 // magnitude 16
	lightChromaContexts = lightDCContexts + 16    // both groups again, for the components after the first
)

const (
	// windowWeights has a weight for each of the next eight coefficients, the first in its highest byte.
	windowWeights   = 0x0503020101010202
	initialActivity = 23
)

var (
	lightActivityLevels = newQuantizer(0, 4, 9, 15, 24, 36, 51, 70, 95, 128, 170, 225, 297)
	lightErrorLevels    = newQuantizer(0, 6, 10, 15, 21, 29, 39, 52, 69, 92, 124, 168, 232, 330, 480, 720)
	lightBands          = newQuantizer(1, 2, 3, 4, 5, 6, 8, 10, 11, 13, 15, 17, 19, 22, 25)

	// symbolActivities grows with the size of a symbol's value, and falls with the zeros before it.
	symbolActivities = func() (activities [256]uint8) {
		for symbol := range activities {
			activities[symbol] = uint8(max(36*(symbol&15)/(4+symbol>>4)-2, 0))
		}
		return activities
	}()
)

// A lightSummary is what later blocks need to know about a block.
type lightSummary struct {
	sizes      [64 + 8]byte // by zigzag index: the number of bits of the coefficient
	boundaries [2]int32     // the mean values of the bottom and the right boundary, in 1/256 of the DC quantizer
	dcError    int32        // a decaying mean of the error of the DC prediction, in 1/16
}

// A lightModel codes the AC symbols of a scan as they are, each in a context of its position and of the sizes around it. It
// copies their values, and learns nothing. No context depends on an entropy coder, so a table codes each one's stream at once.
type lightModel struct {
	streams   streamCoder
	summaries []lightSummary // a ring buffer, like model.summaries
	blocks    [maxBlocksPerMCU]symbolBlock
	values    valueBits
	// slopes has, by component and direction, what the two lowest frequencies add to a boundary.
	slopes [maxComponentCount][2][2]int32
}

func (l *lightModel) startRun(h *header, summaryCount int) {
	l.summaries = slices.Grow(l.summaries[:0], summaryCount)[:summaryCount]
	clear(l.summaries)
	for i := range h.components {
		quantizers := &h.components[i].quantizers
		for frequency := 1; frequency <= 2; frequency++ {
			l.slopes[i][above][frequency-1] = 4 * boundaryWeights[frequency] * quantizers[8*frequency] / quantizers[0]
			l.slopes[i][left][frequency-1] = 4 * boundaryWeights[frequency] * quantizers[frequency] / quantizers[0]
		}
	}
}

// codeLightMCU encodes m.light.blocks, or decodes an MCU to w.
func (m *model) codeLightMCU(w *scanWriter) {
	l := m.light
	for i, componentIndex := range m.header.blockComponents {
		b, offsets := &l.blocks[i], &m.neighbourOffsets[i]
		n := lightNeighbourhood{&l.summaries[m.ringIndex+i], l.getSummary(m.ringIndex + offsets[above]), l.getSummary(m.ringIndex + offsets[left])}
		n.own.sizes = [len(n.own.sizes)]byte{}
		firstContext := min(componentIndex, 1) * lightChromaContexts
		if m.isDecoding {
			b.symbolCount = n.readSymbols(&b.symbols, (*[lightChromaContexts]streamCursor)(l.streams.cursors[firstContext:]), l.streams.input)
			b.valueOffset = l.values.bitOffset
		} else {
			n.writeSymbols(b.symbols[:b.symbolCount], (*[lightChromaContexts][]byte)(l.streams.outputs[firstContext:]))
			l.streams.symbolCount += b.symbolCount
		}
		m.codeLightDC(b, n, &l.slopes[componentIndex], firstContext)
		if m.isDecoding {
			w.writeSymbolBlock(b, m.header, componentIndex, &l.values)
		}
	}
	m.advanceMCU()
}

// getSummary takes an index that may be negative.
func (l *lightModel) getSummary(index int) *lightSummary {
	return &l.summaries[index+len(l.summaries)&(index>>(bits.UintSize-1))]
}

type lightNeighbourhood struct{ own, above, left *lightSummary }

// A symbolState is what the earlier symbols of a block say about the next.
type symbolState struct {
	index uint // in zigzag order
	// windowIndex is index without the zeros of the last symbol, so that a decoder need not wait for that one.
	windowIndex uint
	activity    uint // a decaying sum of symbolActivities
}

// getContext weights eight of the neighbours' sizes with one multiplication. The sum may wrap, which costs only bytes.
func (n lightNeighbourhood) getContext(s symbolState) uint8 {
	window := binary.LittleEndian.Uint64(n.above.sizes[s.windowIndex&63:]) + binary.LittleEndian.Uint64(n.left.sizes[s.windowIndex&63:])
	return lightBands[s.index&63]<<4 + lightActivityLevels[(uint(window*windowWeights>>56)+s.activity)%uint(len(lightActivityLevels))]
}

func (n lightNeighbourhood) addSymbol(s symbolState, symbol byte) symbolState {
	index := s.index + uint(symbol>>4)
	n.own.sizes[index&63] = symbol & 15
	return symbolState{index + 1, s.index + 1, s.activity*13>>4 + uint(symbolActivities[symbol])}
}

func (n lightNeighbourhood) writeSymbols(symbols []byte, outputs *[lightChromaContexts][]byte) {
	state := symbolState{1, 1, initialActivity}
	for _, symbol := range symbols {
		stream := &outputs[n.getContext(state)]
		*stream = append(*stream, symbol)
		state = n.addSymbol(state, symbol)
	}
}

// readSymbols reverses writeSymbols.
func (n lightNeighbourhood) readSymbols(symbols *[64]byte, cursors *[lightChromaContexts]streamCursor, input []byte) (symbolCount int) {
	for state := (symbolState{1, 1, initialActivity}); state.index < 64; {
		symbol := cursors[n.getContext(state)].readSymbol(input)
		symbols[symbolCount&63] = symbol
		symbolCount++
		if symbol == symbolEndOfBlock {
			break
		}
		state = n.addSymbol(state, symbol)
	}
	return symbolCount
}

// codeLightDC predicts the DC coefficient from the continuity of the mean value across the boundaries to the neighbours.
func (m *model) codeLightDC(b *symbolBlock, n lightNeighbourhood, slopes *[2][2]int32, firstContext int) {
	var values [6]int32 // by zigzag index
	window := m.light.values.peekBits(b.valueOffset)
	for index := 1; index < len(values); index++ {
		size := uint(n.own.sizes[index])
		values[index], window = int32(decodeValue(window, size)), window<<(size&63)
	}
	aboveOdd, aboveEven := values[2]*slopes[above][0], values[3]*slopes[above][1]
	leftOdd, leftEven := values[1]*slopes[left][0], values[5]*slopes[left][1]
	fromAbove, fromLeft := n.above.boundaries[above]-aboveEven-aboveOdd, n.left.boundaries[left]-leftEven-leftOdd
	if m.mcuCount < m.header.mcusPerRow {
		fromAbove = fromLeft
	}
	prediction := int16((fromAbove + fromLeft + 256) >> 9)

	meanError := (n.above.dcError + n.left.dcError) >> 1
	level := lightErrorLevels.getLevel((2*meanError + abs(fromAbove-fromLeft)>>4 + 15*int32(b.symbolCount)) >> 3)
	shift := uint(max(level-8, 0)) >> 1
	number := encodeZigzag(int32(b.dc - prediction))
	token := m.light.streams.codeSymbol(firstContext+lightDCContexts+level, byte(tokens.getLevel(int32(number>>shift)))) % symbolCount
	start := tokenStarts[token] << shift
	residual := decodeZigzag(start + m.codeBits(number-start, tokenBits[token]+shift))
	b.dc = prediction + int16(residual)

	n.own.dcError = (16*min(abs(residual), 255) + 3*meanError) >> 2
	n.own.boundaries = [2]int32{above: int32(b.dc)<<8 + aboveEven - aboveOdd, left: int32(b.dc)<<8 + leftEven - leftOdd}
}
