package spool

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// The size of a file locates the checksums of its last segment, so after a truncation that segment
// cannot be verified. Its data pages are still where they were written. The caller of the functions
// below must verify what they return.

// Unverified returns the content with the repairs that parity allows, including the pages that cannot be
// verified. Parity and checksums follow its end. The result is not safe for concurrent use.
func (r *Reader) Unverified() io.ReaderAt { return &unverifiedContent{reader: r, segmentOffset: -1} }

// unverifiedContent keeps the last segment that it has read.
type unverifiedContent struct {
	reader        *Reader
	segmentOffset int64
	segment       segment
	damaged       []int
	readErr       error
}

func (c *unverifiedContent) ReadAt(data []byte, offset int64) (readBytes int, _ error) {
	for readBytes < len(data) {
		position := offset + int64(readBytes)
		segmentOffset, start := position/SegmentDataBytes*segmentBytes, int(position%SegmentDataBytes)
		if segmentOffset+int64(start) >= c.reader.fileBytes { // A truncation can leave part of a page.
			restBytes, err := c.reader.file.ReadAt(data[readBytes:], segmentOffset+int64(start))
			return readBytes + restBytes, err
		}
		if segmentOffset != c.segmentOffset {
			_, columnCount := c.reader.countPages(segmentOffset)
			sizeBytes := c.reader.getSegmentBytes(segmentOffset)
			c.segmentOffset, c.segment = segmentOffset, slices.Grow(c.segment[:0], sizeBytes)[:sizeBytes]
			c.readErr = c.reader.readEachPage(c.segment, segmentOffset)
			_, c.damaged = c.segment.repairPages(columnCount)
		}
		if c.readErr != nil && slices.Contains(c.damaged, start/PageBytes) {
			if _, err := c.reader.file.ReadAt(c.segment.getPage(start/PageBytes), segmentOffset+int64(start-start%PageBytes)); err != nil {
				return readBytes, err
			}
		}
		readBytes += copy(data[readBytes:], c.segment.getPage(start / PageBytes)[start%PageBytes:])
	}
	return readBytes, nil
}

// FindDirectory returns the unverified directory of a file that has lost only parity and checksums
// from its end, or nil.
func (r *Reader) FindDirectory() []byte {
	content, trailer := r.Unverified(), make([]byte, trailerBytes)
	expected := append(binary.BigEndian.AppendUint32(nil, formatVersion), trailerMagic...)
	end := r.fileBytes/segmentBytes*SegmentDataBytes + min(r.fileBytes%segmentBytes, SegmentDataBytes)
	for offset := end - trailerBytes; offset >= max(end-(segmentBytes-SegmentDataBytes)-trailerBytes, 0); offset -= PageBytes {
		if _, err := content.ReadAt(trailer, offset); err != nil || !bytes.HasSuffix(trailer, expected) {
			continue
		}
		length := int64(binary.BigEndian.Uint32(trailer))
		if length > offset {
			continue
		}
		if directory, err := io.ReadAll(io.NewSectionReader(content, offset-length, length)); err == nil {
			return directory
		}
	}
	return nil
}
