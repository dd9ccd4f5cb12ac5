package compression

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"

	"courier/internal/format/wire"
)

const (
	// maxSectionBytes limits a decoded section. A chunk has at most 7 samples in 4 bytes.
	maxSectionBytes = 2 * ChunkBytes
	// A plane of minFrameBytes repays a zstd frame, and thus a Huffman table, of its own.
	minFrameBytes = 2 << 10
)

// A sectionCoder writes and reads sections: byte strings that are filtered and compressed with zstd,
// or stored if that is shorter. A compressed chunk is one or more sections.
type sectionCoder struct {
	fast, thorough *zstd.Encoder
	decoder        *zstd.Decoder
	planes, frames []byte
}

func newSectionCoder() (sectionCoder, error) {
	newEncoder := func(level zstd.EncoderLevel) (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(ChunkBytes),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	}
	fast, fastErr := newEncoder(zstd.SpeedFastest)
	thorough, thoroughErr := newEncoder(zstd.SpeedBetterCompression)
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxMemory(maxSectionBytes), zstd.WithDecodeAllCapLimit(true))
	return sectionCoder{fast: fast, thorough: thorough, decoder: decoder}, errors.Join(fastErr, thoroughErr, decoderErr)
}

// compressBytes returns the zstd frames of the filtered data. They are valid until the next call.
func (c *sectionCoder) compressBytes(data []byte, f filter, encoder *zstd.Encoder) []byte {
	if f != noFilter {
		c.planes = resizeBytes(c.planes, len(data))
		f.shuffleBytes(c.planes, data)
		data = c.planes
	}
	frameBytes := f.getPlaneBytes(0, len(data))
	if frameBytes < minFrameBytes {
		frameBytes = maxSectionBytes
	}
	c.frames = c.frames[:0]
	for part := range slices.Chunk(data, frameBytes) {
		c.frames = encoder.EncodeAll(part, c.frames)
	}
	return c.frames
}

func (c *sectionCoder) appendSection(b, data []byte, f filter, encoder *zstd.Encoder) []byte {
	b = wire.AppendUvarint(b, len(data))
	frames := c.compressBytes(data, f, encoder)
	if len(frames) >= len(data) {
		return append(wire.AppendUvarint(b, 0), data...)
	}
	return wire.AppendBytes(wire.AppendBool(wire.AppendUvarint(b, f.stride), f.isDelta), frames)
}

// readSection reverses appendSection into the memory of scratch.
func (c *sectionCoder) readSection(d *wire.Decoder, scratch []byte) []byte {
	data := resizeBytes(scratch, int(d.ReadBounded(maxSectionBytes)))
	f := filter{stride: int(d.ReadBounded(maxStride))}
	if f.stride == 0 {
		copy(data, d.ReadFixed(len(data)))
		return data
	}
	f.isDelta = d.ReadBool()
	planes := data
	if f != noFilter {
		c.planes = resizeBytes(c.planes, len(data))
		planes = c.planes
	}
	planes, err := c.decoder.DecodeAll(d.ReadBytes(), planes[:0])
	switch {
	case err != nil:
		d.Failf("zstd: %v", err)
	case len(planes) != len(data):
		d.Failf("a section has %d bytes, expected %d", len(planes), len(data))
	case f == noFilter:
		return planes
	default:
		f.unshuffleBytes(data, planes)
	}
	return data
}

// resizeBytes returns length bytes of arbitrary content, in the memory of b if they fit.
func resizeBytes(b []byte, length int) []byte { return slices.Grow(b[:0], length)[:length] }
