package spool

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"courier/internal/storage/vfs"
)

func newRandomSegment(dataPageCount int) segment {
	data := make([]byte, dataPageCount*PageBytes, segmentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	return sealSegment(data, countColumns(dataPageCount))
}

func TestBurstBetweenPageBoundariesIsRestored(t *testing.T) {
	original := newRandomSegment(maxDataPageCount)
	for _, offset := range []int{100*PageBytes + 512, 100*PageBytes + 3584, SegmentDataBytes - 1024} {
		s := segment(bytes.Clone(original))
		clear(s[offset:][:rowBytes])
		if _, damaged := s.repairPages(maxColumnCount); len(damaged) > 0 || !bytes.Equal(s, original) {
			t.Errorf("offset=%d: damaged pages = %v, expected a complete repair", offset, damaged)
		}
	}
}

func TestErasedColumnsAreNotTakenForIntact(t *testing.T) {
	s := newRandomSegment(64)
	clear(s[PageBytes:])
	if repaired, _ := s.repairPages(countColumns(64)); len(repaired) > 0 {
		t.Errorf("repaired pages = %v, expected none", repaired)
	}
}

func TestRebuiltPageMustMatchItsChecksum(t *testing.T) {
	s := newRandomSegment(64)
	clear(s.getPage(1))
	if repaired, _ := s.repairPages(countColumns(64) + 1); len(repaired) > 0 {
		t.Errorf("repaired pages = %v with a wrong column count, expected none", repaired)
	}
}

// Release 0.3.0 derives the layout of the last segment from its size alone.
func TestLargeFileHasTheLayoutOfEarlierReleases(t *testing.T) {
	disk := vfs.NewMemory()
	w, err := Create(disk, "/spool")
	if err != nil {
		t.Fatal(err)
	}
	w.Append(bytes.Repeat([]byte("x"), SegmentDataBytes+100_000))
	if err := w.Commit([]byte("directory")); err != nil {
		t.Fatal(err)
	}
	if info, err := disk.Stat("/spool"); err != nil || info.Size() != 2*segmentBytes {
		t.Errorf("Stat = %v, expected two full segments", err)
	}
}

// A file that has lost its marker is read with a wrong column count.
func TestDamagedChecksumChangesNoPageUnderAWrongLayout(t *testing.T) {
	original := sealSegment(newRandomSegment(70)[:70*PageBytes], maxColumnCount)
	s := segment(bytes.Clone(original))
	s.getTable()[0]++
	repaired, _ := s.repairPages(s.getTableIndex() - countDataPages(len(s)))
	if len(repaired) > 0 || !bytes.Equal(s.getPage(0), original.getPage(0)) {
		t.Errorf("repaired pages = %v, expected none and an unchanged first page", repaired)
	}
}
