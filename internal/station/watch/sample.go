package watch

import (
	"bytes"
	"os"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	sampleCount    = 4
	maxSampleBytes = 1 << 10
	// In a file of up to maxSmallFrameBytes, any change outside the header makes a new frame. A larger
	// file that changes in part is more likely a database, which would be sent whole at every scan.
	maxSmallFrameBytes = 1 << 20
)

// A sample is enough of a file's content to tell an append from an overwrite. It decides only when a
// file is sent, never whether it is accepted.
type sample struct {
	checksums [sampleCount]uint32 // of the middle of each quarter; 0 if it has only zeros
	isValid   bool
	// isClosed reports that the writer of an overwritten file has closed it since the previous sample.
	isClosed bool
}

// change is how a file differs from its previous observation.
type change uint8

const (
	changeUnknown change = iota
	changeAppended
	changeOverwritten
)

// sampleFile returns a sample of a file that now has stamp, and how the file differs from previous.
func (w *Watcher) sampleFile(previous *trackedFile, stamp vfs.Stamp) (sample, change) {
	sourcePath := w.getSourcePath(previous.relativePath)
	file, err := w.source.OpenFile(sourcePath, os.O_RDONLY, 0)
	if err != nil { // the acceptance reports it
		return sample{}, changeUnknown
	}
	defer file.Close()
	kind := classifyChange(file, previous, stamp)
	current := sample{checksums: computeChecksums(file, stamp.SizeBytes), isValid: true}
	if kind == changeOverwritten || previous.isFrame() {
		current.isClosed = w.closes.WasClosed(sourcePath)
	}
	return current, kind
}

// startsWithSample reports whether a file seems to start with the content that original had at its last sample.
func (w *Watcher) startsWithSample(relativePath string, original *trackedFile) bool {
	file, err := w.source.OpenFile(w.getSourcePath(relativePath), os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return computeChecksums(file, original.sizeBytes) == original.sample.checksums
}

// continuesSample reports whether a file seems to be original, perhaps after appends or small edits.
func (w *Watcher) continuesSample(relativePath string, original *trackedFile) bool {
	file, err := w.source.OpenFile(w.getSourcePath(relativePath), os.O_RDONLY, 0)
	if err != nil { // The next scan reports it.
		return true
	}
	defer file.Close()
	info, err := file.Stat()
	return err != nil || classifyChange(file, original, vfs.GetStamp(info)) != changeOverwritten
}

func classifyChange(file vfs.File, previous *trackedFile, stamp vfs.Stamp) change {
	if stamp.SizeBytes < previous.sizeBytes {
		return changeOverwritten
	}
	if !previous.sample.isValid {
		return changeUnknown
	}
	hasGrown := stamp.SizeBytes > previous.sizeBytes
	wasOnlyHeader := previous.sizeBytes <= sampleCount*maxSampleBytes && stamp.SizeBytes >= 2*previous.sizeBytes && stamp.Inode == previous.inode
	changedCount := 0
	for index, checksum := range computeChecksums(file, previous.sizeBytes) {
		mayBeHeader := index == 0 && hasGrown || wasOnlyHeader
		wasPreallocated := previous.sample.checksums[index] == 0
		if checksum != previous.sample.checksums[index] && !mayBeHeader && !wasPreallocated {
			changedCount++
		}
	}
	switch {
	case changedCount == 0 && hasGrown:
		return changeAppended
	case changedCount > sampleCount/2, changedCount > 0 && (stamp.Inode != previous.inode || stamp.SizeBytes <= maxSmallFrameBytes):
		return changeOverwritten
	default:
		return changeUnknown
	}
}

func computeChecksums(file vfs.File, sizeBytes int64) (checksums [sampleCount]uint32) {
	data := make([]byte, maxSampleBytes)
	for index := range int64(sampleCount) {
		start, end := sizeBytes*index/sampleCount, sizeBytes*(index+1)/sampleCount
		length := min(end-start, maxSampleBytes)
		readBytes, _ := file.ReadAt(data[:length], (start+end-length)/2) // a short read counts as a change
		checksums[index] = piece.ComputeChecksum(bytes.TrimRight(data[:readBytes], "\x00"))
	}
	return checksums
}
