// Package spool stores bytes in immutable files that detect and repair their own damage.
//
// The content of a spool file is the payload of one or more accepted files, followed by a directory
// that describes them. It is cut into segments, each with its own parity and checksums, so payload
// and directory are protected alike and at the same cost for every file size.
// docs/formats/station.md describes the layout.
package spool

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"courier/internal/format/piece"
)

const (
	// PageBytes is the unit of checksums and of repair.
	PageBytes = 4096

	pagesPerParityPage = 16
	maxDataPageCount   = 960 // the largest count whose checksums fit in one page
	checksumBytes      = 4
	sectorBytes        = 512

	// SegmentDataBytes is the content of a full segment.
	SegmentDataBytes = maxDataPageCount * PageBytes
	segmentBytes     = SegmentDataBytes + SegmentDataBytes/pagesPerParityPage + PageBytes

	// A file of several segments has only full ones, so that each has maxColumnCount columns. No release has written
	// the files that end with markerBytes zeros, whose short last segment has that many too. They are only read.
	maxColumnCount = maxDataPageCount / pagesPerParityPage
	rowBytes       = maxColumnCount * PageBytes
	markerBytes    = 8

	// The trailer is the directory's length, the format version and the magic.
	trailerBytes  = 16
	trailerMagic  = "COURSPOL"
	formatVersion = 2
)

var (
	// ErrDamaged is wrapped by errors that report content that parity cannot restore.
	ErrDamaged = errors.New("damaged beyond repair")
	// ErrFormat is wrapped by errors that report an intact file of another format version.
	ErrFormat = errors.New("unsupported spool format")
)

// EstimateFileBytes returns an upper bound of the disk space that contentBytes take.
func EstimateFileBytes(contentBytes int64) int64 {
	if contentBytes > SegmentDataBytes-4*PageBytes { // A file system without holes allocates the padding of the last segment.
		return ((contentBytes+rowBytes)/SegmentDataBytes + 1) * segmentBytes
	}
	return contentBytes + contentBytes/(pagesPerParityPage-1) + 4*PageBytes
}

// segment is n data pages, ceil(n/16) or maxColumnCount parity pages and one page of checksums. The pages whose
// indexes are equal modulo the parity page count form a column with one parity page, so adjacent
// pages are in different columns and a burst of damage costs each column one page.
type segment []byte

// countDataPages returns n for a segment of sizeBytes.
func countDataPages(sizeBytes int) int {
	pageCount := max(sizeBytes/PageBytes-1, 0)
	return pageCount - (pageCount+pagesPerParityPage)/(pagesPerParityPage+1)
}

func countColumns(dataPageCount int) int {
	return (dataPageCount + pagesPerParityPage - 1) / pagesPerParityPage
}

// sealSegment appends parity and checksums to data, which is a whole number of pages at the start
// of a segment buffer.
func sealSegment(data []byte, columnCount int) segment {
	dataPageCount := len(data) / PageBytes
	s := segment(data[:len(data)+(columnCount+1)*PageBytes])
	clear(s[len(data):])
	for index := range s.getTableIndex() {
		if index < dataPageCount { // in the same pass, so that the page is fetched from memory once
			parity := s.getPage(dataPageCount + index%columnCount)
			subtle.XORBytes(parity, parity, s.getPage(index))
		}
		s.updateChecksum(index)
	}
	s.updateTableChecksum()
	return s
}

func (s segment) getPage(index int) []byte { return s[index*PageBytes:][:PageBytes] }
func (s segment) getTableIndex() int       { return len(s)/PageBytes - 1 }
func (s segment) getTable() []byte         { return s.getPage(s.getTableIndex()) }

func (s segment) updateChecksum(index int) {
	binary.BigEndian.PutUint32(s.getTable()[index*checksumBytes:], piece.ComputeChecksum(s.getPage(index)))
}

func (s segment) updateTableChecksum() {
	const end = PageBytes - checksumBytes
	binary.BigEndian.PutUint32(s.getTable()[end:], piece.ComputeChecksum(s.getTable()[:end]))
}

func (s segment) isTableIntact() bool {
	const end = PageBytes - checksumBytes
	return matchChecksum(s.getTable()[:end], s.getTable()[end:])
}

