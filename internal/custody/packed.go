package custody

import (
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// A packed record is holdings in about one byte a file instead of eight, for a link of protocol version 3. The receiver
// derives the signed bytes from it, so any node can pack a record of any release.

const (
	packedFormatVersion = 0x81
	// maxPackingRatio bounds the work that a small record can cause.
	maxPackingRatio = 16
)

// Pack returns the shortest form of r that [DecodeRecord] accepts. Release 0.4.0 accepts only [Record.Encode].
func (r *Record) Pack() []byte {
	if r.packedBytes == 0 {
		return r.Encode()
	}
	return r.appendPacked(make([]byte, 0, r.packedBytes))
}

// PackedBytes returns the length of [Record.Pack].
func (r *Record) PackedBytes() int {
	if r.packedBytes == 0 {
		return r.SizeBytes()
	}
	return int(r.packedBytes)
}

func isPackingValid(packedBytes, sizeBytes int) bool {
	return packedBytes < sizeBytes && sizeBytes <= maxPackingRatio*packedBytes
}

// appendPacked requires a body of [Holdings].
func (r *Record) appendPacked(b []byte) []byte {
	h, files := r.Body.(*Holdings), make([]Holding, 0, ChunkSize)
	b = append(manifest.AppendFileID(r.appendHeader(b, packedFormatVersion), h.Chunk.FileID(0)), h.maxOffset)
	b = piece.AppendIndexSet(b, h.offsets)
	for file := range h.All() {
		files, b = append(files, file), append(b, file.Outline.sizeClass)
	}
	b = appendRuns(b, files, func(file Holding) irregularHolding { return irregularHolding{file.Indexes, file.ExtraCount} },
		func(b []byte, held irregularHolding) []byte {
			return piece.AppendIndexSet(append(b, held.extraCount), held.indexes)
		})
	b = appendRuns(b, files, func(file Holding) uint8 { return file.Outline.K }, func(b []byte, k uint8) []byte { return append(b, k) })
	var previous uint32
	b = appendRuns(b, files, func(file Holding) uint32 { return file.Outline.getTick() }, func(b []byte, tick uint32) []byte {
		b, previous = wire.AppendVarint(b, int64(int32(tick-previous))), tick
		return b
	})
	return append(b, r.encoded[len(r.encoded)-manifest.SignatureBytes:]...)
}

// appendRuns appends each run of files with one value as its length less one, and that value.
func appendRuns[V comparable](b []byte, files []Holding, getValue func(Holding) V, appendValue func([]byte, V) []byte) []byte {
	for len(files) > 0 {
		value, count := getValue(files[0]), 1
		for count < len(files) && getValue(files[count]) == value {
			count++
		}
		b, files = appendValue(append(b, byte(count-1)), value), files[count:]
	}
	return b
}

// readRun reads the length of a run of appendRuns, and splits files after it.
func readRun(d *wire.Decoder, files []Holding) (run, rest []Holding) {
	count := 1 + int(d.ReadUint8())
	if count > len(files) {
		d.Failf("a run of %d files exceeds the remaining %d", count, len(files))
		return nil, nil
	}
	return files[:count], files[count:]
}

func readPackedHoldings(d *wire.Decoder) Body {
	chunk, maxOffset, files := readChunk(d), d.ReadUint8(), make([]Holding, 0, ChunkSize)
	for offset := range piece.ReadIndexSet(d).All() {
		if files = append(files, Holding{Offset: offset, Outline: Outline{sizeClass: d.ReadUint8()}}); offset > maxOffset {
			d.Failf("file offset %d exceeds the maximum %d", offset, maxOffset)
		}
	}
	var run []Holding
	for rest := files; len(rest) > 0; {
		run, rest = readRun(d, rest)
		extraCount, indexes := d.ReadUint8(), piece.ReadIndexSet(d)
		for index := range run {
			run[index].ExtraCount, run[index].Indexes = extraCount, indexes
		}
	}
	for rest := files; len(rest) > 0; {
		run, rest = readRun(d, rest)
		k := d.ReadUint8()
		for index := range run {
			run[index].Outline.K = k
		}
	}
	for rest, tick := files, uint32(0); len(rest) > 0; {
		run, rest = readRun(d, rest)
		tick += uint32(d.ReadVarint())
		for index := range run {
			run[index].Outline.setTick(tick)
		}
	}
	h := NewHoldings(chunk, files)
	h.maxOffset = maxOffset
	return h
}
