// Package jpeg recodes the Huffman-coded scans of JPEG images into fewer bytes, and restores them bit for bit.
//
// A [Finder] locates scans anywhere in a file, so thumbnails, archives and Motion JPEG need no parser of their
// own. A [Recoder] then works on one chunk, without any other. It turns each run of valid MCUs (minimum coded
// units: the blocks of all components that cover one area) into coefficients, and range-codes those with a
// model. All other bytes are literals, which the caller compresses. The lossless scans of raw files take the
// same path, with a model of their own in mosaic.go. The light model in light_model.go is faster and saves less.
//
// The models are part of the format. They use only integers, so all processors agree on them.
// docs/formats/compression.md describes the format, and journal/jpeg-recoding.md the alternatives.
package jpeg

import (
	"fmt"

	"courier/internal/format/compression/bitstream"
	"courier/internal/format/wire"
)

const (
	maxRunCount = 512 // in one chunk
	// maxRunsPerScan limits the attempts to continue after damage.
	maxRunsPerScan = 4
	// A run starts where probeMCUCount MCUs are valid. The search ends after maxProbeCount offsets.
	probeMCUCount = 96
	maxProbeCount = 1 << 10
)

// Parts is a recoded chunk.
type Parts struct {
	Layout   []byte // an entry for each run
	Literals []byte // the bytes outside the runs
	Symbols  []byte // the output of the range coder
	RawBits  []byte // signs and low bits, which no model predicts
	// IsLight selects the light model, whose symbols and AC values are in Streams and Values.
	IsLight         bool
	Streams, Values []byte
}

// A Recoder holds the reusable memory for one chunk at a time. The zero value is ready.
type Recoder struct {
	model            model
	reader           scanReader
	writer           scanWriter
	blocks           [maxBlocksPerMCU]block
	layout, literals []byte
}

// SplitChunk recodes the scans of chunk, with the light or the full model. The result is valid until the next call of SplitChunk.
func (r *Recoder) SplitChunk(chunk []byte, scans []Scan, isLight bool) Parts {
	r.model.startEncoding()
	if r.model.selectModel(isLight); isLight {
		r.model.light.streams.startEncoding()
		r.model.light.values.startEncoding(len(chunk))
	}
	r.layout, r.literals = r.layout[:0], r.literals[:0]
	offset, runCount := 0, 0
	for _, scan := range scans {
		for range min(maxRunsPerScan, maxRunCount-runCount) {
			start, end, mcuCount := r.encodeRun(chunk[scan.start:scan.end], scan.header)
			r.appendEntry(chunk[offset:scan.start+start], scan.header, mcuCount)
			runCount++
			offset = scan.start + end
			scan.start = offset
			if scan.end-scan.start < minScanBytes {
				break
			}
		}
	}
	r.literals = append(r.literals, chunk[offset:]...)
	symbols, rawBits := r.model.finishEncoding()
	parts := Parts{Layout: r.layout, Literals: r.literals, Symbols: symbols, RawBits: rawBits, IsLight: isLight}
	if isLight {
		parts.Streams, parts.Values = r.model.light.streams.finishEncoding(), r.model.light.values.finishEncoding()
	}
	return parts
}

// appendEntry adds a run and the literals before it. Those usually end with the header, which is stored only once.
func (r *Recoder) appendEntry(literals []byte, h *header, mcuCount int) {
	sharedBytes := 0
	for len(literals) > 0 && sharedBytes < len(h.segments) && literals[len(literals)-1] == h.segments[len(h.segments)-1-sharedBytes] {
		literals = literals[:len(literals)-1]
		sharedBytes++
	}
	r.literals = append(r.literals, literals...)
	r.layout = wire.AppendUvarint(r.layout, len(literals))
	r.layout = wire.AppendBytes(r.layout, h.segments)
	r.layout = wire.AppendUvarint(r.layout, sharedBytes)
	r.layout = wire.AppendUvarint(r.layout, mcuCount)
}

// JoinChunk reverses [Recoder.SplitChunk] into the memory of scratch. For any parts, its time and memory are
// linear in contentBytes and the size of the layout. The caller checks the size and the hash of the result.
func (r *Recoder) JoinChunk(scratch []byte, parts Parts, contentBytes int) ([]byte, error) {
	r.model.startDecoding(parts.Symbols, parts.RawBits)
	if r.model.selectModel(parts.IsLight); parts.IsLight {
		r.model.light.values.startDecoding(parts.Values)
		if err := r.model.light.streams.startDecoding(parts.Streams); err != nil {
			return nil, fmt.Errorf("JPEG streams: %w", err)
		}
	}
	w := &r.writer
	w.content = scratch[:0]
	layout, literals := wire.NewDecoder(parts.Layout), wire.NewDecoder(parts.Literals)
	remainingBits := 8 * contentBytes
	for runCount := 0; layout.Len() > 0 && runCount < maxRunCount && len(w.content) <= contentBytes; runCount++ {
		w.content = append(w.content, literals.ReadFixed(int(layout.ReadBounded(uint64(literals.Len()))))...)
		h, err := parseHeader(layout.ReadBytes())
		if err != nil {
			return nil, fmt.Errorf("JPEG header of run %d: %w", runCount, err)
		}
		sharedBytes := int(layout.ReadBounded(uint64(len(h.segments))))
		w.content = append(w.content, h.segments[len(h.segments)-sharedBytes:]...)
		mcuCount := int(layout.ReadBounded(uint64(remainingBits / h.getMinMCUBits())))
		remainingBits -= mcuCount * h.getMinMCUBits()
		r.decodeRun(h, mcuCount, contentBytes)
	}
	if err := layout.Finish(); err != nil {
		return nil, fmt.Errorf("JPEG layout: %w", err)
	}
	return append(w.content, literals.ReadRest()...), nil
}

