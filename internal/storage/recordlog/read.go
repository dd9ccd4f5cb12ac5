package recordlog

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"sync"
)

// typicalRecordBytes is the read size that fetches most records together with their frame.
const typicalRecordBytes = 1024

var windowPool = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// A snapshot reads the synced part of a log from its file, and the rest from memory.
type snapshot struct {
	file        io.ReaderAt
	syncedBytes int64
	pending     []byte
}

func (s snapshot) ReadAt(data []byte, offset int64) (int, error) {
	fileBytes := int(max(0, min(int64(len(data)), s.syncedBytes-offset)))
	if fileBytes > 0 {
		if count, err := s.file.ReadAt(data[:fileBytes], offset); err != nil || count == len(data) {
			return count, err
		}
	}
	count, err := bytes.NewReader(s.pending).ReadAt(data[fileBytes:], max(0, offset-s.syncedBytes))
	return fileBytes + count, err
}

// newScanner returns a scanner over the current records. The caller holds fileMutex.
func (l *Log) newScanner(windowBytes int) scanner {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return scanner{
		source:      snapshot{file: maskedReader{file: l.file, mask: &l.mask}, syncedBytes: l.syncedBytes, pending: l.pending},
		sizeBytes:   l.syncedBytes + int64(len(l.pending)),
		mask:        &l.mask,
		windowBytes: windowBytes,
	}
}

// ReadRecord returns the synced or queued record at offset. The caller owns the result.
// If no valid record starts at offset, the error wraps [ErrDamaged].
func (l *Log) ReadRecord(offset int64) ([]byte, error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	frames := l.newScanner(typicalRecordBytes)
	record, err := frames.readRecord(offset)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", l.path, err)
	}
	return record, nil
}

// Scan visits, in order, the records that were appended before the call. It does not block Append
// or Sync. If it skips damaged records, it visits the rest and returns an error wrapping
// [ErrDamaged]. If Rewrite may run concurrently, visit must not call methods of the log.
func (l *Log) Scan(visit Visitor) error {
	return l.ScanRange(0, math.MaxInt64, visit)
}

// ScanRange is Scan for the records from offset start up to, and excluding, offset end.
// Each bound is the offset of a record, a result of Size, or beyond that end of the log.
func (l *Log) ScanRange(start, end int64, visit Visitor) error {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	frames := l.newScanner(readAheadBytes)
	frames.sizeBytes = min(frames.sizeBytes, end)
	window := windowPool.Get().(*[readAheadBytes]byte)
	defer windowPool.Put(window)
	frames.window = window[:0]
	_, damagedBytes, err := frames.replayRecords(max(start, headerBytes), frames.sizeBytes, visit)
	if err == nil && damagedBytes > 0 {
		return fmt.Errorf("scan %s: %w: %d bytes fail their checksum", l.path, ErrDamaged, damagedBytes)
	}
	return err
}

// VerifyRange checks the frames from offset start, which is 0 or an earlier result, that begin before
// offset end. It returns the offset of the next frame, or that of the first invalid one with an error
// wrapping [ErrDamaged].
func (l *Log) VerifyRange(start, end int64) (next int64, err error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	frames := l.newScanner(readAheadBytes)
	for next = max(start, headerBytes); next < end; {
		record, _, isValid := frames.readFrame(next)
		if !isValid {
			return next, fmt.Errorf("verify %s at offset %d: %w", l.path, next, cmp.Or(frames.err, ErrDamaged))
		}
		next += FrameBytes + int64(len(record))
	}
	return next, nil
}
