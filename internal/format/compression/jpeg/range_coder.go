package jpeg

import (
	"encoding/binary"
	"math"
	"math/bits"

	"courier/internal/format/compression/bitstream"
)

const (
	symbolCount  = 16
	contextCount = 1 << 13
	// The frequencies of a distribution add up to 2^frequencyBits, and each is at least minFrequency.
	frequencyBits = 15
	minFrequency  = 2
	// A symbol adds countIncrement to its count. The counts decay once their sum exceeds maxTotalCount.
	countIncrement     = 8
	maxTotalCount      = 16000
	maxRebuildInterval = 200
)

var initialCounts = [symbolCount]uint16{6, 5, 4, 3, 2, 2, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0}

// A distribution counts the symbols of one context, and rebuilds its frequencies at growing intervals.
type distribution struct {
	// cumulative has a little-endian uint16 for the start of each symbol and for the end of the last.
	cumulative          [2 * (symbolCount + 1)]byte
	counts              [symbolCount]uint16
	remaining, interval uint16 // in symbols; both are 0 before the first use
}

func (d *distribution) getRange(symbol uint32) (start, frequency uint32) {
	pair := binary.LittleEndian.Uint32(d.cumulative[2*symbol:])
	return pair & 0xffff, pair>>16 - pair&0xffff
}

// findSymbol returns the symbol whose range has target. It compares four starts in each subtraction.
func (d *distribution) findSymbol(target uint64) uint32 {
	const lanes, signs = 0x0001000100010001, 0x8000800080008000
	target = target*lanes | signs
	return uint32(bits.OnesCount64((target-binary.LittleEndian.Uint64(d.cumulative[0:]))&signs|
		(target-binary.LittleEndian.Uint64(d.cumulative[8:]))&signs>>1|
		(target-binary.LittleEndian.Uint64(d.cumulative[16:]))&signs>>2|
		(target-binary.LittleEndian.Uint64(d.cumulative[24:]))&signs>>3) - 1)
}

// A rangeCoder codes symbols with adaptive distributions, and raw bits in a second stream. Each code method
// encodes its argument or, if isDecoding, ignores it. It returns the value either way, so that one model
// serves both directions. The decoder accepts any input, and reads zeros after its end.
type rangeCoder struct {
	isDecoding bool
	low, width uint64 // of the current range; the decoder's low is the code minus the start of the range

	symbolOutput          []byte
	rawOutput             bitstream.Appender
	symbolInput, rawInput bitReader

	distributions [contextCount]distribution
}

type bitReader struct {
	data      []byte // a copy of the input, followed by 8 zeros
	bitOffset uint
	bitCount  uint // of the input
}

func (r *bitReader) loadInput(input []byte) {
	*r = bitReader{data: binary.BigEndian.AppendUint64(append(r.data[:0], input...), 0), bitCount: 8 * uint(len(input))}
}

func (r *bitReader) readBits(bitCount uint) uint32 {
	window := peekBits(r.data, min(r.bitOffset, r.bitCount))
	r.bitOffset += bitCount
	return uint32(window >> 1 >> (^bitCount & 63))
}

func (c *rangeCoder) startEncoding() {
	c.isDecoding = false
	c.symbolOutput = c.symbolOutput[:0]
	c.rawOutput.Reset()
	c.low, c.width = 0, math.MaxUint64
	clear(c.distributions[:])
}

func (c *rangeCoder) finishEncoding() (symbols, rawBits []byte) {
	c.symbolOutput = binary.BigEndian.AppendUint64(c.symbolOutput, c.low)
	return c.symbolOutput, c.rawOutput.TakeBytes()
}

func (c *rangeCoder) startDecoding(symbols, rawBits []byte) {
	c.isDecoding = true
	c.symbolInput.loadInput(symbols)
	c.rawInput.loadInput(rawBits)
	c.low, c.width = peekBits(c.symbolInput.data, 0), math.MaxUint64
	c.symbolInput.bitOffset = 64
	clear(c.distributions[:])
}

func (c *rangeCoder) codeSymbol(context int, symbol uint32) uint32 {
	d := &c.distributions[context]
	if d.remaining == 0 {
		c.rebuildDistribution(context)
	}
	d.remaining--
	unit := c.width >> frequencyBits
	if c.isDecoding {
		symbol = d.findSymbol(c.low / unit)
	}
	symbol %= symbolCount
	d.counts[symbol] += countIncrement
	start, frequency := d.getRange(symbol)
	offset := unit * uint64(start)
	c.width = unit * uint64(frequency)
	if c.isDecoding {
		c.low -= offset
	} else {
		c.low += offset
		if c.low < offset {
			c.propagateCarry()
		}
	}
	if c.width < 1<<32 {
		c.shiftWord()
	}
	return symbol
}

