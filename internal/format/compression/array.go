package compression

import (
	"bytes"
	"errors"

	"courier/internal/format/wire"
)

const (
	// A page is the unit in which an array is tested for text, tables and padding.
	pageBytes = 4 * alignmentBytes
	// A run below minRunLength samples costs more in the layout than it saves.
	minRunLength = 8
)

// splitArray sets p to the words of content. Exceptions and repetitive pages become literals.
func (p *parts) splitArray(content []byte, guess arrayGuess) {
	f, offset := guess.format, guess.offset
	p.reset()
	p.layout = appendSampleFormat(p.layout, f)
	p.series.ZeroBits = f.getZeroBits()
	samples := p.series.Resize(f.countWords(len(content)))

	// The open run is samples[runStart:sampleCount]. It ends at offset, and the literals before it start at literalOffset.
	literalOffset, runStart, sampleCount := 0, 0, 0
	endRun := func() {
		if runLength := sampleCount - runStart; runLength >= minRunLength {
			p.addLiterals(content[literalOffset : offset-runLength*int(f.wordBits)/8])
			p.layout = wire.AppendUvarint(p.layout, runLength)
			literalOffset, runStart = offset, sampleCount
		}
		sampleCount = runStart
	}
	groupBytes := f.getGroupBytes()
	end := len(content) - (len(content)-offset)%groupBytes
	for offset < end {
		pageEnd := min(offset+pageBytes, end)
		if isRepetitive(content[offset:pageEnd], f) {
			endRun()
			offset = pageEnd
		}
		for offset < pageEnd {
			readCount := f.readSamples(samples[sampleCount:][:f.countWords(pageEnd-offset)], content[offset:])
			sampleCount += readCount
			offset += readCount * int(f.wordBits) / 8
			if offset < pageEnd {
				endRun()
				offset += groupBytes
				// Zeros after an exception are more often the rest of a header than samples.
				zeroBytes := end - offset - len(bytes.TrimLeft(content[offset:end], "\x00"))
				offset += zeroBytes - zeroBytes%groupBytes
			}
		}
	}
	endRun()
	p.literals = append(p.literals, content[literalOffset:]...)
	p.series.Resize(sampleCount)
}

// isRepetitive reports whether most of a few strings in page also occur shortly before themselves.
func isRepetitive(page []byte, f sampleFormat) bool {
	const stringCount, maxMissCount = 8, 3
	stringBytes, partBytes := 4+int(f.wordBits)/2, len(page)/stringCount
	if partBytes < 2*stringBytes {
		return false
	}
	missCount := 0
	for i := 0; i < stringCount && missCount <= maxMissCount; i++ {
		if part := page[i*partBytes:][:partBytes]; !bytes.Contains(part[:partBytes-1], part[partBytes-stringBytes:]) {
			missCount++
		}
	}
	return missCount <= maxMissCount
}

// joinArray reverses splitArray. It appends to b, and fails before that exceeds maxBytes by more than the literals.
func (p *parts) joinArray(b []byte, maxBytes int) ([]byte, error) {
	layout, literals := wire.NewDecoder(p.layout), wire.NewDecoder(p.literals)
	f := readSampleFormat(layout)
	if len(p.encoded.Symbols)*int(f.wordBits)/8 > maxBytes {
		layout.Failf("%d samples of %d bits exceed %d bytes", len(p.encoded.Symbols), f.wordBits, maxBytes)
	}
	if layout.Err() != nil {
		return nil, layout.Err()
	}
	p.series.ZeroBits = f.getZeroBits()
	if err := p.series.Decode(&p.encoded); err != nil {
		return nil, err
	}
	for samples := p.series.Samples(); layout.Len() > 0; {
		b = append(b, readRun(layout, literals)...)
		runLength := layout.ReadBounded(uint64(len(samples)))
		b = f.appendWords(b, samples[:runLength])
		samples = samples[runLength:]
	}
	return append(b, literals.ReadRest()...), errors.Join(layout.Err(), literals.Err())
}
