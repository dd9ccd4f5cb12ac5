package compression

import (
	"errors"

	"courier/internal/format/compression/jpeg"
	"courier/internal/format/wire"
)

// A RecodingPolicy decides whether the JPEG scans in a chunk are recoded, which saves a quarter of their
// bytes and takes ten times as long as other methods. It is called in order, for the chunks that have
// scans, until it returns false. A nil policy allows none.
type RecodingPolicy func(chunkIndex int64) bool

// recodeChunk is encodeChunk for content that has scans.
func (c *chunkCoder) recodeChunk(scratch, content []byte, scans []jpeg.Scan) []byte {
	parts := c.getRecoder().SplitChunk(content, scans, c.isLight)
	b := c.appendSection(append(scratch[:0], methodJPEG), parts.Layout, noFilter, c.fast)
	b = wire.AppendBytes(wire.AppendBytes(b, parts.Symbols), parts.RawBits)
	if parts.IsLight {
		b[0] = methodLightJPEG
		b = wire.AppendBytes(wire.AppendBytes(b, parts.Streams), parts.Values)
	}
	b = wire.AppendUvarint(b, len(parts.Literals))
	if !isWorthCompressing(len(content), len(b)+len(parts.Literals)) {
		return c.encodeChunk(b, content)
	}
	c.literalBody = c.encodeChunk(c.literalBody, parts.Literals)
	if len(c.literalBody) > 0 && len(c.literalBody) < len(parts.Literals) {
		return c.preferMatches(append(b, c.literalBody...), content)
	}
	return c.preferMatches(append(b, parts.Literals...), content)
}

// readRecoded reverses recodeChunk, after the method.
func (c *chunkCoder) readRecoded(d *wire.Decoder, contentBytes int, isLight bool) (content []byte, err error) {
	c.layout = c.readSection(d, c.layout)
	parts := jpeg.Parts{Layout: c.layout, Symbols: d.ReadBytes(), RawBits: d.ReadBytes(), IsLight: isLight}
	if isLight {
		parts.Streams, parts.Values = d.ReadBytes(), d.ReadBytes()
	}
	literalBytes := int(d.ReadBounded(uint64(contentBytes)))
	parts.Literals = d.ReadRest()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if len(parts.Literals) != literalBytes {
		if isRecoded(parts.Literals) {
			return nil, errors.New("the literals of a recoded chunk are recoded")
		}
		if parts.Literals, err = c.decodeChunk(parts.Literals, literalBytes); err != nil {
			return nil, err
		}
	}
	c.joined, err = c.getRecoder().JoinChunk(c.joined, parts, contentBytes)
	return c.joined, err
}

func isRecoded(body []byte) bool {
	return len(body) > 0 && (body[0] == methodJPEG || body[0] == methodLightJPEG)
}

// getRecoder allocates the recoder's tables only for a node that sees JPEG files.
func (c *chunkCoder) getRecoder() *jpeg.Recoder {
	if c.recoder == nil {
		c.recoder = &jpeg.Recoder{}
	}
	return c.recoder
}
