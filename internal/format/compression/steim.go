package compression

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"courier/internal/format/wire"
)

// A Steim frame is a control word, which has a nibble of two bits for each word, and 15 words of
// differences between samples. In a record's first frame, two of those hold its first and last sample.
const (
	frameWordCount = 16
	frameBytes     = 4 * frameWordCount
	firstDataWord  = 3
)

// The values of parts.wordCodes.
const (
	codePredicted = 0                // the packing of predictPacking
	codeEmpty     = 1                // the word and its nibble are zero
	codeVerbatim  = 2                // plus the nibble; the word is in the layout
	codePacking   = codeVerbatim + 4 // plus the index of the packing
)

func (r *steimRecord) getVersion() *steimVersion {
	if r.isSteim2 {
		return steim2
	}
	return steim1
}

func (r *steimRecord) getWord(frames []byte, index int) uint32 {
	if r.isLittleEndian {
		return binary.LittleEndian.Uint32(frames[4*index:])
	}
	return binary.BigEndian.Uint32(frames[4*index:])
}

func (r *steimRecord) setWord(frames []byte, index int, word uint32) {
	if r.isLittleEndian {
		word = bits.ReverseBytes32(word)
	}
	binary.BigEndian.PutUint32(frames[4*index:], word)
}

// getNibbleShift returns the position of a word's nibble in its control word.
func getNibbleShift(index int) uint { return 30 - 2*(uint(index)%frameWordCount) }

// countValidFrames returns the number of leading frames that have a zero nibble for each word that
// cannot hold differences.
func (r *steimRecord) countValidFrames(frames []byte) (frameCount int) {
	for shift := getNibbleShift(firstDataWord - 1); frameCount < len(frames)/frameBytes; shift = getNibbleShift(0) {
		if r.getWord(frames, frameCount*frameWordCount)>>shift != 0 {
			break
		}
		frameCount++
	}
	return frameCount
}

// sortByChannel makes the samples of each channel continuous in a file that interleaves channels.
func sortByChannel(records []steimRecord) {
	slices.SortFunc(records, func(a, b steimRecord) int { return cmp.Or(a.channel-b.channel, a.offset-b.offset) })
}

// sumDifferences returns the steps from the previous record's last sample to a record's first sample,
// and from there to its last.
func sumDifferences(differences []int64) (toFirst, toLast uint32) {
	if len(differences) == 0 {
		return 0, 0
	}
	for _, difference := range differences[1:] {
		toLast += uint32(difference)
	}
	return uint32(differences[0]), toLast
}

// splitSteim sets p to the differences in the frames of records. Any bytes in those frames have an encoding.
func (p *parts) splitSteim(content []byte, records []steimRecord) {
	p.reset()
	p.layout = wire.AppendUvarint(p.layout, len(records))
	offset := 0
	for _, r := range records {
		p.addLiterals(content[offset:r.offset])
		p.layout = wire.AppendUvarint(wire.AppendUvarint(p.layout, r.frameCount), r.channel)
		p.layout = wire.AppendBool(wire.AppendBool(p.layout, r.isSteim2), r.isLittleEndian)
		offset = r.offset + r.frameCount*frameBytes
	}
	p.literals = append(p.literals, content[offset:]...)

	sortByChannel(records)
	var previousSample uint32
	for _, r := range records {
		frames := content[r.offset:][:r.frameCount*frameBytes]
		toFirst, toLast := sumDifferences(p.splitFrames(&r, frames))
		firstSample, lastSample := r.getWord(frames, 1), r.getWord(frames, 2)
		p.layout = wire.AppendVarint(p.layout, int64(int32(firstSample-previousSample-toFirst)))
		p.layout = wire.AppendVarint(p.layout, int64(int32(lastSample-firstSample-toLast)))
		previousSample = lastSample
	}
	p.markPredictedPackings(records)
}

// splitFrames adds the words of one record to p, and returns its differences.
func (p *parts) splitFrames(r *steimRecord, frames []byte) []int64 {
	version, start := r.getVersion(), len(p.series.Samples())
	differences, count := p.series.Resize(start + len(frames)/4*maxWordLength)[start:], 0
	for i := firstDataWord; i < len(frames)/4; i++ {
		if i%frameWordCount == 0 {
			continue
		}
		word, nibble := r.getWord(frames, i), r.getWord(frames, i-i%frameWordCount)>>getNibbleShift(i)&3
		switch index := version.findPacking(nibble, word); {
		case index >= 0:
			packing := &version.packings[index]
			if r.isLittleEndian {
				word = packing.orderDifferences(word)
			}
			packing.unpackWord((*[maxWordLength]int64)(differences[count:]), word)
			count += packing.length
			p.wordCodes = append(p.wordCodes, byte(codePacking+index))
		case word == 0 && nibble == 0:
			p.wordCodes = append(p.wordCodes, codeEmpty)
		default:
			p.wordCodes = append(p.wordCodes, byte(codeVerbatim+nibble))
			p.layout = wire.AppendUint32(p.layout, word)
		}
	}
	return p.series.Resize(start + count)[start:]
}

