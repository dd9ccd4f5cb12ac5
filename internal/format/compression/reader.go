package compression

import (
	"io"

	"courier/internal/format/manifest"
)

// reader decodes the chunks that are asked for, and keeps the last.
type reader struct {
	codec        *Codec
	payload      io.ReaderAt
	contentBytes int64
	bodyOffsets  []int64 // of each chunk, and of the table
	decoded      *chunk
}

// NewReader is [Codec.Decode] with random access. The result is not safe for concurrent use.
func (codec *Codec) NewReader(payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) (io.ReaderAt, error) {
	savedBytes, err := readTable(payload, payloadBytes, encoding)
	if err != nil {
		return nil, err
	}
	r := &reader{codec: codec, payload: payload, contentBytes: encoding.ContentBytes, bodyOffsets: []int64{0}}
	for index := range countChunks(encoding.ContentBytes) {
		r.bodyOffsets = append(r.bodyOffsets, r.bodyOffsets[index]+int64(getChunkBytes(index, r.contentBytes)-savedBytes[index]))
	}
	return r, nil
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
	data := acquireBytes(c.contentBytes)[:r.bodyOffsets[index+1]-r.bodyOffsets[index]]
	if len(data) == c.contentBytes {
		c.content = data
	} else {
		c.body = data
		defer releaseBytes(data)
	}
	if _, err := io.ReadFull(io.NewSectionReader(r.payload, r.bodyOffsets[index], int64(len(data))), data); err != nil {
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
