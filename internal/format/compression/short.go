package compression

import (
	"io"
)

// A ShortEncoder encodes contents that are in memory and have at most [ChunkBytes], on the calling goroutine.
type ShortEncoder struct{ coder *chunkCoder }

// UseShortEncoder calls use with an encoder that keeps one coder meanwhile. For many short contents that saves more than
// the test for compressibility costs.
func (codec *Codec) UseShortEncoder(use func(ShortEncoder)) error {
	return codec.useCoder(func(coder *chunkCoder) error {
		use(ShortEncoder{coder})
		return nil
	})
}

// Encode writes the same payload as [Codec.Encode].
func (s ShortEncoder) Encode(payload io.Writer, content []byte, policy RecodingPolicy) (Result, error) {
	c, e, reader := chunk{contentBytes: len(content), content: content}, encoder{payload: payload}, chunkReader{policy: policy}
	reader.selectScans(&c)
	c.body, c.roundTripErr = s.coder.compressChunk(content, c.scans...)
	if err := e.writeChunk(&c); err != nil {
		return e.result, err
	}
	return e.finishPayload(&reader, int64(len(content)), s.coder.isLight)
}
