package compression

import (
	"courier/internal/format/compression/series"
	"courier/internal/format/wire"
)

// parts is a chunk that is split into its samples and everything else.
type parts struct {
	// layout says how samples and literals alternate. Its encoding depends on the chunk's method.
	layout []byte
	// literals are the bytes that are not samples, such as headers.
	literals []byte
	// wordCodes has one byte for each word of a Steim frame.
	wordCodes  []byte
	series     series.Series
	encoded    series.Encoded
	bitLengths []byte // scratch of measureSamples

	// headerBytes is the length of most runs of literals, if most have the same. See voteForHeaderBytes.
	headerBytes, headerVoteCount int
}

func (p *parts) reset() {
	p.layout = p.layout[:0]
	p.literals = p.literals[:0]
	p.wordCodes = p.wordCodes[:0]
	p.series.Reset()
	p.headerVoteCount = 0
}

// addLiterals appends a run to p.literals, and its length to p.layout.
func (p *parts) addLiterals(run []byte) {
	p.layout = wire.AppendUvarint(p.layout, len(run))
	p.literals = append(p.literals, run...)
	p.voteForHeaderBytes(len(run))
}

// voteForHeaderBytes is a step of the Boyer-Moore majority vote.
func (p *parts) voteForHeaderBytes(runBytes int) {
	if p.headerVoteCount == 0 {
		p.headerBytes = runBytes
	}
	if p.headerBytes == runBytes {
		p.headerVoteCount++
	} else {
		p.headerVoteCount--
	}
}

// appendParts appends the sections of c.parts.
func (c *chunkCoder) appendParts(b []byte, effort series.Effort) []byte {
	p := &c.parts
	literalFilter := noFilter
	if p.headerVoteCount > 1 && p.headerBytes > 0 && p.headerBytes <= maxStride {
		byField := filter{stride: p.headerBytes, isDelta: true}
		if c.measureFilter(p.literals, byField) < c.measureFilter(p.literals, noFilter) {
			literalFilter = byField
		}
	}
	p.series.Encode(&p.encoded, effort)
	b = c.appendSection(b, p.layout, noFilter, c.fast)
	b = c.appendSection(b, p.literals, literalFilter, c.thorough)
	b = c.appendSection(b, p.wordCodes, noFilter, c.fast)
	b = c.appendSection(b, p.encoded.Symbols, noFilter, c.fast)
	return wire.AppendBytes(wire.AppendBytes(b, p.encoded.Predictors), p.encoded.LowBits)
}

// readParts reverses appendParts, except that it leaves the samples in c.parts.encoded.
func (c *chunkCoder) readParts(d *wire.Decoder) error {
	p := &c.parts
	p.reset()
	p.layout = c.readSection(d, p.layout)
	p.literals = c.readSection(d, p.literals)
	p.wordCodes = c.readSection(d, p.wordCodes)
	p.encoded.Symbols = c.readSection(d, p.encoded.Symbols)
	p.encoded.Predictors = append(p.encoded.Predictors[:0], d.ReadBytes()...)
	p.encoded.LowBits = append(p.encoded.LowBits[:0], d.ReadBytes()...)
	return d.Finish()
}

// readRun returns the bytes of source whose count comes next in layout.
func readRun(layout, source *wire.Decoder) []byte {
	return source.ReadFixed(int(layout.ReadBounded(uint64(source.Len()))))
}
