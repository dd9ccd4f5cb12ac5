package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"courier/internal/storage/vfs"
)

// A checkpoint copies the frames of a write-ahead log to the database, up to some commit. It skips each page that also
// has a later frame, so the database alone can stay torn for as long as queries overlap. The copy takes those pages from the log.
const (
	frameCountOffset = 16
	indexSaltOffset  = 32

	logHeaderBytes     = 32
	logPageBytesOffset = 8
	logSaltOffset      = 16
	frameHeaderBytes   = 24
	frameSaltOffset    = 8

	// maxSkippedBytes limits the pages that one copy takes from a log, which stay in memory.
	maxSkippedBytes = 32 << 20
)

var (
	errLogChanged       = fmt.Errorf("%w: SQLite has restarted its write-ahead log", errBlockChanged)
	errCheckpointBehind = fmt.Errorf("%w: SQLite has yet to copy over %d bytes of a checkpoint", ErrChanged, maxSkippedBytes)
)

// logIndex is the header of the index of a write-ahead log. The salt changes whenever the log restarts.
type logIndex struct {
	salt                                    [8]byte
	frameCount, copiedCount, attemptedCount int64
}

// readLogIndex returns the zero value if the input has no index.
func (in *input) readLogIndex() logIndex {
	file := in.openSidecar("-shm")
	if file == nil {
		return logIndex{}
	}
	defer file.Close()
	header := make([]byte, attemptedFramesOffset+4)
	if readBytes, _ := file.ReadAt(header, 0); readBytes < len(header) {
		return logIndex{}
	}
	readCount := func(offset int) int64 { return int64(binary.NativeEndian.Uint32(header[offset:])) }
	return logIndex{
		salt: [8]byte(header[indexSaltOffset:]), frameCount: readCount(frameCountOffset),
		copiedCount: readCount(copiedFramesOffset), attemptedCount: max(readCount(attemptedFramesOffset), readCount(copiedFramesOffset)),
	}
}

// A checkpointPatch is what a database lacks of the state at the end of its last checkpoint.
type checkpointPatch struct {
	pagesByOffset        map[int64][]byte
	pageBytes, sizeBytes int64
}

// readCheckpointPatch returns nil if the input lacks nothing. It must be called between the two reads of a [frozenFile].
func (in *input) readCheckpointPatch() (*checkpointPatch, error) {
	index := in.readLogIndex()
	if index.attemptedCount == 0 || index.attemptedCount > index.frameCount || index.copiedCount == index.frameCount {
		return nil, nil
	}
	log := in.openSidecar("-wal")
	if log == nil {
		return nil, nil
	}
	defer log.Close()
	header := make([]byte, logHeaderBytes)
	if _, err := log.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	patch := &checkpointPatch{pagesByOffset: map[int64][]byte{}, pageBytes: int64(binary.BigEndian.Uint32(header[logPageBytesOffset:]))}
	// Another salt shows an obsolete index, or a restart. That follows a complete checkpoint, which the second read detects.
	if !bytes.HasPrefix(header[logSaltOffset:], index.salt[:]) || patch.pageBytes < headBlockBytes || patch.pageBytes > maxSQLitePageBytes {
		return nil, nil
	}
	logOffsets, err := patch.locateFrames(log, index)
	if err == nil {
		err = patch.readPages(log, in.file, logOffsets)
	}
	if errors.Is(err, io.EOF) || in.readLogIndex().salt != index.salt {
		return nil, errLogChanged
	}
	if err != nil || len(patch.pagesByOffset) == 0 {
		return nil, err
	}
	return patch, nil
}

// locateFrames sets p.sizeBytes, and maps the offset of each page that the checkpoint may not have copied to its offset in log.
func (p *checkpointPatch) locateFrames(log vfs.File, index logIndex) (map[int64]int64, error) {
	copied, skipped := map[int64]int64{}, map[int64]int64{}
	header := make([]byte, frameHeaderBytes)
	for frameIndex := range index.frameCount {
		frameOffset := logHeaderBytes + frameIndex*(frameHeaderBytes+p.pageBytes)
		if _, err := log.ReadAt(header, frameOffset); err != nil {
			return nil, err
		}
		offset := (int64(binary.BigEndian.Uint32(header)) - 1) * p.pageBytes
		switch {
		case offset < 0 || !bytes.HasPrefix(header[frameSaltOffset:], index.salt[:]):
			return nil, errLogChanged
		case frameIndex < index.copiedCount:
			copied[offset] = frameOffset + frameHeaderBytes
		case frameIndex < index.attemptedCount:
			skipped[offset] = frameOffset + frameHeaderBytes
		case skipped[offset] == 0 && copied[offset] != 0:
			skipped[offset] = copied[offset]
		}
		if frameIndex == index.attemptedCount-1 { // The frame of a commit has the page count of the database.
			p.sizeBytes = int64(binary.BigEndian.Uint32(header[4:])) * p.pageBytes
		}
	}
	return skipped, nil
}

// readPages adds the pages of logOffsets that differ from database.
func (p *checkpointPatch) readPages(log, database vfs.File, logOffsets map[int64]int64) error {
	page, present := make([]byte, p.pageBytes), make([]byte, p.pageBytes)
	for offset, logOffset := range logOffsets {
		if readBytes, err := log.ReadAt(page, logOffset); readBytes < len(page) {
			return err
		}
		switch readBytes, err := database.ReadAt(present, offset); {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case offset >= p.sizeBytes || bytes.Equal(page, present[:readBytes]):
		case int64(len(p.pagesByOffset))*p.pageBytes >= maxSkippedBytes:
			return errCheckpointBehind
		default:
			p.pagesByOffset[offset] = bytes.Clone(page)
		}
	}
	return nil
}

// A patchedFile is a database with its checkpointPatch, which can make it longer.
type patchedFile struct{ *frozenFile }

func (f patchedFile) getInfo() fs.FileInfo {
	return patchedInfo{resizedInfo{f.info, max(f.info.Size(), f.patch.sizeBytes)}}
}

func (f patchedFile) Stat() (fs.FileInfo, error) { return f.getInfo(), nil }

func (f patchedFile) ReadAt(data []byte, offset int64) (int, error) {
	readBytes, err := f.frozenFile.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	end := max(min(offset+int64(len(data)), f.getInfo().Size()), offset)
	clear(data[readBytes : end-offset])
	for start := offset - offset%f.patch.pageBytes; start < end; start += f.patch.pageBytes {
		if page := f.patch.pagesByOffset[start]; page != nil {
			copy(data[max(start-offset, 0):], page[max(offset-start, 0):])
		}
	}
	if end-offset < int64(len(data)) {
		return int(end - offset), io.EOF
	}
	return len(data), nil
}

// patchedInfo describes a patchedFile.
type patchedInfo struct{ resizedInfo }

// getSourceBytes returns the size that the source had on its disk.
func (in *input) getSourceBytes() int64 {
	if info, isPatched := in.info.(patchedInfo); isPatched {
		return info.FileInfo.Size()
	}
	return in.info.Size()
}
