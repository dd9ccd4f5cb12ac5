// Package workload generates the content and the random choices of a trial from its seed.
package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

// PlainTextMarker is in every path, and in every 256 bytes of content.
const PlainTextMarker = "confidential"

// GenerateContent returns the first sizeBytes of the stream that seed selects. Half of the streams
// are random bytes. The others alternate between those, text, samples of a signal, and zeros.
func GenerateContent(seed uint64, sizeBytes int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, sizeBytes+64), seed)
	sample := uint32(0)
	appendUnits := []func(){
		func() { content = binary.LittleEndian.AppendUint64(content, random.Uint64()) },
		func() { content = fmt.Appendf(content, "%d,%d,ok\n", len(content), random.IntN(100)) },
		func() {
			sample += random.Uint32N(65) - 32
			content = binary.BigEndian.AppendUint32(content, sample)
		},
		func() { content = binary.LittleEndian.AppendUint64(content, 0) },
	}
	if seed%2 == 0 {
		appendUnits = appendUnits[:1]
	}
	for len(content) < sizeBytes {
		appendUnit, sectionEnd := SelectOne(random, appendUnits), len(content)+DrawLogUniform(random, 2<<20)
		for len(content) < min(sectionEnd, sizeBytes) {
			appendUnit()
		}
	}
	for offset := 8; offset < len(content); offset += 256 {
		copy(content[offset:], PlainTextMarker)
	}
	return content[:sizeBytes]
}

// ComputeSHA256 returns the hash of content in hexadecimal.
func ComputeSHA256(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// SelectOne returns a random element of values.
func SelectOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// SelectSome returns count of the values, in random order.
func SelectSome[T any](random *rand.Rand, values []T, count int) (selected []T) {
	for _, index := range random.Perm(len(values))[:count] {
		selected = append(selected, values[index])
	}
	return selected
}

// DrawLogUniform returns a value from 1 to limit. Each order of magnitude is equally likely.
func DrawLogUniform(random *rand.Rand, limit int) int {
	return min(int(math.Pow(float64(limit+1), random.Float64())), limit)
}

// DrawModTime returns a random time, which says nothing about the order of versions.
func DrawModTime(random *rand.Rand) int64 { return 1e18 + random.Int64N(7e17) }
