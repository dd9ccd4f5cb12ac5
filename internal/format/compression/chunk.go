package compression

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"

	"courier/internal/format/compression/jpeg"
	"courier/internal/format/compression/series"
	"courier/internal/format/wire"
)

// The first byte of a compressed chunk.
const (
	methodSection   = 1 // one section
	methodArray     = 2 // the parts of an array of numbers
	methodSteim     = 3 // the parts of miniSEED records
	methodHuffman   = 4 // one section, in Huffman blocks
	methodJPEG      = 5 // the parts of JPEG scans, and a body for the other bytes
	methodLightJPEG = 6 // the same, with the light model
)

const (
	// A chunk is stored unless compression saves 1/minSavingDivisor of it, and its entry in the table.
	minSavingDivisor = 128

	// The trials of other methods would take three quarters of the time of a text up to maxShortTextBytes.
	maxShortTextBytes = 4 << 10

	// alignmentBytes is a whole number of items of every filter and every sampleFormat.
	alignmentBytes = 840
	// Methods are tried on sampleWindowCount windows of a chunk.
	sampleWindowCount = 8
	sampleWindowBytes = 4 * alignmentBytes
)

var (
	trialEffort = series.Effort{BlockLength: 1 << 16}
	arrayEffort = series.Effort{BlockLength: 1 << 16, FindsPeriods: true}
	// Ground motion changes its spectrum often, and has no rows.
	steimEffort = series.Effort{BlockLength: 1 << 14}
)

// A chunkCoder holds the reusable memory for one chunk at a time.
type chunkCoder struct {
	sectionCoder
	parts                          parts
	records                        []steimRecord
	repeatOffsets                  []int32 // the hash table of hasLongRepeats
	huffman                        huff0.Scratch
	sample, section, body, content []byte

	recoder                     *jpeg.Recoder
	isLight                     bool // selects the model of the next encoding
	layout, literalBody, joined []byte
}

func newChunkCoder() (*chunkCoder, error) {
	sections, err := newSectionCoder()
	return &chunkCoder{sectionCoder: sections}, err
}

// compressChunk returns a body that it has decoded to content, or nil if content should be stored. The
// result is valid until the next call. An error means a defect of the encoder or of the computer.
func (c *chunkCoder) compressChunk(content []byte, scans ...jpeg.Scan) (body []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil { // one odd file must not stop an unattended station at every start
			body, err = nil, fmt.Errorf("panic: %v", cause)
		}
	}()
	c.body = c.encodeChunk(c.body, content, scans...)
	if len(c.body) == 0 || !isWorthCompressing(len(content), len(c.body)) {
		return nil, nil
	}
	if err := c.checkRoundTrip(c.body, content); err != nil {
		return nil, fmt.Errorf("method %d: %w", c.body[0], err)
	}
	return c.body, nil
}

func isWorthCompressing(contentBytes, bodyBytes int) bool {
	return contentBytes-bodyBytes > contentBytes/minSavingDivisor+maxTableEntryBytes
}

func (c *chunkCoder) checkRoundTrip(body, content []byte) error {
	decoded, err := c.decodeChunk(body, len(content))
	if err == nil && !bytes.Equal(decoded, content) {
		return errors.New("the chunk decodes to other bytes")
	}
	return err
}

