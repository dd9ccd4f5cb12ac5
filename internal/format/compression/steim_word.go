package compression

import "math/bits"

// maxWordLength is the most differences in one Steim word.
const maxWordLength = 7

// A packing is one way in which a Steim word holds differences.
type packing struct {
	// nibble is the word's two bits in the frame's control word.
	nibble uint32
	// prefix is the bits of the word above its differences.
	prefix         uint32
	length         int
	differenceBits uint
	// weights holds the value of the lowest bit of each difference. newSteimVersion sets it.
	weights [maxWordLength]uint32
}

// A steimVersion is the packings of Steim-1 or Steim-2, from the fewest differences to the most.
type steimVersion struct {
	packings []packing
	// indexes holds, for a nibble and the top two bits of a word, the index of its packing, or -1.
	indexes [16]int8
	// fitMasks holds, for the bit length of a difference, a bit for each packing that is wide enough.
	fitMasks [256]byte
	// endMasks holds, for each position in a word, a bit for each packing that ends before it.
	endMasks [maxWordLength]byte
}

var (
	steim1 = newSteimVersion([]packing{
		{nibble: 3, length: 1, differenceBits: 32},
		{nibble: 2, length: 2, differenceBits: 16},
		{nibble: 1, length: 4, differenceBits: 8},
	})
	steim2 = newSteimVersion([]packing{
		{nibble: 2, prefix: 1 << 30, length: 1, differenceBits: 30},
		{nibble: 2, prefix: 2 << 30, length: 2, differenceBits: 15},
		{nibble: 2, prefix: 3 << 30, length: 3, differenceBits: 10},
		{nibble: 1, length: 4, differenceBits: 8},
		{nibble: 3, length: 5, differenceBits: 6},
		{nibble: 3, prefix: 1 << 30, length: 6, differenceBits: 5},
		{nibble: 3, prefix: 2 << 30, length: 7, differenceBits: 4},
	})
)

func newSteimVersion(packings []packing) *steimVersion {
	v := &steimVersion{packings: packings}
	for key := range v.indexes {
		v.indexes[key] = -1
		for i, p := range packings {
			if p.nibble == uint32(key>>2) && p.matchPrefix(uint32(key)<<30) {
				v.indexes[key] = int8(i)
			}
		}
	}
	for i := range packings {
		p := &packings[i]
		for length := range p.differenceBits + 1 {
			v.fitMasks[length] |= 1 << i
		}
		for position := p.length; position < maxWordLength; position++ {
			v.endMasks[position] |= 1 << i
		}
		for position := range p.length {
			p.weights[position] = 1 << (uint(p.length-1-position) * p.differenceBits)
		}
	}
	return v
}

// findPacking returns the index of the packing of a word, or -1 if it has none.
func (v *steimVersion) findPacking(nibble, word uint32) int {
	index := int(v.indexes[(nibble<<2|word>>30)&15])
	if index < 0 || !v.packings[index].matchPrefix(word) {
		return -1
	}
	return index
}

// predictPacking returns the index of the packing that holds the most differences, which is what nearly
// every digitizer chooses. It takes their bit lengths.
func (v *steimVersion) predictPacking(lengths *[maxWordLength]byte) int {
	fit, end := &v.fitMasks, &v.endMasks
	mask := fit[lengths[0]] & (fit[lengths[1]] | end[1]) & (fit[lengths[2]] | end[2]) & (fit[lengths[3]] | end[3]) &
		(fit[lengths[4]] | end[4]) & (fit[lengths[5]] | end[5]) & (fit[lengths[6]] | end[6])
	return bits.Len8(mask >> 1)
}

func (p *packing) matchPrefix(word uint32) bool {
	return uint64(word^p.prefix)>>(uint(p.length)*p.differenceBits&63) == 0
}

// orderDifferences converts a little-endian word to or from one whose first difference is the most
// significant. Differences of whole bytes are stored in their own order, whatever the byte order.
func (p *packing) orderDifferences(word uint32) uint32 {
	switch p.differenceBits {
	case 8:
		return bits.ReverseBytes32(word)
	case 16:
		return bits.RotateLeft32(word, 16)
	}
	return word
}

// unpackWord sets the first p.length differences, and overwrites the others. It and packWord have no
// loop, because a processor cannot predict the length.
func (p *packing) unpackWord(d *[maxWordLength]int64, word uint32) {
	first := int64(word) << (-(uint(p.length) * p.differenceBits) & 63)
	step, shift := int64(1)<<(p.differenceBits&63), -p.differenceBits&63
	third := first * step * step
	fifth := third * step * step
	d[0], d[1] = first>>shift, first*step>>shift
	d[2], d[3] = third>>shift, third*step>>shift
	d[4], d[5], d[6] = fifth>>shift, fifth*step>>shift, fifth*step*step>>shift
}

// packWord reverses unpackWord.
func (p *packing) packWord(d *[maxWordLength]int64) uint32 {
	mask, w := uint32(uint64(1)<<(p.differenceBits&63)-1), &p.weights
	return p.prefix + uint32(d[0])&mask*w[0] + uint32(d[1])&mask*w[1] + uint32(d[2])&mask*w[2] + uint32(d[3])&mask*w[3] +
		uint32(d[4])&mask*w[4] + uint32(d[5])&mask*w[5] + uint32(d[6])&mask*w[6]
}
