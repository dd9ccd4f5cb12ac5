package recordlog

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

const readAheadBytes = 256 << 10

// Visitor receives a record and its offset. The record is valid only during the call.
// An error stops the iteration and is returned to the caller.
type Visitor func(offset int64, record []byte) error

// Recovery describes the bytes of a log that held no valid record.
type Recovery struct {
	// DamagedBytes had been synced, so confirmed records may be missing. They are reported by
	// every Open until the log is rewritten.
	DamagedBytes int64
	// TornBytes followed the last known sync and were dropped. This is normal after a power loss.
	TornBytes int64
}

// A scanner parses frames through a read-ahead window.
type scanner struct {
	source       io.ReaderAt
	mask         *pageMask // of source
	sizeBytes    int64
	windowBytes  int // minimum size of a read
	window       []byte
	windowOffset int64
	markerOffset int64 // of the last sync marker that replayRecords passed
	err          error // first read error
}

// readRange returns length bytes at offset, or false at the end of the log or after a read error.
func (s *scanner) readRange(offset int64, length int) ([]byte, bool) {
	end := offset + int64(length)
	if s.err != nil || end > s.sizeBytes {
		return nil, false
	}
	if offset < s.windowOffset || end > s.windowOffset+int64(len(s.window)) {
		readBytes := int(min(int64(max(length, s.windowBytes)), s.sizeBytes-offset))
		s.window, s.windowOffset = slices.Grow(s.window[:0], readBytes)[:readBytes], offset
		if count, err := s.source.ReadAt(s.window, offset); count < readBytes {
			s.err = err
			return nil, false
		}
	}
	return s.window[offset-s.windowOffset:][:length:length], true
}

// readFrame returns the record or the sync marker at offset.
func (s *scanner) readFrame(offset int64) (record []byte, isMarker, isValid bool) {
	encoded, isValid := s.readRange(offset, FrameBytes)
	if !isValid {
		return nil, false, false
	}
	f, isValid := decodeFrame(encoded, offset)
	if !isValid || f == markerFrame {
		return nil, isValid, isValid
	}
	record, isValid = s.readRange(offset+FrameBytes, int(f.length))
	return record, false, isValid && newRecordFrame(record) == f
}

// readRecord returns the record at offset. If there is none, the error wraps [ErrDamaged].
func (s *scanner) readRecord(offset int64) ([]byte, error) {
	record, isMarker, isValid := s.readFrame(offset)
	if !isValid || isMarker {
		return nil, fmt.Errorf("record at offset %d: %w", offset, cmp.Or(s.err, ErrDamaged))
	}
	return record, nil
}

// findMarker returns the offset of the first sync marker at or after offset, or 0.
func (s *scanner) findMarker(offset int64) int64 {
	for s.err == nil && offset < s.sizeBytes {
		switch record, isMarker, isValid := s.readFrame(offset); {
		case isMarker:
			return offset
		case isValid:
			offset += FrameBytes + int64(len(record))
		default:
			offset++
		}
	}
	return 0
}

// replayRecords visits the valid records from offset on, and returns where the torn tail starts.
// Invalid bytes are damage, and are skipped, if they precede syncedBytes, a sync marker or the end
// of an unreadable page, which may have held a marker.
func (s *scanner) replayRecords(offset, syncedBytes int64, visit Visitor) (end, damagedBytes int64, err error) {
	for s.err == nil && offset < s.sizeBytes {
		record, isMarker, isValid := s.readFrame(offset)
		if !isValid {
			if offset >= syncedBytes {
				markerOffset := s.findMarker(offset) // may extend the mask
				syncedBytes = max(markerOffset, s.mask.end)
			}
			if offset >= syncedBytes {
				break
			}
			damagedBytes++
			offset++
			continue
		}
		if isMarker {
			s.markerOffset = offset
		} else if visit != nil {
			if err := visit(offset, record); err != nil {
				return 0, 0, err
			}
		}
		offset += FrameBytes + int64(len(record))
	}
	return offset, damagedBytes, s.err
}