// encodeChunk encodes content by the method that does best on a sample, into the memory of scratch.
// An empty result means that no method is worth trying.
func (c *chunkCoder) encodeChunk(scratch, content []byte, scans ...jpeg.Scan) []byte {
	switch {
	case len(content) == 0:
		return scratch[:0]
	case len(scans) > 0:
		return c.recodeChunk(scratch, content, scans)
	case len(content) <= maxShortTextBytes && !slices.ContainsFunc(content, isBinaryByte):
		return c.appendSection(append(scratch[:0], methodSection), content, noFilter, c.thorough)
	}
	b, sample := scratch[:0], c.takeSample(content)
	if hasRecordHeader(content) {
		if c.records = findSteimRecords(c.records[:0], content); countFrameBytes(c.records) > len(content)/4 {
			c.parts.splitSteim(content, c.records)
			return c.preferMatches(c.appendParts(append(b, methodSteim), steimEffort), content)
		}
	}
	if isNoise(sample) {
		return c.encodeDense(b, content, sample)
	}

	// The thorough encoder does about a sixteenth better on a whole chunk than the fast one on a sample.
	plainBytes := c.measureFilter(sample, noFilter)
	bestFilter, bestBytes := noFilter, plainBytes*15/16
	if f := rankFilters(sample); f != noFilter {
		if sizeBytes := c.measureFilter(sample, f); sizeBytes < bestBytes {
			bestFilter, bestBytes = f, sizeBytes
		}
	}
	switch guess, isSmaller := c.tryArrays(b, content, sample, bestBytes); {
	case isSmaller:
		c.parts.splitArray(content, guess)
		return c.preferMatches(c.appendParts(append(b, methodArray), arrayEffort), content)
	case bestFilter != noFilter:
		return c.preferMatches(c.appendSection(append(b, methodSection), content, bestFilter, c.fast), content)
	case plainBytes > len(sample)*7/8:
		return c.encodeDense(b, content, sample)
	}
	return c.appendSection(append(b, methodSection), content, noFilter, c.thorough)
}

func isBinaryByte(b byte) bool { return b < '\t' }

// tryArrays returns the guess that does best on sample, and whether it needs less than otherBytes there.
func (c *chunkCoder) tryArrays(scratch, content, sample []byte, otherBytes int) (best arrayGuess, isSmaller bool) {
	// The trials take 200 us even for a few bytes, which is more than the rest of a small file's acceptance.
	const minOtherBytes = 128
	if otherBytes < minOtherBytes && len(sample) == len(content) {
		return best, false
	}
	measureGuess := func(guess arrayGuess, effort series.Effort) int {
		c.parts.splitArray(sample, guess)
		return len(c.appendParts(scratch[:0], effort)) * 31 / 32 // the chunk has fewer discontinuities than its sample
	}
	bestBytes := math.MaxInt
	for _, guess := range guessArrays(content) {
		if sizeBytes := measureGuess(guess, trialEffort); sizeBytes < bestBytes {
			best, bestBytes = guess, sizeBytes
		}
	}
	return best, bestBytes < otherBytes || bestBytes < otherBytes*3/2 && measureGuess(best, arrayEffort) < otherBytes
}

// encodeDense is encodeChunk for content that is compressed or encrypted already. Its headers and
// padding may still shrink. The result is empty if nothing suggests that.
func (c *chunkCoder) encodeDense(b, content, sample []byte) []byte {
	isUniform := hasUniformBytes(sample)
	if isUniform && !hasPlainRegion(content) && !c.hasLongRepeats(content) {
		return b[:0]
	}
	b = c.appendSection(append(b[:0], methodSection), content, noFilter, c.fast)
	if len(b) < len(content)-len(content)/(2*minSavingDivisor) {
		b = c.appendSection(append(b[:0], methodSection), content, noFilter, c.thorough)
	}
	if isUniform {
		return b
	}
	c.section = append(c.section[:0], b[1:]...)
	return c.appendHuffman(append(b[:0], methodHuffman), c.section)
}

func hasUniformBytes(sample []byte) bool {
	return estimateEntropyBits(sample)/8 > float64(len(sample)-len(sample)/minSavingDivisor)
}

// mayShrink reports whether encodeChunk would try any method on content without scans. It works on the zero value too.
func (c *chunkCoder) mayShrink(content []byte) bool {
	sample := c.takeSample(content)
	return hasRecordHeader(content) || !isNoise(sample) || !hasUniformBytes(sample) || hasPlainRegion(content) || c.hasLongRepeats(content)
}

// hasPlainRegion looks every KiB for 32 bytes of which nearly all are below 128, as in text, zeros and
// tables of small numbers, or none is, as in erased flash memory.
func hasPlainRegion(content []byte) bool {
	for offset := 0; offset+32 <= len(content); offset += 1 << 10 {
		highCount := 0
		for word := range slices.Chunk(content[offset:offset+32], 8) {
			highCount += bits.OnesCount64(binary.LittleEndian.Uint64(word) & 0x8080808080808080)
		}
		if highCount <= 3 || highCount == 32 {
			return true
		}
	}
	return false
}

