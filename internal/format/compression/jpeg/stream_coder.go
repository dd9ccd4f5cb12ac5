package jpeg

import (
	"slices"

	"github.com/klauspost/compress/fse"

	"courier/internal/format/wire"
)

const (
	streamCount = 2 * lightChromaContexts
	// maxStreamSymbols limits the symbols of a chunk. Photographs have under 2 for each byte.
	maxStreamSymbols = 3 << 20
	// maxMCUSymbols is what one MCU can add.
	maxMCUSymbols = maxBlocksPerMCU * 64
)

// A streamCoder keeps the symbols of each context in a stream, and codes each stream with a static table (FSE).
type streamCoder struct {
	isDecoding  bool
	outputs     [streamCount][]byte
	symbolCount int // at least that of outputs
	encoded     []byte

	input   []byte // all streams, one after another
	cursors [streamCount]streamCursor

	scratch fse.Scratch
}

func (s *streamCoder) startEncoding() {
	s.isDecoding, s.symbolCount = false, 0
	capacity := 0
	for context, stream := range &s.outputs {
		s.outputs[context], capacity = stream[:0], capacity+cap(stream)
	}
	if capacity > maxStreamSymbols { // Other pictures have used other contexts.
		clear(s.outputs[:])
	}
}

// isFull reports that another MCU might exceed maxStreamSymbols.
func (s *streamCoder) isFull() bool { return s.symbolCount > maxStreamSymbols-maxMCUSymbols }

// codeSymbol is [rangeCoder.codeSymbol].
func (s *streamCoder) codeSymbol(context int, symbol byte) byte {
	if !s.isDecoding {
		s.outputs[context] = append(s.outputs[context], symbol)
		s.symbolCount++
		return symbol
	}
	return s.cursors[context].readSymbol(s.input)
}

// A streamCursor is the offset of a stream's next symbol times 256, plus that symbol. The context of the symbol after
// it then does not wait for a second load.
type streamCursor uint32

// readSymbol returns zeros after the end of input.
func (c *streamCursor) readSymbol(input []byte) byte {
	symbol, offset := byte(*c), uint(*c>>8)+1
	if offset >= uint(len(input)) {
		*c &^= 0xff
		return symbol
	}
	*c = streamCursor(offset<<8 | uint(input[offset]))
	return symbol
}

// finishEncoding returns, for each stream, its number of symbols and then, unless that is 0, the symbols as they are,
// the one symbol that they all equal, or their FSE block.
func (s *streamCoder) finishEncoding() []byte {
	s.encoded = s.encoded[:0]
	for _, stream := range &s.outputs {
		if s.encoded = wire.AppendUvarint(s.encoded, len(stream)); len(stream) == 0 {
			continue
		}
		s.scratch.MaxSymbolValue, s.scratch.TableLog = 0, 0
		switch encoded, err := fse.Compress(stream, &s.scratch); {
		case err == nil:
			stream = encoded
		case slices.Min(stream) == slices.Max(stream):
			stream = stream[:1]
		}
		s.encoded = wire.AppendBytes(s.encoded, stream)
	}
	return s.encoded
}

func (s *streamCoder) startDecoding(encoded []byte) error {
	s.isDecoding, s.input = true, s.input[:0]
	d := wire.NewDecoder(encoded)
	for context := range s.cursors {
		s.cursors[context] = streamCursor(len(s.input) << 8)
		count := int(d.ReadBounded(uint64(maxStreamSymbols - len(s.input))))
		if count == 0 {
			continue
		}
		stream := d.ReadBytes()
		var err error
		if len(stream) == 1 {
			stream = slices.Repeat(stream, count)
		} else if len(stream) != count {
			s.scratch.DecompressLimit = count + 1
			stream, err = fse.Decompress(stream, &s.scratch)
		}
		if err != nil || len(stream) != count {
			d.Failf("stream %d has %d symbols, expected %d (error: %v)", context, len(stream), count, err)
			break
		}
		s.cursors[context] |= streamCursor(stream[0])
		s.input = append(s.input, stream...)
	}
	return d.Finish()
}
