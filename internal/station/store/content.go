package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sort"

	"courier/internal/format/manifest"
	"courier/internal/station/store/blockdiff"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// maxOpenLayers bounds the descriptors and the decoded chunks of one layeredContent.
const maxOpenLayers = 4

var errLayerMissing = errors.New("the station has no copy of some bytes that the file refers to")

// A segment says that the content from offset on is an extent of reader.
type segment struct {
	offset int64
	reader io.ReaderAt
	extent manifest.Extent
}

// A segmentReader reads content that consists of adjacent segments.
type segmentReader struct {
	segments  []segment
	sizeBytes int64
}

func (r *segmentReader) appendSegment(reader io.ReaderAt, extent manifest.Extent) {
	r.segments = append(r.segments, segment{r.sizeBytes, reader, extent})
	r.sizeBytes += extent.End - extent.Start
}

func (r *segmentReader) ReadAt(data []byte, offset int64) (readBytes int, _ error) {
	for readBytes < len(data) {
		position := offset + int64(readBytes)
		if position >= r.sizeBytes {
			return readBytes, io.EOF
		}
		found := r.segments[sort.Search(len(r.segments), func(i int) bool { return r.segments[i].offset > position })-1]
		start := found.extent.Start + position - found.offset
		run := data[readBytes:][:min(int64(len(data)-readBytes), found.extent.End-start)]
		runBytes, err := found.reader.ReadAt(run, start)
		readBytes += runBytes
		if runBytes < len(run) {
			return readBytes, err
		}
	}
	return readBytes, nil
}

// layeredContent reads a version from its layers. It is not safe for concurrent use.
type layeredContent struct {
	segmentReader
	station     *Station
	missing     []manifest.Extent
	open        []*layerReader // the least recently opened first
	legacyBasis vfs.File
}

// openContent requires that the layers of the version id stay in the spool until Close.
func (s *Station) openContent(id manifest.FileID) (_ *layeredContent, err error) {
	c := &layeredContent{station: s}
	s.mutex.Lock()
	version := s.findSource(id)
	if version == nil {
		s.mutex.Unlock()
		return nil, errLayerMissing
	}
	c.sizeBytes = version.getContentBytes()
	c.missing = []manifest.Extent{{End: c.sizeBytes}}
	for layer := range s.iterateLayers(version) {
		c.addLayer(&layerReader{content: c, id: layer.ID}, layer.secret.Delta.ListLiterals(layer.getContentBytes()))
	}
	legacyPath := s.legacyBases.FindPath(version.secret.Delta)
	s.mutex.Unlock()

	if legacyPath != "" {
		if c.legacyBasis, err = s.options.FS.OpenFile(legacyPath, os.O_RDONLY, 0); err != nil {
			return nil, err
		}
		c.addLayer(c.legacyBasis, []manifest.Extent{{End: c.sizeBytes}})
	}
	if len(c.missing) > 0 {
		return nil, errLayerMissing
	}
	slices.SortFunc(c.segments, func(a, b segment) int { return cmp.Compare(a.offset, b.offset) })
	return c, nil
}

// addLayer takes the missing bytes that are within literals, the extents that reader has one after the other.
func (c *layeredContent) addLayer(reader io.ReaderAt, literals []manifest.Extent) {
	var readerOffset int64
	for _, literal := range literals {
		var missing []manifest.Extent
		for _, gap := range c.missing {
			start, end := max(gap.Start, literal.Start), min(gap.End, literal.End)
			if start >= end {
				missing = append(missing, gap)
				continue
			}
			shift := readerOffset - literal.Start
			c.segments = append(c.segments, segment{start, reader, manifest.Extent{Start: start + shift, End: end + shift}})
			missing = append(missing, manifest.Extent{Start: gap.Start, End: start}, manifest.Extent{Start: end, End: gap.End})
		}
		c.missing = slices.DeleteFunc(missing, func(gap manifest.Extent) bool { return gap.Start == gap.End })
		readerOffset += literal.End - literal.Start
	}
}

// closeFiles ignores errors, because nothing was written.
func (c *layeredContent) closeFiles() {
	for _, layer := range c.open {
		layer.closeFile()
	}
	if c.legacyBasis != nil {
		_ = c.legacyBasis.Close()
	}
}

// A layerReader reads the decoded payload of a source, which it opens on demand.
type layerReader struct {
	content *layeredContent
	id      manifest.FileID
	payload *sourceReader
	decoded io.ReaderAt
}

func (l *layerReader) ReadAt(data []byte, offset int64) (int, error) {
	if l.decoded == nil {
		if err := l.openFile(); err != nil {
			return 0, err
		}
	}
	return l.decoded.ReadAt(data, offset)
}

func (l *layerReader) openFile() (err error) {
	c := l.content
	if len(c.open) == maxOpenLayers {
		c.open[0].closeFile()
		c.open = c.open[1:]
	}
	if l.payload, err = c.station.openSource(l.id); err != nil {
		return err
	}
	c.open = append(c.open, l)
	l.decoded = l.payload
	if encoding := l.payload.secret.Encoding; encoding.TableBytes > 0 {
		l.decoded, err = c.station.codec.NewReader(l.payload, l.payload.SizeBytes, encoding)
	}
	return err
}

func (l *layerReader) closeFile() {
	_ = l.payload.content.Close()
	l.decoded = nil
}

// ReadAt reads the payload. data must not extend past its end.
func (r *sourceReader) ReadAt(data []byte, offset int64) (int, error) {
	scratch := acquireScratch(len(data))
	defer buffer.Release(scratch)
	payload, err := r.ReadBytes(scratch, offset, len(data))
	return copy(data, payload), err
}

func (s *Station) hashStoredContent(ctx context.Context, id manifest.FileID) (blockdiff.Hashes, error) {
	content, err := s.openContent(id)
	if err != nil {
		return blockdiff.Hashes{}, err
	}
	defer content.closeFiles()
	c := blockdiff.NewComparison(blockdiff.Hashes{})
	err = ingest.NewDerivedInput(ctx, Request{}, content, content.sizeBytes, s.options.Now()).CopyRange(c, 0, content.sizeBytes)
	c.FinishBlock()
	return c.Current, err
}