func matchChecksum(data, checksum []byte) bool {
	return piece.ComputeChecksum(data) == binary.BigEndian.Uint32(checksum)
}

// listColumn returns the indexes of a column's data pages and of its parity page.
func (s segment) listColumn(column, columnCount int) []int {
	var indexes []int
	dataPageCount := s.getTableIndex() - columnCount
	for index := column; index < dataPageCount; index += columnCount {
		indexes = append(indexes, index)
	}
	return append(indexes, dataPageCount+column)
}

// repairPages rebuilds what parity can. It returns the indexes of the pages that it changed, and of
// those that remain damaged.
func (s segment) repairPages(columnCount int) (repaired, damaged []int) {
	hasChecksums := s.isTableIntact()
	trustsParity := !hasChecksums && !s.contradictsLayout(columnCount)
	for column := range columnCount {
		indexes := s.listColumn(column, columnCount)
		syndrome, failed := s.checkColumn(indexes)
		switch {
		case len(failed) == 0:
		case hasChecksums && s.restorePages(failed, syndrome[:]):
			repaired = append(repaired, failed...)
		// Without checksums, a column is intact if it agrees with its parity. An erased one agrees too.
		case trustsParity && (len(failed) == 1 || syndrome == [PageBytes]byte{} && !s.isErased(indexes)):
			for _, index := range failed {
				subtle.XORBytes(s.getPage(index), s.getPage(index), syndrome[:])
				s.updateChecksum(index)
			}
			repaired = append(repaired, failed...)
		default:
			damaged = append(damaged, failed...)
		}
	}
	if len(repaired) > 0 {
		s.updateTableChecksum()
		repaired = append(repaired, s.getTableIndex())
	}
	return repaired, damaged
}

// checkColumn returns the XOR of the pages at indexes, and those of them that do not match their checksums.
func (s segment) checkColumn(indexes []int) (syndrome [PageBytes]byte, failed []int) {
	for _, index := range indexes {
		subtle.XORBytes(syndrome[:], syndrome[:], s.getPage(index))
		if !matchChecksum(s.getPage(index), s.getTable()[index*checksumBytes:]) {
			failed = append(failed, index)
		}
	}
	return syndrome, failed
}

// contradictsLayout reports whether a column of intact pages disagrees with its parity, which shows that the file has
// another layout than its size suggests.
func (s segment) contradictsLayout(columnCount int) bool {
	for column := range columnCount {
		if syndrome, failed := s.checkColumn(s.listColumn(column, columnCount)); len(failed) == 0 && syndrome != [PageBytes]byte{} {
			return true
		}
	}
	return false
}

// restorePages applies syndrome to the failed pages of one column if they then match their checksums. There may be two
// if one burst has hit the end of the first and the start of the second.
func (s segment) restorePages(failed []int, syndrome []byte) bool {
	if len(failed) > 2 {
		return false
	}
	first, last := s.getPage(failed[0]), s.getPage(failed[len(failed)-1])
	isMismatch := func(index int) bool { return !matchChecksum(s.getPage(index), s.getTable()[index*checksumBytes:]) }
	applySyndrome := func(splitOffset int) {
		subtle.XORBytes(first[splitOffset:], first[splitOffset:], syndrome[splitOffset:])
		subtle.XORBytes(last[:splitOffset], last[:splitOffset], syndrome[:splitOffset])
	}
	for splitOffset := sectorBytes; splitOffset < PageBytes; splitOffset += sectorBytes {
		applySyndrome(splitOffset)
		if !slices.ContainsFunc(failed, isMismatch) {
			return true
		}
		applySyndrome(splitOffset) // The second XOR reverts the first.
	}
	return false
}

// isErased reports whether the pages at indexes all have one pattern of up to a sector.
func (s segment) isErased(indexes []int) bool {
	first := s.getPage(indexes[0])
	return bytes.Equal(first[sectorBytes:], first[:PageBytes-sectorBytes]) &&
		!slices.ContainsFunc(indexes, func(index int) bool { return !bytes.Equal(s.getPage(index), first) })
}
