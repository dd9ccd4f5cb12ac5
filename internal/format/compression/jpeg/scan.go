package jpeg

import (
	"bytes"

	"courier/internal/format/compression/bitstream"
)

// scanPaddingBytes exceeds the longest MCU, so that a reader's offset needs a check only after each MCU.
const scanPaddingBytes = (maxBlocksPerMCU + 1) * maxBlockBytes

// splitScan passes the entropy-coded data at the start of data to visit, and returns its length. A run has
// no stuffed zeros. Its marker is the restart marker that follows it, or 0.
func splitScan(data []byte, visit func(run []byte, marker byte)) (scanBytes int) {
	previousMarker := byte(0)
	for offset := 0; ; {
		end, marker := len(data), byte(markerPrefix)
		if distance := bytes.IndexByte(data[offset:], markerPrefix); distance >= 0 {
			end = offset + distance
		}
		if end+1 < len(data) {
			marker = data[end+1]
		}
		switch {
		case marker == 0:
			visit(data[offset:end+1], 0)
		case marker&^7 == markerRST0 && (previousMarker == 0 || marker&7 == (previousMarker+1)&7):
			visit(data[offset:end], marker)
			previousMarker = marker
		default:
			visit(data[offset:end], 0)
			return end
		}
		offset = end + 2
	}
}

// A scanReader reads the bits of a scan. Restart markers divide them into intervals.
type scanReader struct {
	data          []byte // without stuffed zeros and markers, followed by scanPaddingBytes
	intervalEnds  []uint // bit offsets in data
	firstRestart  uint8  // the number of the first marker, from 0 to 7
	intervalIndex int
	bitOffset     uint
	isUnstuffed   bool
	previousDC    [maxComponentCount]int16
}

func (r *scanReader) loadScan(scan []byte, isUnstuffed bool) {
	*r = scanReader{data: r.data[:0], intervalEnds: r.intervalEnds[:0], isUnstuffed: isUnstuffed}
	appendRun := func(run []byte, marker byte) {
		r.data = append(r.data, run...)
		if marker == 0 {
			return
		}
		if len(r.intervalEnds) == 0 {
			r.firstRestart = marker & 7
		}
		r.intervalEnds = append(r.intervalEnds, 8*uint(len(r.data)))
	}
	if isUnstuffed {
		appendRun(scan, 0)
	} else {
		splitScan(scan, appendRun)
	}
	r.intervalEnds = append(r.intervalEnds, 8*uint(len(r.data)))
	r.data = append(r.data, make([]byte, scanPaddingBytes)...)
}

// countRemainingBits returns the rest of the interval, which is negative after a read beyond its end.
func (r *scanReader) countRemainingBits() int {
	return int(r.intervalEnds[r.intervalIndex]) - int(r.bitOffset)
}

// isAtRestart reports whether only padding precedes a restart marker.
func (r *scanReader) isAtRestart() bool {
	return r.intervalIndex+1 < len(r.intervalEnds) && r.countRemainingBits() < 8
}

// readRestart moves to the next interval. It requires isAtRestart.
func (r *scanReader) readRestart() {
	r.bitOffset = r.intervalEnds[r.intervalIndex]
	r.intervalIndex++
	clear(r.previousDC[:])
}

// getPadding returns the bits from bitOffset to the end of its byte.
func (r *scanReader) getPadding(bitOffset uint) (padding uint32, bitCount uint) {
	return uint32(bitstream.ReadBits(r.data, bitOffset, -bitOffset%8)), -bitOffset % 8
}

// convertOffset returns the offset in the scan of data[offset], which lies in the given interval or at its end.
func (r *scanReader) convertOffset(offset uint, intervalIndex int) int {
	if r.isUnstuffed {
		return int(offset)
	}
	return int(offset) + bytes.Count(r.data[:offset], []byte{markerPrefix}) + 2*intervalIndex
}

// A scanWriter reverses a scanReader.
type scanWriter struct {
	bitstream.Appender // the current interval
	content            []byte
	isUnstuffed        bool
	nextRestart        uint8
	previousDC         [maxComponentCount]int16
}

func (w *scanWriter) countPaddingBits() uint { return -w.CountBits() % 8 }

// finishInterval pads the interval, and moves it to w.content.
func (w *scanWriter) finishInterval(padding uint32) {
	w.AppendBits(padding, w.countPaddingBits())
	clear(w.previousDC[:])
	if w.isUnstuffed {
		w.content = append(w.content, w.TakeBytes()...)
		return
	}
	for run := range bytes.SplitSeq(w.TakeBytes(), []byte{markerPrefix}) {
		w.content = append(append(w.content, run...), markerPrefix, 0)
	}
	w.content = w.content[:len(w.content)-2]
}

func (w *scanWriter) writeRestart(padding uint32) {
	w.finishInterval(padding)
	w.content = append(w.content, markerPrefix, markerRST0|w.nextRestart&7)
	w.nextRestart++
}
