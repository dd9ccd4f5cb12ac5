package jpeg

import (
	"encoding/binary"

	"courier/internal/format/compression/bitstream"
)

// maxBlockBytes exceeds the Huffman codes and the values of a block.
const maxBlockBytes = 64*4 + 16

// A symbolBlock is a block in the terms of its Huffman code.
type symbolBlock struct {
	symbols     [64]byte // of the AC coefficients
	symbolCount int
	valueOffset uint // in valueBits, of the bits that follow the first symbol
	dc          int16
}

// valueBits has the bits that follow each AC symbol, one after another.
type valueBits struct {
	data      []byte // at least maxBlockBytes longer than the bits
	output    bitstream.Writer
	bitOffset uint // of the input
	bitCount  uint // of the input
}

// startEncoding makes room for the values of a chunk, which are a part of its bits.
func (v *valueBits) startEncoding(chunkBytes int) {
	v.data, v.output = bitstream.StartWriting(v.data[:0], 8*(chunkBytes+2*scanPaddingBytes))
}

func (v *valueBits) finishEncoding() []byte {
	v.output.WriteBits(v.data, 0, 1) // An invalid MCU may have set the bits that pad the last byte.
	return v.data[:v.output.Len()]
}

func (v *valueBits) startDecoding(input []byte) {
	v.data = append(append(v.data[:0], input...), make([]byte, maxBlockBytes)...)
	v.bitOffset, v.bitCount = 0, 8*uint(len(input))
}

// peekBits returns exactly 57 bits and then zeros, whatever the alignment of bitOffset.
func (v *valueBits) peekBits(bitOffset uint) uint64 { return peekBits(v.data, bitOffset) &^ 127 }

// readSymbolMCU is readMCU for the light model. It returns the position of values.output after the MCU.
func (r *scanReader) readSymbolMCU(blocks *[maxBlocksPerMCU]symbolBlock, h *header, values *valueBits) (_ bitstream.Writer, isValid bool) {
	output := values.output
	for i, index := range h.blockComponents {
		b, c := &blocks[i], &h.components[index]
		difference, isValid := r.readDifference(c.dcTable)
		r.previousDC[index] += difference
		b.dc, b.valueOffset = r.previousDC[index], output.GetBitOffset()
		if !isValid {
			return output, false
		}
		if output = r.readSymbols(b, c.acTable, values.data, output); b.symbolCount == 0 {
			return output, false
		}
	}
	return output, true
}

// readSymbols leaves b.symbolCount at 0 for an invalid code.
func (r *scanReader) readSymbols(b *symbolBlock, table *huffmanTable, values []byte, output bitstream.Writer) bitstream.Writer {
	data, bitOffset, count, index := (*[maxBlockBytes]byte)(r.data[r.bitOffset/8:]), r.bitOffset%8, 0, uint(1)
	for index < 64 {
		window := binary.BigEndian.Uint64(data[uint8(bitOffset/8):]) << (bitOffset % 8)
		entry := table.shortCodes[window>>(64-lookupBits)]
		if entry.bitCount == 0 {
			if entry = table.decodeSymbol(window); entry.bitCount == 0 {
				index = 65
				break
			}
		}
		b.symbols[count&63] = entry.symbol
		count++
		size := uint(entry.symbol & 15)
		bitCount := uint(entry.bitCount) + size
		bitOffset += bitCount
		if entry.symbol == symbolEndOfBlock {
			break
		}
		output = output.WriteBits(values, window>>(-bitCount&63), size)
		index += uint(entry.symbol>>4) + 1
	}
	if index > 64 {
		count = 0
	}
	r.bitOffset, b.symbolCount = r.bitOffset&^7+bitOffset, count
	return output
}

// writeSymbolBlock reverses one block of readSymbolMCU.
func (w *scanWriter) writeSymbolBlock(b *symbolBlock, h *header, componentIndex int, values *valueBits) {
	c := &h.components[componentIndex]
	w.AppendBits(c.dcTable.encodeValue(0, int32(b.dc-w.previousDC[componentIndex])))
	w.previousDC[componentIndex] = b.dc
	data, bitOffset, codes := (*[maxBlockBytes]byte)(values.data[values.bitOffset/8:]), values.bitOffset%8, &c.acTable.codes
	for _, symbol := range b.symbols[:b.symbolCount] {
		size, code := uint(symbol&15), codes[symbol]
		value := binary.BigEndian.Uint32(data[uint8(bitOffset/8):]) << (bitOffset % 8)
		w.AppendBits(uint32((uint64(code.value)<<32|uint64(value))<<size>>32), uint(code.bitCount)+size)
		bitOffset += size
	}
	values.bitOffset = min(values.bitOffset&^7+bitOffset, values.bitCount)
}
