package staging

import "courier/internal/storage/vfs"

// A ConsumingReader frees the blocks of a staged file as they are read in sequence, because the disk
// cannot hold both them and their copy. After a crash the base finds them damaged, and pulls them again.
type ConsumingReader struct {
	file       vfs.File
	nextOffset int64 // a read at another offset frees nothing
	holeEnd    int64
}

// NewConsumingReader returns a reader that keeps the bytes of file before start.
func NewConsumingReader(file vfs.File, start int64) *ConsumingReader {
	return &ConsumingReader{file: file, nextOffset: start, holeEnd: (start + vfs.BulkAlignmentBytes - 1) &^ (vfs.BulkAlignmentBytes - 1)}
}

func (r *ConsumingReader) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := r.file.ReadAt(data, offset)
	if err != nil || offset != r.nextOffset {
		return byteCount, err
	}
	r.nextOffset += int64(byteCount)
	if end := r.nextOffset &^ (vfs.BulkAlignmentBytes - 1); end > r.holeEnd {
		if err := r.file.PunchHole(r.holeEnd, end-r.holeEnd); err != nil {
			return 0, err
		}
		r.holeEnd = end
	}
	return byteCount, nil
}

// HasFreedBlocks reports whether a reader that started at offset 0 has changed its file.
func (r *ConsumingReader) HasFreedBlocks() bool { return r.holeEnd > 0 }