// preferMatches replaces body with plain zstd if that is shorter, as it can be when content repeats
// itself over longer distances than a sample shows.
func (c *chunkCoder) preferMatches(body, content []byte) []byte {
	if !c.hasLongRepeats(content) || c.measureFilter(content, noFilter) >= len(body) {
		return body
	}
	return c.appendSection(append(body[:0], methodSection), content, noFilter, c.thorough)
}

// hasLongRepeats reports whether a sixteenth of content may repeat earlier content. It records the strings
// at multiples of one step and looks up those at multiples of another. The steps are coprime, so they
// meet once in every spanBytes of a repeat at any distance.
func (c *chunkCoder) hasLongRepeats(content []byte) bool {
	const recordStep, lookupStep, stringBytes, maxTableBits = 63, 64, 32, 14
	const spanBytes = recordStep * lookupStep
	tableBits := min(bits.Len(uint(len(content)/4)), maxTableBits)
	c.repeatOffsets = slices.Grow(c.repeatOffsets[:0], 1<<tableBits)[:1<<tableBits]
	offsets := c.repeatOffsets
	clear(offsets)
	getSlot := func(offset int) *int32 {
		return &offsets[binary.LittleEndian.Uint64(content[offset:])*0x9e3779b97f4a7c15>>(64-tableBits)]
	}
	repeatedBytes, recordOffset := 0, 0
	for offset := lookupStep; offset+stringBytes <= len(content); offset += lookupStep {
		for ; recordOffset < offset; recordOffset += recordStep {
			*getSlot(recordOffset) = int32(recordOffset)
		}
		if [stringBytes]byte(content[*getSlot(offset):]) == [stringBytes]byte(content[offset:]) {
			repeatedBytes += spanBytes
			offset += spanBytes - lookupStep
		}
	}
	return repeatedBytes > len(content)/16
}

// takeSample returns windows that are spread over content, and keep the alignment of its items.
func (c *chunkCoder) takeSample(content []byte) []byte {
	if len(content) <= sampleWindowCount*sampleWindowBytes {
		return content
	}
	c.sample = c.sample[:0]
	for i := range sampleWindowCount {
		c.sample = append(c.sample, getWindow(content, i, sampleWindowCount, sampleWindowBytes)...)
	}
	return c.sample
}

// getWindow returns one of windowCount evenly spread parts of data. It starts at a multiple of alignmentBytes.
func getWindow(data []byte, index, windowCount, windowBytes int) []byte {
	windowBytes = min(windowBytes, len(data))
	offset := (len(data) - windowBytes) * (2*index + 1) / (2 * windowCount)
	return data[offset-offset%alignmentBytes:][:windowBytes]
}

func (c *chunkCoder) measureFilter(sample []byte, f filter) (sizeBytes int) {
	return len(c.compressBytes(sample, f, c.fast))
}

// decodeChunk returns the contentBytes that body encodes. The result is valid until the next call.
func (c *chunkCoder) decodeChunk(body []byte, contentBytes int) (content []byte, err error) {
	d := wire.NewDecoder(body)
	c.content = resizeBytes(c.content, contentBytes+32)[:contentBytes] // zstd and bitstream write ahead
	switch method := d.ReadUint8(); method {
	case methodHuffman:
		if c.section, err = c.readHuffman(d, c.section); err != nil {
			break
		}
		d = wire.NewDecoder(c.section)
		fallthrough
	case methodSection:
		content = c.readSection(d, c.content)
		err = d.Finish()
	case methodArray:
		if err = c.readParts(d); err == nil {
			content, err = c.parts.joinArray(c.content[:0], contentBytes)
		}
	case methodSteim:
		if err = c.readParts(d); err == nil {
			content, err = c.content, c.parts.joinSteim(c.content)
		}
	case methodJPEG, methodLightJPEG:
		content, err = c.readRecoded(d, contentBytes, method == methodLightJPEG)
	default:
		err = fmt.Errorf("unknown method %d", method)
	}
	if err == nil && len(content) != contentBytes {
		err = fmt.Errorf("the chunk has %d bytes, expected %d", len(content), contentBytes)
	}
	return content, err
}
