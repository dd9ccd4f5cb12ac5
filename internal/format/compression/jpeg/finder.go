package jpeg

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// minScanBytes repays the model's learning and the scan's entry in the layout.
	minScanBytes = 2 << 10
	// The next two limit the work on input that is full of markers.
	maxHeaderCount  = 1 << 10 // in one chunk
	maxSegmentCount = 1 << 10 // in one header
	// A file is searched in one of searchInterval chunks until it has shown a scan.
	searchInterval = 16
)

// A Scan is the range of a chunk that holds the entropy-coded data of one image, or a part of it.
type Scan struct {
	header     *header
	start, end int
}

// CountBytes returns the total size of scans.
func CountBytes(scans []Scan) (sizeBytes int) {
	for _, scan := range scans {
		sizeBytes += scan.end - scan.start
	}
	return sizeBytes
}

// A Finder locates the scans of one file. It decodes no Huffman code, so it can see the chunks in order
// while other goroutines recode them. The zero value is ready for the first chunk.
type Finder struct {
	chunkCount  int
	offset      int64 // of the next chunk
	strip       strip
	hasSeenScan bool
	// What the previous chunk ended in. There are several headers if one embeds a thumbnail.
	openScan    *header
	openHeaders []segmentCollector
}

// FindScans returns the scans of the file's next chunk, in order.
func (f *Finder) FindScans(chunk []byte) []Scan {
	if f.offset == 0 {
		f.strip = findStrip(chunk)
	}
	start, end := max(f.strip.start-f.offset, 0), min(f.strip.end-f.offset, int64(len(chunk)))
	f.offset += int64(len(chunk))
	if end-start < minScanBytes {
		return f.findMarkedScans(chunk)
	}
	return append(f.findMarkedScans(chunk[:start]), Scan{f.strip.header, int(start), int(end)})
}

// findMarkedScans returns the scans that follow a JPEG header.
func (f *Finder) findMarkedScans(chunk []byte) (scans []Scan) {
	isSearched := f.hasSeenScan || len(f.openHeaders) > 0 || f.chunkCount%searchInterval == 0
	f.chunkCount++
	if !isSearched {
		return nil
	}
	candidates := f.findHeaders(chunk)
	// Zeros or text can follow a truncated image, and would pass for its continuation.
	if f.openScan != nil && bytes.IndexByte(chunk, markerPrefix) >= 0 {
		candidates = slices.Insert(candidates, 0, Scan{header: f.openScan})
	}
	f.openScan = nil
	previousEnd := 0
	for _, scan := range candidates {
		if scan.start < previousEnd {
			continue
		}
		f.hasSeenScan = true
		scan.end = scan.start + splitScan(chunk[scan.start:], func([]byte, byte) {})
		previousEnd = scan.end
		if scan.end >= len(chunk)-1 {
			f.openScan = scan.header
		}
		if scan.end-scan.start >= minScanBytes {
			scans = append(scans, scan)
		}
	}
	return scans
}

// findHeaders returns a scan without an end for each supported header that ends in chunk, in order.
func (f *Finder) findHeaders(chunk []byte) (scans []Scan) {
	collectHeader := func(collector segmentCollector, offset int) {
		switch readBytes, state := collector.collectSegments(chunk[offset:]); state {
		case headerIncomplete:
			f.openHeaders = append(f.openHeaders, collector)
		case headerComplete:
			if h, err := parseHeader(collector.completeSegments()); err == nil { // otherwise the scan remains a literal
				scans = append(scans, Scan{header: h, start: offset + readBytes})
			}
		}
	}
	resumed := f.openHeaders
	f.openHeaders = nil
	for _, collector := range resumed {
		collectHeader(collector, 0)
	}
	// The pattern omits the first byte of SOI, which is frequent in arrays of negative numbers.
	for offset, count := 0, len(resumed); count < maxHeaderCount; count++ {
		distance := bytes.Index(chunk[offset:], []byte{markerSOI, markerPrefix})
		if distance < 0 {
			break
		}
		offset += distance + 1
		if offset == 1 || chunk[offset-2] == markerPrefix {
			collectHeader(segmentCollector{}, offset)
		}
	}
	if bytes.HasSuffix(chunk, []byte{markerPrefix, markerSOI}) {
		collectHeader(segmentCollector{}, len(chunk))
	}
	slices.SortStableFunc(scans, func(a, b Scan) int { return a.start - b.start })
	return scans
}

type headerState int

const (
	headerInvalid headerState = iota
	headerIncomplete
	headerComplete
)

// A segmentCollector reads the segments from SOI to SOS across chunks, and keeps those that [parseHeader] needs.
type segmentCollector struct {
	segments     []byte
	segmentCount int
	hasTables    bool
	// The marker and the length of the current segment, and the unread part of its body.
	prefix         [4]byte
	prefixBytes    int
	remainingBytes int
}

func (c *segmentCollector) collectSegments(data []byte) (readBytes int, _ headerState) {
	for ; c.segmentCount < maxSegmentCount; c.segmentCount++ {
		if c.prefixBytes < len(c.prefix) {
			copiedBytes := copy(c.prefix[c.prefixBytes:], data[readBytes:])
			readBytes += copiedBytes
			c.prefixBytes += copiedBytes
			c.remainingBytes = int(binary.BigEndian.Uint16(c.prefix[2:])) - 2
			switch {
			case c.prefixBytes < len(c.prefix):
				return readBytes, headerIncomplete
			case c.prefix[0] != markerPrefix || c.prefix[1] < markerSOF0 || c.remainingBytes < 0:
				return readBytes, headerInvalid
			case c.prefix[1] == markerPrefix: // a fill byte
				c.prefixBytes = copy(c.prefix[:], c.prefix[1:])
				continue
			case c.prefix[1] >= markerAPP0:
			case len(c.segments)+len(c.prefix)+c.remainingBytes > maxHeaderBytes:
				return readBytes, headerInvalid
			default:
				c.segments = append(c.segments, c.prefix[:]...)
			}
		}
		marker, body := c.prefix[1], data[readBytes:min(readBytes+c.remainingBytes, len(data))]
		if marker < markerAPP0 {
			c.segments = append(c.segments, body...)
		}
		c.hasTables = c.hasTables || marker == markerDHT
		readBytes += len(body)
		c.remainingBytes -= len(body)
		switch {
		case c.remainingBytes > 0:
			return readBytes, headerIncomplete
		case marker == markerSOS:
			return readBytes, headerComplete
		}
		c.prefixBytes = 0
	}
	return readBytes, headerInvalid
}

// completeSegments adds the Huffman tables that the frames of Motion JPEG imply.
func (c *segmentCollector) completeSegments() []byte {
	if c.hasTables {
		return c.segments
	}
	return slices.Concat(getDefaultTables(), c.segments)
}
