package store

import "courier/internal/storage/vfs"

// A consumingReader frees the blocks of a staged file as they are read in sequence, because the disk
// cannot hold both them and their copy. After a crash the base finds them damaged, and pulls them again.
type consumingReader struct {
	file       vfs.File
	nextOffset int64 // a read at another offset frees nothing
	holeEnd    int64
}

// newConsumingReader returns a reader that keeps the bytes of file before start.
func newConsumingReader(file vfs.File, start int64) *consumingReader {
	return &consumingReader{file: file, nextOffset: start, holeEnd: (start + vfs.BulkAlignmentBytes - 1) &^ (vfs.BulkAlignmentBytes - 1)}
}

func (r *consumingReader) ReadAt(data []byte, offset int64) (int, error) {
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