// encodeRun encodes the first run of valid MCUs in scan, and the rest of its first and last byte. It
// returns the range of those bytes.
func (r *Recoder) encodeRun(scan []byte, h *header) (start, end, mcuCount int) {
	reader, blocks := &r.reader, r.blocks[:len(h.blockComponents)]
	reader.loadScan(scan, h.isUnstuffed)
	r.seekRun(h)
	start = reader.convertOffset(reader.bitOffset/8, 0)
	headBits := reader.bitOffset % 8
	r.model.codeBits(uint32(reader.firstRestart), 3)
	r.model.codeBits(uint32(headBits), 3)
	r.model.codeBits(uint32(bitstream.ReadBits(reader.data, reader.bitOffset-headBits, headBits)), headBits)
	r.model.startRun(h)
	for intervalStart := 0; ; mcuCount++ {
		bitOffset, intervalIndex := reader.bitOffset, reader.intervalIndex
		isRestart := h.restartInterval > 0 && reader.isAtRestart()
		if isRestart {
			reader.readRestart()
		}
		if !r.readMCU(blocks, h) {
			r.codePadding(reader.getPadding(bitOffset))
			return start, reader.convertOffset((bitOffset+7)/8, intervalIndex), mcuCount
		}
		if r.codeRestart(isRestart, h, mcuCount-intervalStart) {
			r.codePadding(reader.getPadding(bitOffset))
			intervalStart = mcuCount
		}
		if r.model.isRunLight() {
			r.model.codeLightMCU(nil)
		} else {
			r.model.codeMCU(blocks)
		}
	}
}

// readMCU reads the next MCU into blocks or into those of the light model, and reports whether the run continues with it.
func (r *Recoder) readMCU(blocks []block, h *header) bool {
	if !r.model.isRunLight() {
		return r.reader.readMCU(blocks, h) && r.reader.countRemainingBits() >= 0
	}
	light := r.model.light
	output, isValid := r.reader.readSymbolMCU(&light.blocks, h, &light.values)
	if isValid = isValid && r.reader.countRemainingBits() >= 0 && !light.streams.isFull(); isValid {
		light.values.output = output
	}
	return isValid
}

// decodeRun reverses encodeRun. It stops early once the chunk exceeds contentBytes.
func (r *Recoder) decodeRun(h *header, mcuCount, contentBytes int) {
	w, blocks := &r.writer, r.blocks[:len(h.blockComponents)]
	w.isUnstuffed = h.isUnstuffed
	w.nextRestart = uint8(r.model.codeBits(0, 3))
	headBits := uint(r.model.codeBits(0, 3))
	w.AppendBits(r.model.codeBits(0, headBits), headBits)
	r.model.startRun(h)
	intervalStart := 0
	for index := 0; index < mcuCount && len(w.content)+int(w.CountBits()/8) <= contentBytes; index++ {
		if r.codeRestart(false, h, index-intervalStart) {
			w.writeRestart(r.codePadding(0, w.countPaddingBits()))
			intervalStart = index
		}
		if r.model.isRunLight() {
			r.model.codeLightMCU(w)
		} else {
			r.model.codeMCU(blocks)
			w.writeMCU(blocks, h)
		}
	}
	w.finishInterval(r.codePadding(0, w.countPaddingBits()))
}

// seekRun moves the reader to a bit of the first interval from which MCUs are valid, or to its end. A chunk
// starts at an unknown point of an MCU. But Huffman codes synchronize by themselves, and any valid parse
// restores the same bits, so a false start costs only a few bytes.
func (r *Recoder) seekRun(h *header) {
	reader, blocks := &r.reader, r.blocks[:len(h.blockComponents)]
	start, validCount := uint(0), 0
	for probeCount := 0; probeCount < maxProbeCount && validCount < probeMCUCount && reader.countRemainingBits() >= 8; {
		validCount++
		if !reader.readMCU(blocks, h) {
			reader.bitOffset++
			start, validCount = reader.bitOffset, 0
			probeCount++
		}
	}
	if start > reader.intervalEnds[0] || reader.countRemainingBits() < 0 && len(reader.intervalEnds) > 1 {
		start = reader.intervalEnds[0]
	}
	reader.bitOffset = start
	clear(reader.previousDC[:])
}

// codeRestart codes whether a restart marker follows the mcuCount MCUs of the current interval.
func (r *Recoder) codeRestart(isRestart bool, h *header, mcuCount int) bool {
	switch h.restartInterval {
	case 0:
		return false
	case mcuCount:
		return r.model.codeFlag(dueRestartContext, isRestart)
	}
	return r.model.codeFlag(earlyRestartContext, isRestart)
}

// codePadding codes the bits that complete a byte. The standard requires ones, which not all cameras write.
func (r *Recoder) codePadding(padding uint32, bitCount uint) uint32 {
	if ones := uint32(1)<<bitCount - 1; r.model.codeFlag(paddingContext, padding == ones) {
		return ones
	}
	return r.model.codeBits(padding, bitCount)
}
