package manifest

import (
	"hash"
	"hash/crc32"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// NewChecksum returns the hash that computes [Encoding.Checksum].
func NewChecksum() hash.Hash32 { return crc32.New(castagnoliTable) }

// UpdateChecksum extends [Encoding.Checksum], which starts as zero, by the next bytes of a payload.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// JoinChecksums returns the CRC-32C of two consecutive strings from theirs. A CRC is a remainder of a
// polynomial, so the first is multiplied by x for each bit of the second string.
func JoinChecksums(first, second uint32, secondBytes int64) uint32 {
	const xToTheEighth = 1 << (31 - 8)
	for power := uint32(xToTheEighth); secondBytes > 0; secondBytes /= 2 {
		if secondBytes%2 == 1 {
			first = multiplyPolynomials(first, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return first ^ second
}

// multiplyPolynomials multiplies modulo the Castagnoli polynomial. The top bit is the constant term.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= (a >> 31) * b
		b = (b >> 1) ^ (b&1)*crc32.Castagnoli
	}
	return product
}
