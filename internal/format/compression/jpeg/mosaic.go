package jpeg

import (
	"math/bits"
	"slices"
)

const (
	tapCount = 12
	// Each band of columns has its own weights, because a run starts at an unknown column, so that the
	// colours of the mosaic change somewhere within what the model takes for a row.
	bandSamples = 1 << 10
	// historyMargin is how far the taps reach beyond two rows.
	historyMargin = 8
)

// A mosaicModel predicts the samples of a raw image, which a camera stores as differences from an earlier
// sample of the same row. Their absolute values are unknown to a run, so the model works on levels: sums
// of the differences that slowly decay. Neighbours predict levels nearly as well as they predict samples.
type mosaicModel struct {
	rowSamples, lag int
	// history has two rows and a margin before index, which is that of the next sample.
	history            []mosaicSample
	index, row, column int
	weights            [][tapCount]int32 // in 1/65,536, by band and colour
}

type mosaicSample struct{ level, meanError int32 } // both in 1/16

func (m *mosaicModel) startRun(rowSamples, lag int) {
	index := 2*rowSamples + historyMargin
	weightCount := 4 * (rowSamples/bandSamples + 1)
	*m = mosaicModel{
		rowSamples: rowSamples, lag: lag, index: index,
		history: slices.Grow(m.history[:0], 2*index)[:2*index], weights: slices.Grow(m.weights[:0], weightCount)[:weightCount],
	}
	clear(m.history)
	clear(m.weights)
}

func (m *mosaicModel) codeDifference(coder *rangeCoder, difference int16) int16 {
	// Element 4 of each window is in the sample's column.
	own := (*[5]mosaicSample)(m.history[m.index-4:])
	first := (*[7]mosaicSample)(m.history[m.index-m.rowSamples-4:])
	second := (*[7]mosaicSample)(m.history[m.index-2*m.rowSamples-4:])
	base := own[2].level
	taps := [tapCount]int32{
		own[0].level - base, second[4].level - base, second[2].level - base, second[6].level - base,
		own[3].level - own[1].level, own[3].level - second[3].level, second[5].level - second[3].level,
		first[4].level - first[2].level, first[6].level - first[4].level, first[5].level - first[3].level, first[3].level - first[1].level,
		base >> 4,
	}
	colour := m.row&1*2 + m.column&1
	weights := &m.weights[m.column/bandSamples*4+colour]
	sum := int64(0)
	for i, tap := range &taps {
		sum += int64(tap) * int64(weights[i])
	}
	previous := own[4-m.lag].level
	previous -= (previous + 16) >> 5
	prediction := int16((base + int32(sum>>16) - previous + 8) >> 4)

	expected := (3*own[2].meanError + own[3].meanError + first[5].meanError + 2*second[4].meanError + second[6].meanError) >> 3
	octave := bits.Len32(uint32(expected + 16))
	context := 8*octave + int((expected+16)>>(octave-4)&7)
	number := coder.codeNumber(context, encodeZigzag(int32(difference-prediction)), uint(min(max(octave-7, 0), 12))) & 0xffff
	residual := decodeZigzag(number)
	difference = prediction + int16(residual)
	own[4] = mosaicSample{previous + 16*int32(difference), (16*int32(number) + 3*expected) >> 2}

	if m.column&6 == 0 { // a step of normalized least mean squares
		norm := 8*int64(expected)*int64(expected) + 2048
		for _, tap := range &taps {
			norm += int64(tap) * int64(tap)
		}
		step := int64(residual) << 31 / norm
		for i, tap := range &taps {
			weights[i] += int32((step*int64(tap) + 1<<15) >> 16)
		}
	}
	m.advanceSample()
	return difference
}

func (m *mosaicModel) advanceSample() {
	m.index++
	if m.index == len(m.history) {
		m.index = copy(m.history, m.history[m.index/2:])
	}
	m.column++
	if m.column == m.rowSamples {
		m.column = 0
		m.row++
	}
}
