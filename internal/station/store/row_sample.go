package store

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/manifest"
)

const (
	// The samples are of the last rowSampleCount table pages among the last maxSampledPageCount pages.
	rowSampleCount      = 4
	maxSampledPageCount = 64

	// The fields of SQLite's file header and page header.
	pageSizeOffset  = 16
	cellStartOffset = 5
	tableLeafType   = 0x0d
)

// A rowSample identifies the rows of one page of an SQLite table. A page is filled from its end, so later inserts leave
// the extent as it is.
type rowSample struct {
	manifest.Extent
	hash uint64
}

// compareRows sets c.keepsRows and c.current.rowSamples from content, which c has received. An update may have changed
// one sample.
func (c *comparison) compareRows(content io.ReaderAt) (err error) {
	keptCount := 0
	for _, old := range c.old.rowSamples {
		current, err := readRowSample(content, old.Extent)
		if err != nil {
			return err
		}
		if current == old {
			keptCount++
		}
	}
	c.keepsRows = keptCount >= rowSampleCount-1
	c.current.rowSamples, err = sampleRows(content, c.current.sizeBytes)
	return err
}

// sampleRows returns nil unless content is an SQLite database.
func sampleRows(content io.ReaderAt, sizeBytes int64) (samples []rowSample, _ error) {
	if sizeBytes < headBlockBytes {
		return nil, nil
	}
	header := make([]byte, pageSizeOffset+2)
	if _, err := content.ReadAt(header, 0); err != nil || !bytes.HasPrefix(header, []byte(sqliteMagic)) {
		return nil, err
	}
	strideBytes := int64(binary.BigEndian.Uint16(header[pageSizeOffset:]))
	if strideBytes < headBlockBytes { // The field has 1 for the largest size.
		strideBytes = maxSQLitePageBytes
	}
	pageCount := sizeBytes / strideBytes
	for index := pageCount - 1; index >= max(pageCount-maxSampledPageCount, 1) && len(samples) < rowSampleCount; index-- {
		offset := index * strideBytes
		if _, err := content.ReadAt(header, offset); err != nil {
			return nil, err
		}
		cellStart := int64(binary.BigEndian.Uint16(header[cellStartOffset:]))
		if header[0] != tableLeafType || cellStart == 0 || cellStart >= strideBytes {
			continue
		}
		sample, err := readRowSample(content, manifest.Extent{Start: offset + cellStart, End: offset + strideBytes})
		if err != nil {
			return nil, err
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

func readRowSample(content io.ReaderAt, extent manifest.Extent) (rowSample, error) {
	digest := xxhash.New()
	err := manifest.CopyExtent(digest, content, extent)
	return rowSample{extent, digest.Sum64()}, err
}
