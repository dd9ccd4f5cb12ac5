package compression

import (
	"io"
)

// A ShortEncoder encodes contents that are in memory and have at most [ChunkBytes], on the calling goroutine.
type ShortEncoder struct {
	coder   *chunkCoder
	isDense bool
}

// UseShortEncoder calls use with an encoder for parts of contents, which keeps one coder meanwhile. It first tests contents
// as a whole, like a chunk of a large file. If nothing suggests a saving there, only JPEG scans are encoded.
func (codec *Codec) UseShortEncoder(contents []byte, use func(ShortEncoder)) error {
	return codec.useCoder(func(coder *chunkCoder) error {
		use(ShortEncoder{coder, !coder.mayShrink(contents)})
		return nil
	})
}

// Encode writes the same payload as [Codec.Encode] or [Codec.Store].
func (s ShortEncoder) Encode(payload io.Writer, content []byte, policy RecodingPolicy) (Result, error) {
	c, e, reader := chunk{contentBytes: len(content), content: content}, encoder{payload: payload}, chunkReader{policy: policy}
	if reader.selectScans(&c); !s.isDense || len(c.scans) > 0 {
		c.body, c.roundTripErr = s.coder.compressChunk(content, c.scans...)
	}
	if err := e.writeChunk(&c); err != nil {
		return e.result, err
	}
	return e.finishPayload(&reader, int64(len(content)), s.coder.isLight)
}
