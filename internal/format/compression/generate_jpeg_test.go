package compression

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

func encodeSegment(marker byte, body ...byte) []byte {
	return append([]byte{0xff, marker, byte((len(body) + 2) >> 8), byte(len(body) + 2)}, body...)
}

// A camera writes JPEG files with random coefficients, and with Huffman tables that fit each file.
type camera struct {
	samplings       []byte // of each component, as in a frame header
	frameMarker     byte   // 0 selects a baseline frame
	restartInterval int
	paddingMask     byte // inverts padding bits
	hasWideTable    bool // 16-bit quantizers
	amplitude       float64
	// endsBlocksWithRuns puts a needless run of zeros before the end of a block.
	endsBlocksWithRuns bool
	metadata           []byte // follows SOI
}

// A scanSymbol is a Huffman symbol and the bits after it. The table restartTable stands for a restart marker.
type scanSymbol struct{ table, symbol, value int }

const restartTable = -1

func newScanSymbol(table, zeroCount, value int) scanSymbol {
	bitCount := bits.Len(uint(max(value, -value)))
	if value < 0 {
		value += 1<<bitCount - 1
	}
	return scanSymbol{table, zeroCount<<4 | bitCount, value}
}

func (c camera) writeImage(random *rand.Rand, mcusPerRow, rowCount int) []byte {
	width, height := 8*mcusPerRow*int(c.samplings[0]>>4)-3, 8*rowCount*int(c.samplings[0]&15)
	frame := []byte{8, byte(height >> 8), byte(height), byte(width >> 8), byte(width), byte(len(c.samplings))}
	scan := []byte{byte(len(c.samplings))}
	for index, sampling := range c.samplings {
		frame = append(frame, byte(index), sampling, 0)
		scan = append(scan, byte(index), byte(0x11*min(index, 1)))
	}
	var symbols []scanSymbol
	for mcu := range mcusPerRow * rowCount {
		if c.restartInterval > 0 && mcu > 0 && mcu%c.restartInterval == 0 {
			symbols = append(symbols, scanSymbol{table: restartTable})
		}
		for index, sampling := range c.samplings {
			for range sampling >> 4 * (sampling & 15) {
				symbols = c.appendBlock(symbols, random, min(index, 1), cmp.Or(c.amplitude, 40)*(1.1+math.Sin(float64(mcu%mcusPerRow)/4)))
			}
		}
	}
	quantizers := append([]byte{0}, bytes.Repeat([]byte{3}, 64)...)
	if c.hasWideTable {
		quantizers = append([]byte{0x10}, bytes.Repeat([]byte{0xf3}, 128)...)
	}
	tables, data := c.encodeSymbols(symbols)
	return slices.Concat([]byte{0xff, 0xd8}, c.metadata, encodeSegment(0xdb, quantizers...), encodeSegment(cmp.Or(c.frameMarker, 0xc0), frame...), tables,
		encodeSegment(0xdd, byte(c.restartInterval>>8), byte(c.restartInterval)), encodeSegment(0xda, append(scan, 0, 63, 0)...), data, []byte{0xff, 0xd9})
}

func (c camera) appendBlock(symbols []scanSymbol, random *rand.Rand, tableID int, amplitude float64) []scanSymbol {
	symbols = append(symbols, newScanSymbol(tableID, 0, int(random.NormFloat64()*amplitude/8)))
	zeroCount := 0
	for index := 1; index < 64; index++ {
		value := min(max(int(random.NormFloat64()*amplitude/float64(index)), -32767), 32767)
		if value == 0 {
			zeroCount++
			continue
		}
		for ; zeroCount > 15; zeroCount -= 16 {
			symbols = append(symbols, newScanSymbol(0x10|tableID, 15, 0))
		}
		symbols = append(symbols, newScanSymbol(0x10|tableID, zeroCount, value))
		zeroCount = 0
	}
	if zeroCount > 16 && c.endsBlocksWithRuns {
		symbols = append(symbols, newScanSymbol(0x10|tableID, 15, 0))
	}
	if zeroCount > 0 {
		symbols = append(symbols, newScanSymbol(0x10|tableID, 0, 0))
	}
	return symbols
}