func (c *rangeCoder) propagateCarry() {
	for i := len(c.symbolOutput) - 1; ; i-- {
		c.symbolOutput[i]++
		if c.symbolOutput[i] != 0 {
			return
		}
	}
}

func (c *rangeCoder) shiftWord() {
	c.width <<= 32
	if c.isDecoding {
		c.low = c.low<<32 | uint64(c.symbolInput.readBits(32))
		return
	}
	c.symbolOutput = binary.BigEndian.AppendUint32(c.symbolOutput, uint32(c.low>>32))
	c.low <<= 32
}

func (c *rangeCoder) rebuildDistribution(context int) {
	d := &c.distributions[context]
	if d.interval == 0 {
		d.counts = c.chooseInitialCounts(context)
	}
	totalCount := uint32(0)
	for _, count := range &d.counts {
		totalCount += uint32(count)
	}
	scale, sum := (1<<frequencyBits-symbolCount*minFrequency)<<16/totalCount, uint32(0)
	for symbol, count := range &d.counts {
		binary.LittleEndian.PutUint16(d.cumulative[2*symbol:], uint16(sum*scale>>16)+uint16(minFrequency*symbol))
		sum += uint32(count)
	}
	binary.LittleEndian.PutUint16(d.cumulative[2*symbolCount:], 1<<frequencyBits)
	if totalCount > maxTotalCount {
		for symbol := range d.counts {
			d.counts[symbol] -= d.counts[symbol] / 4
		}
	}
	d.interval = min(d.interval+d.interval/2+2, maxRebuildInterval)
	d.remaining = d.interval
}

// chooseInitialCounts starts a new context from an adjacent one, which expects a similar magnitude.
func (c *rangeCoder) chooseInitialCounts(context int) (counts [symbolCount]uint16) {
	source := &c.distributions[max(context-1, 0)]
	if next := &c.distributions[(context+1)%contextCount]; next.interval > source.interval {
		source = next
	}
	if source.interval <= 4 {
		return initialCounts
	}
	for symbol := range uint32(symbolCount) {
		_, frequency := source.getRange(symbol)
		counts[symbol] = uint16((frequency + 200) >> 8)
	}
	return counts
}

func (c *rangeCoder) codeFlag(context int, flag bool) bool {
	symbol := uint32(0)
	if flag {
		symbol = 1
	}
	return c.codeSymbol(context, symbol) != 0
}

func (c *rangeCoder) codeBits(value uint32, bitCount uint) uint32 {
	if c.isDecoding {
		return c.rawInput.readBits(bitCount)
	}
	c.rawOutput.AppendBits(value, bitCount)
	return value
}

// A token is a symbol that stands for a range of numbers, in which raw bits select one.
var (
	tokenStarts = [symbolCount]uint32{0, 1, 2, 3, 4, 5, 6, 7, 9, 11, 15, 19, 27, 43, 75, 139}
	tokenBits   = [symbolCount]uint{0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, 4, 5, 6, 17}
	tokens      = newQuantizer(tokenStarts[:]...)
)

// codeNumber codes value>>shift as a token, and the rest as raw bits. The value has at most 17 bits.
func (c *rangeCoder) codeNumber(context int, value uint32, shift uint) uint32 {
	shift &= 15
	token := c.codeSymbol(context, uint32(tokens.getLevel(int32(value>>shift)))) % symbolCount
	start, bitCount := tokenStarts[token]<<shift, tokenBits[token]+shift
	if c.isDecoding {
		return start + c.rawInput.readBits(bitCount)
	}
	c.rawOutput.AppendBits(value-start, bitCount)
	return value
}

// A quantizer maps a number to a level: the index of the last start that does not exceed it.
type quantizer [1024]uint8

func newQuantizer(starts ...uint32) (q quantizer) {
	for level, start := range starts {
		for value := int(start); value < len(q); value++ {
			q[value] = uint8(level)
		}
	}
	return q
}

func (q *quantizer) getLevel(value int32) int { return int(q[min(uint32(value), uint32(len(q)-1))]) }
