package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// stripeBytes is the size of a full stripe: 16 blocks of 256 KiB.
const stripeBytes = 4 << 20

// newFile returns the first version of a path, without content. writerName and number make the name unique.
func (n *node) newFile(directory, writerName string, number int) rules.CreationEvent {
	path := fmt.Sprintf("%s/%d/%s é_%s.%d", directory, number/50, workload.PlainTextMarker, writerName, number)
	return rules.CreationEvent{FileKey: rules.FileKey{Station: n.label, Path: path}}
}

// drawContent gives file a new size, content and modification time.
func drawContent(random *rand.Rand, file rules.CreationEvent) rules.CreationEvent {
	switch random.IntN(400) {
	case 0:
		file.SizeBytes = stripeBytes - 1 + random.IntN(3)
	case 1:
		file.SizeBytes = stripeBytes + random.IntN(stripeBytes/2)
	default:
		file.SizeBytes = workload.DrawLogUniform(random, 256<<10) - 1
	}
	file.ContentSeed, file.ModTimeNanos = random.Uint64(), workload.DrawModTime(random)
	return file
}

// source is the newest version of a path that a client or an instrument has written, and the one before it.
type source struct{ current, previous rules.CreationEvent }

// drawNextVersion returns a version that differs from the current one in everything, only in its
// content, or only in its modification time, or that restores the previous one exactly.
func (s source) drawNextVersion(random *rand.Rand) rules.CreationEvent {
	next := s.current
	switch draw := random.IntN(5); {
	case draw == 0 && next.SizeBytes >= 8:
		next.ContentSeed = random.Uint64()
	case draw == 1:
		next.ModTimeNanos = workload.DrawModTime(random)
	case draw <= 3 && next.Version > 0:
		next = s.previous
	default:
		next = drawContent(random, next)
	}
	next.Version, next.IsWrittenInPlace = s.current.Version+1, false
	return next
}

// copyContent gives file the size, content and modification time of original.
func copyContent(file, original rules.CreationEvent) rules.CreationEvent {
	file.SizeBytes, file.ContentSeed, file.ModTimeNanos = original.SizeBytes, original.ContentSeed, original.ModTimeNanos
	return file
}

// recordCreation records and returns file with its hash.
func (t *trial) recordCreation(file rules.CreationEvent) rules.CreationEvent {
	file.SHA256 = workload.ComputeSHA256(workload.GenerateContent(file.ContentSeed, file.SizeBytes))
	t.history.RecordEvent(file)
	return file
}

// writeSource makes file appear under root atomically.
func writeSource(root string, file rules.CreationEvent) error {
	path, temporaryPath, modTime := filepath.Join(root, file.Path), root+".tmp", time.Unix(0, file.ModTimeNanos)
	return errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(temporaryPath, workload.GenerateContent(file.ContentSeed, file.SizeBytes), 0o600),
		os.Chtimes(temporaryPath, modTime, modTime), os.Rename(temporaryPath, path))
}
