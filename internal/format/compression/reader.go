package compression

import (
	"io"

	"courier/internal/format/manifest"
)

// reader decodes the chunks that are asked for, and keeps the last.
type reader struct {
	*Table
	codec   *Codec
	payload io.ReaderAt
	decoded *chunk
}

// NewReader is [Codec.Decode] with random access. The result is not safe for concurrent use.
func (codec *Codec) NewReader(payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) (io.ReaderAt, error) {
	table, err := ReadTable(payload, payloadBytes, encoding)
	if err != nil {
		return nil, err
	}
	return &reader{Table: table, codec: codec, payload: payload}, nil
}

func (r *reader) ReadAt(data []byte, offset int64) (readBytes int, _ error) {
	for readBytes < len(data) {
		position := offset + int64(readBytes)
		if position >= r.contentBytes {
			return readBytes, io.EOF
		}
		if err := r.loadChunk(position / ChunkBytes); err != nil {
			return readBytes, err
		}
		readBytes += copy(data[readBytes:], r.decoded.content[position%ChunkBytes:])
	}
	return readBytes, nil
}

func (r *reader) loadChunk(index int64) error {
	if r.decoded != nil && r.decoded.index == index {
		return nil
	}
	c := &chunk{index: index, contentBytes: getChunkBytes(index, r.contentBytes)}
	defer func() { releaseBytes(c.body) }()
	if err := r.readBody(r.payload, c); err != nil {
		return err
	}
	if err := r.codec.decodeBody(c); err != nil {
		return err
	}
	if r.decoded != nil {
		releaseBytes(r.decoded.content)
	}
	r.decoded = c
	return nil
}
