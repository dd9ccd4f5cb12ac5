package spool

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"courier/internal/format/wire"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// ReadSlackBytes is how much longer than the requested content a read buffer must be.
const ReadSlackBytes = 2 * PageBytes

// ChooseReadLength returns maxLength, or less if a segment ends before that. A read that ends with its segment finds
// its checksums without a seek.
func ChooseReadLength(offset int64, maxLength int) int {
	return min(maxLength, SegmentDataBytes-int(offset%SegmentDataBytes))
}

// RepairObserver learns that pageCount pages of a file were rebuilt. If writeErr is not nil, the
// disk may still have the damaged pages, and the next read rebuilds them again.
type RepairObserver func(path string, pageCount int, writeErr error)

// Reader reads verified content, and repairs the damage that it finds. It is safe for concurrent use.
type Reader struct {
	fileSystem vfs.FS
	path       string
	file       vfs.File
	fileBytes  int64
	onRepair   RepairObserver
	hasMarker  bool // see markerBytes
}

// Open opens the spool file at path. It reads nothing.
func Open(fileSystem vfs.FS, path string, onRepair RepairObserver) (*Reader, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	fileBytes, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Reader{fileSystem, path, file, fileBytes - fileBytes%PageBytes, onRepair, fileBytes > segmentBytes && fileBytes%PageBytes == markerBytes}, nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }

func (r *Reader) getContentBytes() int64 {
	dataPageCount, _ := r.countPages(r.fileBytes - r.fileBytes%segmentBytes)
	return r.fileBytes/segmentBytes*SegmentDataBytes + int64(dataPageCount)*PageBytes
}

// countPages returns the layout of the segment at segmentOffset.
func (r *Reader) countPages(segmentOffset int64) (dataPageCount, columnCount int) {
	pageCount := max(r.getSegmentBytes(segmentOffset)/PageBytes-1, 0)
	if r.hasMarker && pageCount >= 2*maxColumnCount {
		return pageCount - maxColumnCount, maxColumnCount
	}
	dataPageCount = countDataPages(r.getSegmentBytes(segmentOffset))
	return dataPageCount, pageCount - dataPageCount
}

// ReadDirectory returns the argument of [Writer.Commit].
func (r *Reader) ReadDirectory() ([]byte, error) {
	trailerOffset := r.getContentBytes() - trailerBytes
	trailer, err := r.ReadContent(nil, trailerOffset, trailerBytes)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(trailer)
	directoryBytes, version := d.ReadUint32(), d.ReadUint32()
	if string(d.ReadRest()) != trailerMagic {
		return nil, fmt.Errorf("%s is %w: it has no trailer", r.path, ErrDamaged)
	}
	if version != formatVersion {
		return nil, fmt.Errorf("%w: %s has version %d, expected %d", ErrFormat, r.path, version, formatVersion)
	}
	return r.ReadContent(nil, trailerOffset-int64(directoryBytes), int(directoryBytes))
}

// ReadContent returns length bytes from offset. The result is part of scratch if that has a capacity
// of length + [ReadSlackBytes]. The error wraps [ErrDamaged] only if every data page could be read, so
// that only [Reader.Unverified] can help.
func (r *Reader) ReadContent(scratch []byte, offset int64, length int) ([]byte, error) {
	return r.readContent(scratch, offset, length, func(pages []byte, segmentOffset int64, firstIndex int) error {
		if r.readIntactPages(pages, segmentOffset, firstIndex) {
			return nil
		}
		return r.readRepairedPages(pages, segmentOffset, firstIndex)
	})
}

// ScrubContent is ReadContent without a result, for at most [SegmentDataBytes]. It also verifies
// and repairs the parity that protects the range.
func (r *Reader) ScrubContent(offset int64, length int) error {
	scratch, parityBuffer := buffer.Acquire(length+ReadSlackBytes), buffer.Acquire(segmentBytes-SegmentDataBytes)
	defer buffer.Release(scratch)
	defer buffer.Release(parityBuffer)
	_, err := r.readContent(scratch, offset, length, func(pages []byte, segmentOffset int64, firstIndex int) error {
		dataPageCount, columnCount := r.countPages(segmentOffset)
		parity := parityBuffer[:columnCount*PageBytes]
		if r.readIntactPages(pages, segmentOffset, firstIndex) && r.readIntactPages(parity, segmentOffset, dataPageCount) {
			return nil
		}
		return r.readRepairedPages(pages, segmentOffset, firstIndex)
	})
	return err
}

