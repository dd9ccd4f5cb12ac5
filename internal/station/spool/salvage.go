package spool

import (
	"bytes"
	"encoding/binary"
	"io"
)

// The size of a file locates the checksums of its last segment, so after a truncation that segment
// cannot be verified. Its data pages are still where they were written. The caller of the functions
// below must verify what they return.

// Unverified returns the content without checking or repairing it. Parity and checksums follow its end.
func (r *Reader) Unverified() io.ReaderAt { return unverifiedContent{r.file} }

type unverifiedContent struct{ file io.ReaderAt }

func (c unverifiedContent) ReadAt(data []byte, offset int64) (readBytes int, err error) {
	for readBytes < len(data) && err == nil {
		position := offset + int64(readBytes)
		start := position % SegmentDataBytes
		part := data[readBytes:][:min(len(data)-readBytes, int(SegmentDataBytes-start))]
		var partBytes int
		partBytes, err = c.file.ReadAt(part, position/SegmentDataBytes*segmentBytes+start)
		readBytes += partBytes
	}
	return readBytes, err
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
