package jpeg

import "slices"

// A summary is what later blocks need to know about a block.
type summary struct {
	// magnitudes has the magnitude of each coefficient, up to 255, at magnitudeOffset + position. For the
	// first row and column it is that of the prediction's error.
	magnitudes [magnitudeOffset + 64]uint16
	averages   [64 + 8]uint16 // by position: a decaying mean of the magnitudes of this and earlier blocks, in 1/32
	boundaries [2][8]int32    // the spectra of the bottom and the right boundary
	count      int32          // of the interior coefficients that are not zero
	meanCount  int32          // a decaying mean of count, in 1/16
	lengths    [2]int32       // of the first row and column, up to the last coefficient that is not zero
	dcError    int32          // a decaying mean of the error of the DC prediction, in 1/32
}

// magnitudeOffset puts two rows of zeros above a block.
const magnitudeOffset = 16

// The indexes of a block's neighbours. The first two are also the directions of its first row and column,
// which border on those neighbours.
const (
	above = iota
	left
	aboveRight
	otherComponent // the last block of the previous component; for the first component, the second block to the left
	neighbourCount
)

// boundaryWeights is what each frequency adds to the value at the boundary of a block, in 1/64.
var boundaryWeights = [8]int32{64, 93, 92, 86, 76, 62, 44, 24}

// A componentModel is what the model has learned about one component in the current run.
type componentModel struct {
	weights     [64]weights  // by position
	projections [2][64]int32 // by direction and position: the quantizer times the boundary weight
	reciprocals [64]int64    // 2^14 over the quantizer
	regressions [2][8]regression
	blockCount  int
}

// A model predicts blocks from their neighbours. It treats the MCUs as one sequence, in which left is the
// previous MCU and above is mcusPerRow earlier. So it need not know at which column, row or DC value a run starts.
type model struct {
	rangeCoder
	mosaic     mosaicModel // replaces the fields after header in a lossless scan
	light      *lightModel // nil until its first use
	isLight    bool        // light replaces components and summaries, except in a lossless scan
	header     *header
	components [maxComponentCount]componentModel
	// summaries is a ring buffer for one row and one MCU, in which the current MCU starts at ringIndex.
	summaries []summary
	ringIndex int
	// neighbourOffsets is relative to ringIndex, for each block of an MCU.
	neighbourOffsets [maxBlocksPerMCU][neighbourCount]int
	mcuCount         int
}

func (m *model) selectModel(isLight bool) {
	if m.isLight = isLight; isLight && m.light == nil {
		m.light = &lightModel{}
	}
}

// isRunLight reports whether the light model codes the current run.
func (m *model) isRunLight() bool { return m.isLight && !m.header.isLossless }

func (m *model) startRun(h *header) {
	m.header, m.ringIndex, m.mcuCount = h, 0, 0
	if h.isLossless {
		m.mosaic.startRun(h.mcusPerRow*len(h.components), len(h.components))
		return
	}
	summaryCount := (h.mcusPerRow + 1) * len(h.blockComponents)
	if m.isLight {
		m.light.startRun(h, summaryCount)
	} else {
		m.summaries = slices.Grow(m.summaries[:0], summaryCount)[:summaryCount]
		clear(m.summaries)
	}
	firstBlock := 0
	for i := range h.components {
		c := &h.components[i]
		m.components[i].resetState(c)
		m.locateNeighbours(c, firstBlock)
		firstBlock += c.width * c.height
	}
}

func (state *componentModel) resetState(c *component) {
	*state = componentModel{}
	for position, quantizer := range c.quantizers {
		state.weights[position] = initialWeights
		state.projections[above][position] = quantizer * boundaryWeights[position/8]
		state.projections[left][position] = quantizer * boundaryWeights[position%8]
		state.reciprocals[position] = 1 << 14 / int64(quantizer)
	}
	for frequency := range 8 {
		state.regressions[above][frequency].factor = initialFactor
		state.regressions[left][frequency].factor = initialFactor
	}
}

// locateNeighbours sets neighbourOffsets for the blocks of c, which start at firstBlock in an MCU.
func (m *model) locateNeighbours(c *component, firstBlock int) {
	getOffset := func(x, y int) int {
		if x >= c.width && y >= 0 { // that block is not coded yet
			x -= 2
		}
		mcuOffset := 0
		if y < 0 {
			y += c.height
			mcuOffset = -m.header.mcusPerRow
		}
		for ; x < 0; x += c.width {
			mcuOffset--
		}
		return (mcuOffset+x/c.width)*len(m.header.blockComponents) + firstBlock + y*c.width + x%c.width
	}
	for index := range c.width * c.height {
		x, y := index%c.width, index/c.width
		offsets := [neighbourCount]int{above: getOffset(x, y-1), left: getOffset(x-1, y), aboveRight: getOffset(x+1, y-1), otherComponent: firstBlock - 1}
		if firstBlock == 0 {
			offsets[otherComponent] = getOffset(x-2, y)
		}
		m.neighbourOffsets[firstBlock+index] = offsets
	}
}

func (m *model) codeMCU(blocks []block) {
	if m.header.isLossless {
		for i := range blocks {
			blocks[i].values[0] = m.mosaic.codeDifference(&m.rangeCoder, blocks[i].values[0])
		}
		return
	}
	for i, componentIndex := range m.header.blockComponents {
		b := blockCoder{rangeCoder: &m.rangeCoder, componentModel: &m.components[componentIndex], block: &blocks[i], own: &m.summaries[m.ringIndex+i]}
		for neighbour, offset := range &m.neighbourOffsets[i] {
			index := m.ringIndex + offset
			if index < 0 {
				index += len(m.summaries)
			}
			b.neighbours[neighbour] = &m.summaries[index]
		}
		if componentIndex > 0 {
			b.firstContext = chromaContexts
		}
		b.codeBlock(m.mcuCount < m.header.mcusPerRow)
	}
	m.advanceMCU()
}

func (m *model) advanceMCU() {
	m.mcuCount++
	m.ringIndex += len(m.header.blockComponents)
	if m.ringIndex > m.header.mcusPerRow*len(m.header.blockComponents) {
		m.ringIndex = 0
	}
}