// countWordCodes returns the number of words that can hold differences.
func (r *steimRecord) countWordCodes() int {
	return r.frameCount*(frameWordCount-1) - (firstDataWord - 1)
}

// measureSamples returns the samples and their signed bit lengths. Enough zeros follow for a word to
// start at any sample.
func (p *parts) measureSamples() (padded []int64, lengths []byte) {
	sampleCount := len(p.series.Samples())
	padded = p.series.Resize(sampleCount + maxWordLength)
	clear(padded[sampleCount:])
	p.series.Resize(sampleCount)
	lengths = resizeBytes(p.bitLengths, len(padded))
	for i, sample := range padded {
		lengths[i] = byte(bits.Len64(uint64(sample<<1^sample>>63) | 1))
	}
	p.bitLengths = lengths
	return padded, lengths
}

// markPredictedPackings replaces each word code that a decoder can predict with codePredicted.
func (p *parts) markPredictedPackings(records []steimRecord) {
	_, lengths := p.measureSamples()
	codes := p.wordCodes
	for _, r := range records {
		version := r.getVersion()
		for i, code := range codes[:r.countWordCodes()] {
			if index := int(code) - codePacking; index >= 0 {
				if index == version.predictPacking((*[maxWordLength]byte)(lengths)) {
					codes[i] = codePredicted
				}
				lengths = lengths[version.packings[index].length:]
			}
		}
		codes = codes[r.countWordCodes():]
	}
}

// joinSteim reverses splitSteim. It fills content.
func (p *parts) joinSteim(content []byte) error {
	if err := p.series.Decode(&p.encoded); err != nil {
		return err
	}
	layout, codes := wire.NewDecoder(p.layout), wire.NewDecoder(p.wordCodes)
	records := placeLiterals(content, layout, wire.NewDecoder(p.literals))
	if layout.Err() != nil {
		return layout.Err()
	}
	sortByChannel(records)
	differences, lengths := p.measureSamples()
	var sample uint32
	for _, r := range records {
		frames := content[r.offset:][:r.frameCount*frameBytes]
		count, err := r.joinFrames(frames, codes.ReadFixed(r.countWordCodes()), differences, lengths, layout)
		if err != nil {
			return err
		}
		toFirst, toLast := sumDifferences(differences[:count])
		sample += toFirst + uint32(layout.ReadVarint())
		r.setWord(frames, 1, sample)
		sample += toLast + uint32(layout.ReadVarint())
		r.setWord(frames, 2, sample)
		differences, lengths = differences[count:], lengths[count:]
	}
	return errors.Join(layout.Finish(), codes.Finish())
}

// placeLiterals reads the records from layout, and copies literals to the parts of content around their frames.
func placeLiterals(content []byte, layout, literals *wire.Decoder) []steimRecord {
	offset := 0
	records := wire.ReadBoundedList(layout, len(content)/frameBytes, func(d *wire.Decoder) steimRecord {
		offset += copy(content[offset:], readRun(d, literals))
		r := steimRecord{
			offset:         offset,
			frameCount:     int(d.ReadBounded(uint64(len(content)-offset) / frameBytes)),
			channel:        d.ReadInt(),
			isSteim2:       d.ReadBool(),
			isLittleEndian: d.ReadBool(),
		}
		if r.frameCount == 0 {
			d.Failf("the record at offset %d has no frame", offset)
		}
		offset += r.frameCount * frameBytes
		return r
	})
	if literals.Len() != len(content)-offset {
		layout.Failf("%d literals follow the last record, expected %d", literals.Len(), len(content)-offset)
	}
	copy(content[offset:], literals.ReadRest())
	return records
}

// joinFrames reverses splitFrames, and returns how many of the padded differences it used.
func (r *steimRecord) joinFrames(frames, codes []byte, differences []int64, lengths []byte, layout *wire.Decoder) (count int, err error) {
	version, i := r.getVersion(), firstDataWord
	var control uint32
	for _, code := range codes {
		var word, nibble uint32
		if index := int(code) - codePacking; code == codePredicted || index >= 0 {
			if code == codePredicted {
				index = version.predictPacking((*[maxWordLength]byte)(lengths[count:]))
			}
			if index >= len(version.packings) || count+version.packings[index].length+maxWordLength > len(differences) {
				return 0, fmt.Errorf("word code %d is unknown or has too few samples", code)
			}
			packing := &version.packings[index]
			word, nibble = packing.packWord((*[maxWordLength]int64)(differences[count:])), packing.nibble
			if r.isLittleEndian {
				word = packing.orderDifferences(word)
			}
			count += packing.length
		} else if code != codeEmpty {
			word, nibble = layout.ReadUint32(), uint32(code-codeVerbatim)
		}
		r.setWord(frames, i, word)
		control = control<<2 | nibble
		i++
		if i%frameWordCount == 0 {
			r.setWord(frames, i-frameWordCount, control)
			control = 0
			i++
		}
	}
	return count, nil
}