// encodeSymbols returns DHT segments, in which frequent symbols have short codes, and the entropy-coded data.
func (c camera) encodeSymbols(symbols []scanSymbol) (tables, data []byte) {
	counts := map[int]map[int]int{}
	for _, s := range symbols {
		if counts[s.table] == nil {
			counts[s.table] = map[int]int{}
		}
		counts[s.table][s.symbol]++
	}
	delete(counts, restartTable)
	var codes [0x12][256]struct{ value, bitCount int }
	for _, table := range slices.Sorted(maps.Keys(counts)) {
		body, code, length := append([]byte{byte(table)}, make([]byte, 16)...), 0, 0
		for rank, symbol := range slices.SortedFunc(maps.Keys(counts[table]), func(a, b int) int { return cmp.Or(counts[table][b]-counts[table][a], a-b) }) {
			for ; length < min(3+(rank+2)/3, 16); length++ {
				code *= 2
			}
			for ; rank >= 19 && length < 16; length++ {
				code *= 2
			}
			codes[table][symbol].value, codes[table][symbol].bitCount = code, length
			code++
			body[length]++
			body = append(body, byte(symbol))
		}
		tables = append(tables, encodeSegment(0xc4, body...)...)
	}

	pending, pendingCount, restartCount := byte(0), 0, byte(0)
	writeBits := func(value, bitCount int) {
		for bit := bitCount - 1; bit >= 0; bit-- {
			pending = pending<<1 | byte(value>>bit&1)
			pendingCount = (pendingCount + 1) % 8
			if pendingCount == 0 && pending == 0xff {
				data = append(data, 0xff, 0)
			} else if pendingCount == 0 {
				data = append(data, pending)
			}
		}
	}
	for _, s := range symbols {
		if s.table == restartTable {
			writeBits(int(^c.paddingMask), -pendingCount&7)
			data = append(data, 0xff, 0xd0+restartCount%8)
			restartCount++
			continue
		}
		writeBits(codes[s.table][s.symbol].value, codes[s.table][s.symbol].bitCount)
		writeBits(s.value, s.symbol&15)
	}
	writeBits(int(^c.paddingMask), -pendingCount&7)
	return tables, data
}

// generateMosaic returns the differences of a Bayer mosaic whose columns differ in brightness.
func generateMosaic(random *rand.Rand, width, height, lag int) (symbols []scanSymbol) {
	columns, row := generateNoise(random, width), make([]int, width)
	for y := range height {
		for x := range row {
			previous := row[x]
			if x >= lag {
				previous = row[x-lag]
			}
			row[x] = 300 + 200*((x+y)%2) + int(columns[x]) + random.IntN(16)
			symbols = append(symbols, newScanSymbol(x%2, 0, row[x]-previous))
		}
	}
	return symbols
}

// writeLosslessImage returns a lossless JPEG with an even componentCount, as in CR2 and DNG.
func writeLosslessImage(random *rand.Rand, componentCount, height int) []byte {
	const width = 200
	frame, scan := []byte{14, 0, byte(height), 0, byte(width / componentCount), byte(componentCount)}, []byte{byte(componentCount)}
	for index := range byte(componentCount) {
		frame, scan = append(frame, index, 0x11, 0), append(scan, index, index%2<<4)
	}
	tables, data := camera{}.encodeSymbols(generateMosaic(random, width, height, componentCount))
	return slices.Concat([]byte{0xff, 0xd8}, tables, encodeSegment(0xc3, frame...), encodeSegment(0xda, append(scan, 1, 0, 0)...), data, []byte{0xff, 0xd9})
}

// writeNEF returns a big-endian TIFF file with a losslessly compressed strip of 12-bit samples.
func writeNEF(random *rand.Rand, width, height int) []byte {
	var strip []byte
	pending, pendingCount := 0, 0
	for _, s := range generateMosaic(random, width, height, 2) {
		code := []int{0b11110, 0b11100, 0b1100, 0b100, 0b010, 0b00, 0b011, 0b101, 0b1101, 0b11101, 0b111110}[s.symbol]
		codeBits := []int{5, 5, 4, 3, 3, 2, 3, 3, 4, 5, 6}[s.symbol]
		pending = (pending<<codeBits|code)<<s.symbol | s.value
		for pendingCount += codeBits + s.symbol; pendingCount >= 8; pendingCount -= 8 {
			strip = append(strip, byte(pending>>(pendingCount-8)))
		}
	}
	appendDirectory := func(b []byte, entries ...[2]int) []byte {
		b = append(b, 0, byte(len(entries)))
		for _, entry := range entries {
			b = append(binary.BigEndian.AppendUint16(b, uint16(entry[0])), 0, 4, 0, 0, 0, 1)
			b = binary.BigEndian.AppendUint32(b, uint32(entry[1]))
		}
		return append(b, 0, 0, 0, 0)
	}
	file := appendDirectory([]byte("MM\x00*\x00\x00\x00\x08"), [2]int{330, 26})
	file = appendDirectory(file, [2]int{256, width}, [2]int{258, 12}, [2]int{259, 34713}, [2]int{273, 92}, [2]int{279, len(strip)})
	return append(file, strip...)
}