// pageReader fills pages from the segment at segmentOffset, starting at its page firstIndex.
type pageReader func(pages []byte, segmentOffset int64, firstIndex int) error

func (r *Reader) readContent(scratch []byte, offset int64, length int, readPages pageReader) ([]byte, error) {
	if offset < 0 || length < 0 || offset+int64(length) > r.getContentBytes() {
		return nil, fmt.Errorf("%s is %w: its %d bytes of content exclude offset=%d, length=%d",
			r.path, ErrDamaged, r.getContentBytes(), offset, length)
	}
	if length == 0 {
		return scratch[:0], nil
	}
	skippedBytes := int(offset % PageBytes)
	alignedBytes := (skippedBytes + length + PageBytes - 1) &^ (PageBytes - 1)
	scratch = slices.Grow(scratch[:0], alignedBytes)[:alignedBytes]
	for rest, position := scratch, offset-int64(skippedBytes); len(rest) > 0; {
		start := int(position % SegmentDataBytes)
		pages := rest[:min(len(rest), SegmentDataBytes-start)]
		if err := readPages(pages, position/SegmentDataBytes*segmentBytes, start/PageBytes); err != nil {
			return nil, err
		}
		rest, position = rest[len(pages):], position+int64(len(pages))
	}
	return scratch[skippedBytes:][:length], nil
}

func (r *Reader) getSegmentBytes(segmentOffset int64) int {
	return int(min(r.fileBytes-segmentOffset, segmentBytes))
}

// readRepairedPages is a [pageReader] that repairs the whole segment first.
func (r *Reader) readRepairedPages(pages []byte, segmentOffset int64, firstIndex int) error {
	scratch := buffer.Acquire(segmentBytes)
	defer buffer.Release(scratch)
	s := segment(scratch[:r.getSegmentBytes(segmentOffset)])
	_, columnCount := r.countPages(segmentOffset)
	readErr := r.readEachPage(s, segmentOffset)
	repaired, damaged := s.repairPages(columnCount)
	if len(repaired) > 0 {
		r.onRepair(r.path, len(repaired)-1, r.rewritePages(s, segmentOffset, repaired))
	}
	for _, index := range damaged {
		if index < firstIndex || index >= firstIndex+len(pages)/PageBytes {
			continue
		}
		if readErr != nil {
			return readErr
		}
		return fmt.Errorf("%s is %w at offset %d", r.path, ErrDamaged, segmentOffset+int64(index*PageBytes))
	}
	copy(pages, s[firstIndex*PageBytes:])
	return nil
}

// readIntactPages reports whether pages could be read and match their checksums.
func (r *Reader) readIntactPages(pages []byte, segmentOffset int64, firstIndex int) bool {
	checksumOffset := segmentOffset + int64(r.getSegmentBytes(segmentOffset)-PageBytes+firstIndex*checksumBytes)
	checksums := make([]byte, len(pages)/PageBytes*checksumBytes)
	if _, err := r.file.ReadBulkAt(pages, segmentOffset+int64(firstIndex*PageBytes)); err != nil {
		return false
	}
	if _, err := r.file.ReadAt(checksums, checksumOffset); err != nil {
		return false
	}
	for page := range slices.Chunk(pages, PageBytes) {
		if !matchChecksum(page, checksums) {
			return false
		}
		checksums = checksums[checksumBytes:]
	}
	return true
}

// readEachPage reads a segment page by page, so that an unreadable sector costs only its own page,
// which becomes zeros. It returns the last error of a data page.
func (r *Reader) readEachPage(s segment, segmentOffset int64) (lastErr error) {
	dataPageCount, _ := r.countPages(segmentOffset)
	for index := range len(s) / PageBytes {
		if _, err := r.file.ReadAt(s.getPage(index), segmentOffset+int64(index*PageBytes)); err != nil {
			clear(s.getPage(index))
			if index < dataPageCount {
				lastErr = err
			}
		}
	}
	return lastErr
}

// rewritePages overwrites damaged pages in place. Concurrent repairs write identical bytes, and an
// interrupted write changes only bytes that were already wrong.
func (r *Reader) rewritePages(s segment, segmentOffset int64, indexes []int) error {
	file, err := r.fileSystem.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if _, err := file.WriteAt(s.getPage(index), segmentOffset+int64(index*PageBytes)); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}
