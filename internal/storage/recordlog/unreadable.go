package recordlog

import (
	"io"
	"time"

	"courier/internal/storage/vfs"
)

const (
	// pageBytes is the unit in which a disk or a checksumming file system fails a read.
	pageBytes = 4096
	// Open repeats this many failed reads, so that a disk that drops out briefly loses no record.
	maxReadRetries = 3
	readRetryDelay = time.Second
	// fillByte stands in for unreadable bytes. No frame consists of it.
	fillByte = 0xff
)

// A pageMask is the pages of a log that [Open] could not read. They count as damage.
type pageMask struct {
	isUnreadable map[int64]bool // by page index
	end          int64          // the offset that follows the last unreadable byte
	retryCount   int
}

// A maskedReader returns fillByte for the unreadable pages of a file.
type maskedReader struct {
	file io.ReaderAt
	mask *pageMask
	// isOpening adds the pages that fail to mask. Afterwards a new failure is an error, because the
	// caller may already rely on the page's records.
	isOpening bool
}

func (r maskedReader) ReadAt(data []byte, offset int64) (count int, err error) {
	if offset >= r.mask.end {
		count, err = r.file.ReadAt(data, offset)
		if !r.isOpening || !vfs.IsUnreadable(err) {
			return count, err
		}
	}
	for count, err = 0, nil; count < len(data) && err == nil; {
		position := offset + int64(count)
		var readBytes int
		readBytes, err = r.readPage(data[count:min(len(data), count+int(pageBytes-position%pageBytes))], position)
		count += readBytes
	}
	return count, err
}

// readPage reads a range that lies within one page.
func (r maskedReader) readPage(data []byte, offset int64) (int, error) {
	mask, pageIndex := r.mask, offset/pageBytes
	for !mask.isUnreadable[pageIndex] {
		count, err := r.file.ReadAt(data, offset)
		switch {
		case !r.isOpening || !vfs.IsUnreadable(err):
			return count, err
		case mask.retryCount < maxReadRetries:
			mask.retryCount++
			time.Sleep(readRetryDelay)
		default:
			mask.isUnreadable[pageIndex] = true
			mask.end = max(mask.end, (pageIndex+1)*pageBytes)
		}
	}
	for i := range data {
		data[i] = fillByte
	}
	return len(data), nil
}
