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
}

// A steimVersion is the packings of Steim-1 or Steim-2, from the fewest differences to the most.
type steimVersion struct {
	packings []packing
	// indexes holds, for a nibble and the top two bits of a word, the index of its packing, or -1.
	indexes [16]int8
	// limits holds, for the position of a difference in a word and its bit length, the number of leading
	// packings that either fit it or end before it.
	limits [maxWordLength][64]uint8
}

var (
	steim1 = newSteimVersion([]packing{{3, 0, 1, 32}, {2, 0, 2, 16}, {1, 0, 4, 8}})
	steim2 = newSteimVersion([]packing{
		{2, 1 << 30, 1, 30}, {2, 2 << 30, 2, 15}, {2, 3 << 30, 3, 10}, {1, 0, 4, 8},
		{3, 0, 5, 6}, {3, 1 << 30, 6, 5}, {3, 2 << 30, 7, 4},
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
	for position := range v.limits {
		for length := range v.limits[position] {
			for _, p := range packings {
				if position >= p.length || uint(length) <= p.differenceBits {
					v.limits[position][length]++
				}
			}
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

// predictPacking returns the index of the packing that holds the most of differences, which is what
// nearly every digitizer chooses.
func (v *steimVersion) predictPacking(differences *[maxWordLength]int64) int {
	limit := uint(len(v.packings))
	for position, difference := range differences {
		limit = min(limit, uint(v.limits[position][bits.Len64(uint64(difference<<1^difference>>63)|1)&63]))
	}
	return int(max(limit, 1) - 1)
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

// unpackWord sets the first p.length differences, and overwrites the others.
func (p *packing) unpackWord(differences *[maxWordLength]int64, word uint32) {
	rest := int64(word) << (-(uint(p.length) * p.differenceBits) & 63)
	for i := range differences { // a constant count avoids a mispredicted branch
		differences[i] = rest >> (-p.differenceBits & 63)
		rest <<= p.differenceBits & 63
	}
}

// packWord reverses unpackWord.
func (p *packing) packWord(differences *[maxWordLength]int64) uint32 {
	var word uint64
	for i := maxWordLength - 1; i >= 0; i-- {
		word = word>>(p.differenceBits&63) | uint64(differences[i])<<(-p.differenceBits&63)
	}
	return p.prefix | uint32(word>>(-(uint(p.length)*p.differenceBits)&63))
}
