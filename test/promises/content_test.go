package promises

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

const (
	// plainTextMarker is in every path, and in every 256 bytes of content.
	plainTextMarker = "confidential"
	// stripeBytes is the size of a full stripe: 16 blocks of 256 KiB.
	stripeBytes = 4 << 20
)

// generateContent returns the first sizeBytes of the stream that seed selects. Half of the streams
// are random bytes. The others alternate between those, text, samples of a signal, and zeros.
func generateContent(seed uint64, sizeBytes int) []byte {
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
		appendUnit, sectionEnd := selectOne(random, appendUnits), len(content)+drawLogUniform(random, 2<<20)
		for len(content) < min(sectionEnd, sizeBytes) {
			appendUnit()
		}
	}
	for offset := 8; offset < len(content); offset += 256 {
		copy(content[offset:], plainTextMarker)
	}
	return content[:sizeBytes]
}

// newFile returns the first version of a path, without content. writerName and number make the name unique.
func (n *node) newFile(directory, writerName string, number int) creationEvent {
	path := fmt.Sprintf("%s/%d/%s é_%s.%d", directory, number/50, plainTextMarker, writerName, number)
	return creationEvent{fileKey: fileKey{Station: n.label, Path: path}}
}

// drawModTime returns a random time, which says nothing about the order of versions.
func drawModTime(random *rand.Rand) int64 { return 1e18 + random.Int64N(7e17) }

// drawContent gives file a new size, content and modification time.
func drawContent(random *rand.Rand, file creationEvent) creationEvent {
	switch random.IntN(400) {
	case 0:
		file.SizeBytes = stripeBytes - 1 + random.IntN(3)
	case 1:
		file.SizeBytes = stripeBytes + random.IntN(stripeBytes/2)
	default:
		file.SizeBytes = drawLogUniform(random, 256<<10) - 1
	}
	file.ContentSeed, file.ModTimeNanos = random.Uint64(), drawModTime(random)
	return file
}

// source is the newest version of a path that a client or an instrument has written, and the one before it.
type source struct{ current, previous creationEvent }

// drawNextVersion returns a version that differs from the current one in everything, only in its
// content, or only in its modification time, or that restores the previous one exactly.
func (s source) drawNextVersion(random *rand.Rand) creationEvent {
	next := s.current
	switch draw := random.IntN(5); {
	case draw == 0 && next.SizeBytes >= 8:
		next.ContentSeed = random.Uint64()
	case draw == 1:
		next.ModTimeNanos = drawModTime(random)
	case draw <= 3 && next.Version > 0:
		next = s.previous
	default:
		next = drawContent(random, next)
	}
	next.Version, next.IsWrittenInPlace = s.current.Version+1, false
	return next
}

// copyContent gives file the size, content and modification time of original.
func copyContent(file, original creationEvent) creationEvent {
	file.SizeBytes, file.ContentSeed, file.ModTimeNanos = original.SizeBytes, original.ContentSeed, original.ModTimeNanos
	return file
}

// recordCreation records and returns file with its hash.
func (t *trial) recordCreation(file creationEvent) creationEvent {
	file.SHA256 = computeSHA256(generateContent(file.ContentSeed, file.SizeBytes))
	t.history.recordEvent(file)
	return file
}

// writeSource makes file appear under root atomically.
func writeSource(root string, file creationEvent) error {
	path, temporaryPath, modTime := filepath.Join(root, file.Path), root+".tmp", time.Unix(0, file.ModTimeNanos)
	return errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(temporaryPath, generateContent(file.ContentSeed, file.SizeBytes), 0o600),
		os.Chtimes(temporaryPath, modTime, modTime), os.Rename(temporaryPath, path))
}
