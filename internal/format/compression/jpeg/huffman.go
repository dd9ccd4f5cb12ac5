package jpeg

import (
	"encoding/binary"
	"math/bits"

	"courier/internal/format/wire"
)

const (
	maxCodeBits = 16
	lookupBits  = 10
	// An AC symbol is the length of a run of zeros times 16, plus the size in bits of the value after it.
	symbolEndOfBlock = 0x00
	symbolZeroRun    = 0xf0 // 16 zeros
	maxValueBits     = 15
)

// A huffmanEntry is the result of decoding. Its bitCount is 0 for an invalid code.
type huffmanEntry struct{ symbol, bitCount uint8 }

type huffmanCode struct{ value, bitCount uint16 }

type huffmanTable struct {
	codes      [256]huffmanCode // by symbol
	shortCodes [1 << lookupBits]huffmanEntry
	// By length: the first code that is a prefix of longer ones, and what turns a code into an index in symbols.
	codeLimits, indexOffsets [maxCodeBits + 1]int
	symbols                  []byte
}

// readHuffmanTable fails for a table that has two codes for one symbol, since their use could not be restored.
func readHuffmanTable(d *wire.Decoder) *huffmanTable {
	t := &huffmanTable{}
	code := 0
	for index, symbolCount := range d.ReadFixed(maxCodeBits) {
		length := index + 1
		t.indexOffsets[length] = len(t.symbols) - code
		for _, symbol := range d.ReadFixed(int(symbolCount)) {
			if code >= 1<<length || t.codes[symbol].bitCount != 0 {
				d.Failf("invalid Huffman code for symbol %#x", symbol)
				return nil
			}
			t.symbols = append(t.symbols, symbol)
			t.codes[symbol] = huffmanCode{uint16(code), uint16(length)}
			if shift := lookupBits - length; shift >= 0 {
				for suffix := range 1 << shift {
					t.shortCodes[code<<shift+suffix] = huffmanEntry{symbol, uint8(length)}
				}
			}
			code++
		}
		t.codeLimits[length] = code
		code *= 2
	}
	return t
}

// decodeSymbol decodes the code in the highest bits of window.
func (t *huffmanTable) decodeSymbol(window uint64) huffmanEntry {
	entry := t.shortCodes[window>>(64-lookupBits)]
	for length := lookupBits + 1; entry.bitCount == 0 && length <= maxCodeBits; length++ {
		if code := int(window >> (64 - length)); code < t.codeLimits[length] {
			entry = huffmanEntry{t.symbols[code+t.indexOffsets[length]], uint8(length)}
		}
	}
	return entry
}

// peekBits returns at least 57 bits of data, from the highest bit of the result.
func peekBits(data []byte, bitOffset uint) uint64 {
	return binary.BigEndian.Uint64(data[bitOffset/8:]) << (bitOffset % 8)
}

// decodeValue decodes the highest bitCount bits of window. A value is negative if its first bit is 0.
func decodeValue(window uint64, bitCount uint) int16 {
	return int16(window>>1>>(^bitCount&63)) - int16(^(int64(window)>>63)&(1<<(bitCount&63)-1))
}

// A block holds the quantized DCT coefficients of 8 by 8 samples. In a lossless scan, its first value is
// the difference of one sample.
type block struct {
	values [64]int16 // by position
	mask   uint64    // has the bit of each position whose AC coefficient is not zero
}

// readMCU fails for invalid codes, and for valid ones that writeMCU would write in another way.
func (r *scanReader) readMCU(blocks []block, h *header) bool {
	for i, index := range h.blockComponents {
		var isValid bool
		if h.isLossless {
			blocks[i].values[0], isValid = r.readDifference(h.components[index].dcTable)
		} else {
			isValid = r.readBlock(&blocks[i], &h.components[index], &r.previousDC[index])
		}
		if !isValid {
			return false
		}
	}
	return true
}

// readDifference reads a value whose symbol is its size.
func (r *scanReader) readDifference(t *huffmanTable) (difference int16, isValid bool) {
	window := peekBits(r.data, r.bitOffset)
	entry := t.decodeSymbol(window)
	if entry.bitCount == 0 || entry.symbol > maxValueBits {
		return 0, false
	}
	r.bitOffset += uint(entry.bitCount + entry.symbol)
	return decodeValue(window<<(entry.bitCount&63), uint(entry.symbol)), true
}

func (r *scanReader) readBlock(b *block, c *component, previousDC *int16) bool {
	difference, isValid := r.readDifference(c.dcTable)
	if !isValid {
		return false
	}
	*previousDC += difference
	*b = block{}
	b.values[0] = *previousDC
	data, bitOffset, table := r.data, r.bitOffset, c.acTable
	mask := uint64(0)
	for index := 1; index < 64; index++ {
		window := peekBits(data, bitOffset)
		entry := table.decodeSymbol(window)
		if entry.bitCount == 0 {
			return false
		}
		valueBits := uint(entry.symbol & 15)
		bitOffset += uint(entry.bitCount) + valueBits
		if entry.symbol == symbolEndOfBlock {
			break
		}
		index += int(entry.symbol >> 4)
		isValid = valueBits != 0 // a block must not end with a run of zeros
		if index > 63 || !isValid && entry.symbol != symbolZeroRun {
			return false
		}
		if isValid {
			position := zigzagPositions[index] & 63
			b.values[position] = decodeValue(window<<(entry.bitCount&63), valueBits)
			mask |= 1 << position
		}
	}
	r.bitOffset, b.mask = bitOffset, mask
	return isValid
}

func (w *scanWriter) writeMCU(blocks []block, h *header) {
	for i, index := range h.blockComponents {
		if h.isLossless {
			w.AppendBits(h.components[index].dcTable.encodeValue(0, int32(blocks[i].values[0])))
		} else {
			w.writeBlock(&blocks[i], &h.components[index], &w.previousDC[index])
		}
	}
}

func (w *scanWriter) writeBlock(b *block, c *component, previousDC *int16) {
	w.AppendBits(c.dcTable.encodeValue(0, int32(b.values[0]-*previousDC)))
	*previousDC = b.values[0]
	indexMask := uint64(0)
	for mask := b.mask; mask != 0; mask &= mask - 1 {
		indexMask |= 1 << (zigzagIndexes[bits.TrailingZeros64(mask)&63] & 63)
	}
	previousIndex := 0
	for ; indexMask != 0; indexMask &= indexMask - 1 {
		index := bits.TrailingZeros64(indexMask) & 63
		zeroCount := index - previousIndex - 1
		for ; zeroCount > 15; zeroCount -= 16 {
			w.AppendBits(c.acTable.encodeValue(15, 0))
		}
		w.AppendBits(c.acTable.encodeValue(zeroCount, int32(b.values[zigzagPositions[index]&63])))
		previousIndex = index
	}
	if previousIndex != 63 {
		w.AppendBits(c.acTable.encodeValue(0, 0))
	}
}

// encodeValue returns the code of the symbol for zeroCount zeros and value, followed by the bits of value.
func (t *huffmanTable) encodeValue(zeroCount int, value int32) (encoded uint32, bitCount uint) {
	valueBits := uint(bits.Len32(uint32(abs(value)))) & maxValueBits
	code := t.codes[uint8(zeroCount<<4)|uint8(valueBits)]
	return uint32(code.value)<<valueBits | uint32(value+value>>31)&(1<<valueBits-1), uint(code.bitCount) + valueBits
}

func abs(value int32) int32 { return applySign(value, value>>31) }
