package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"courier/internal/station/store/blockdiff"
	"courier/internal/storage/vfs"
)

// A checkpoint copies the frames of a write-ahead log to the database, up to some commit. It skips each page that also
// has a later frame, so the database alone can stay torn for as long as queries overlap.
const (
	frameCountOffset = 16
	indexSaltOffset  = 32

	logHeaderBytes     = 32
	logPageBytesOffset = 8
	logSaltOffset      = 16
	frameHeaderBytes   = 24
	frameSaltOffset    = 8

	databaseHeaderBytes     = 100
	databasePageBytesOffset = 16
	changeCounterOffset     = 24
	pageCountOffset         = 28
	// The page count is valid if this offset repeats the change counter.
	validCounterOffset = 92
)

var (
	errLogChanged = fmt.Errorf("%w: SQLite has restarted its write-ahead log", errBlockChanged)
	// ErrPartialCheckpoint wraps [ErrChanged]. It lasts until the next checkpoint, even if the file does not change.
	ErrPartialCheckpoint = fmt.Errorf("%w: the last SQLite checkpoint has copied only a part of a transaction", ErrChanged)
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

// checkCheckpoint returns [ErrPartialCheckpoint] if the input is torn. It must be called between the two reads of a [frozenFile].
func (in *input) checkCheckpoint() error {
	index := in.readLogIndex()
	// A recovery counts every frame as attempted and none as copied. A running checkpoint would not let the file settle.
	isRecovered := index.copiedCount == 0 && in.IsUnfinished && !in.IsGrowing && !in.isShorterThanPageCount()
	if isRecovered || index.attemptedCount == 0 || index.attemptedCount > index.frameCount || index.copiedCount == index.frameCount {
		return nil
	}
	log := in.openSidecar("-wal")
	if log == nil {
		return nil
	}
	defer log.Close()
	header := make([]byte, logHeaderBytes)
	if _, err := log.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	sizeBytes := int64(binary.BigEndian.Uint32(header[logPageBytesOffset:]))
	// Another salt shows an obsolete index, or a restart. That follows a complete checkpoint, which the second read detects.
	if !bytes.HasPrefix(header[logSaltOffset:], index.salt[:]) || sizeBytes < blockdiff.HeadBlockBytes || sizeBytes > maxSQLitePageBytes {
		return nil
	}
	err := in.compareFrames(log, index, sizeBytes)
	if errors.Is(err, io.EOF) || in.readLogIndex().salt != index.salt {
		return errLogChanged
	}
	return err
}

// isShorterThanPageCount reports whether the input lacks pages that its header counts, as after a checkpoint on a full disk.
func (in *input) isShorterThanPageCount() bool {
	header := make([]byte, databaseHeaderBytes)
	if _, err := in.file.ReadAt(header, 0); err != nil || !bytes.Equal(header[changeCounterOffset:][:4], header[validCounterOffset:][:4]) {
		return false
	}
	sizeBytes := int64(binary.BigEndian.Uint16(header[databasePageBytesOffset:]))
	if sizeBytes == 1 {
		sizeBytes = maxSQLitePageBytes
	}
	info, err := in.file.Stat()
	return err == nil && info.Size() < sizeBytes*int64(binary.BigEndian.Uint32(header[pageCountOffset:]))
}

// compareFrames returns nil if the input is in the state before log or after one of its commits: it has the
// newest frame of each page up to there, and no later one. sizeBytes is the page size.
func (in *input) compareFrames(log vfs.File, index logIndex, sizeBytes int64) (result error) {
	frame, page := make([]byte, frameHeaderBytes+sizeBytes), make([]byte, sizeBytes)
	matchedPages, missingPages := map[uint32]bool{}, map[uint32]bool{}
	for frameIndex := range index.attemptedCount {
		if readBytes, err := log.ReadAt(frame, logHeaderBytes+frameIndex*int64(len(frame))); readBytes < len(frame) || in.ctx.Err() != nil {
			return errors.Join(err, in.ctx.Err())
		}
		// Only the frame of a commit has the page count of the database.
		pageNumber, pageCount := binary.BigEndian.Uint32(frame), binary.BigEndian.Uint32(frame[4:])
		if pageNumber == 0 || !bytes.HasPrefix(frame[frameSaltOffset:], index.salt[:]) {
			return errLogChanged
		}
		delete(missingPages, pageNumber)
		switch readBytes, err := in.file.ReadAt(page, int64(pageNumber-1)*sizeBytes); {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case !bytes.Equal(page[:readBytes], frame[frameHeaderBytes:]):
			missingPages[pageNumber] = true
		case !matchedPages[pageNumber]:
			matchedPages[pageNumber], result = true, ErrPartialCheckpoint
		}
		if pageCount > 0 && !containsPageUpTo(missingPages, pageCount) {
			result = nil
		}
	}
	return result
}

func containsPageUpTo(pages map[uint32]bool, maxPageNumber uint32) bool {
	for pageNumber := range pages {
		if pageNumber <= maxPageNumber {
			return true
		}
	}
	return false
}
