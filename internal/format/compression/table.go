package compression

import (
	"fmt"
	"io"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// maxTableEntryBytes limits an entry of the chunk table: a count of stored chunks, and a saving.
const maxTableEntryBytes = 9

// A Table locates the chunks of a payload.
type Table struct {
	contentBytes int64
	bodyOffsets  []int64 // of each chunk, and of the table
}

// ReadTable reads only the last encoding.TableBytes of payload.
func ReadTable(payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) (*Table, error) {
	savedBytes, err := readSavings(payload, payloadBytes, encoding)
	if err != nil {
		return nil, err
	}
	t := &Table{contentBytes: encoding.ContentBytes, bodyOffsets: []int64{0}}
	for index := range countChunks(t.contentBytes) {
		t.bodyOffsets = append(t.bodyOffsets, t.bodyOffsets[index]+int64(getChunkBytes(index, t.contentBytes)-savedBytes[index]))
	}
	return t, nil
}

// readSavings returns, by chunk index, how much shorter each compressed chunk's body is than its content.
func readSavings(payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) (savedBytes map[int64]int, err error) {
	tableBytes, chunkCount := int64(encoding.TableBytes), countChunks(encoding.ContentBytes)
	if tableBytes > min(payloadBytes, chunkCount*maxTableEntryBytes) {
		return nil, fmt.Errorf("%w: a table of %d bytes for %d chunks in %d bytes", ErrMalformed, tableBytes, chunkCount, payloadBytes)
	}
	table := make([]byte, tableBytes)
	if _, err := io.ReadFull(io.NewSectionReader(payload, payloadBytes-tableBytes, tableBytes), table); err != nil {
		return nil, fmt.Errorf("read the chunk table: %w", err)
	}
	d := wire.NewDecoder(table)
	savedBytes = map[int64]int{}
	contentBytes := payloadBytes - tableBytes
	for index := int64(0); d.Len() > 0 && index < chunkCount; index++ {
		index += int64(d.ReadBounded(uint64(chunkCount - 1 - index)))
		savedBytes[index] = int(d.ReadBounded(uint64(getChunkBytes(index, encoding.ContentBytes))))
		contentBytes += int64(savedBytes[index])
	}
	if contentBytes != encoding.ContentBytes {
		d.Failf("the chunks have %d bytes, expected %d", contentBytes, encoding.ContentBytes)
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("%w: chunk table: %w", ErrMalformed, err)
	}
	return savedBytes, nil
}

// CountDecodableBytes returns the content of the chunks whose bodies lie within the first prefixBytes of the payload.
func (t *Table) CountDecodableBytes(prefixBytes int64) int64 {
	chunkCount, _ := slices.BinarySearch(t.bodyOffsets[1:], prefixBytes+1)
	return min(int64(chunkCount)*ChunkBytes, t.contentBytes)
}

// readBody sets c.body, or c.content if the chunk is stored.
func (t *Table) readBody(payload io.ReaderAt, c *chunk) error {
	offset := t.bodyOffsets[c.index]
	data := acquireBytes(c.contentBytes)[:t.bodyOffsets[c.index+1]-offset]
	if len(data) == c.contentBytes {
		c.content = data
	} else {
		c.body = data
	}
	_, err := io.ReadFull(io.NewSectionReader(payload, offset, int64(len(data))), data)
	return err
}
