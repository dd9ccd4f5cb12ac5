package compression

import (
	"slices"

	"github.com/klauspost/compress/huff0"

	"courier/internal/format/wire"
)

// Package zstd leaves literals uncoded unless a Huffman code saves a sixteenth of them, whereas the zstd
// of rsync takes the 2 to 6% that many JPEG, video and raw files offer. This second pass takes them too.

const huffmanBlockBytes = 64 << 10

// appendHuffman appends data as blocks. A block that has its original length is stored.
func (c *chunkCoder) appendHuffman(b, data []byte) []byte {
	b = wire.AppendUvarint(b, len(data))
	for block := range slices.Chunk(data, huffmanBlockBytes) {
		c.huffman.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress4X(block, &c.huffman); err == nil && len(coded) < len(block) {
			block = coded
		}
		b = wire.AppendBytes(b, block)
	}
	return b
}

// readHuffman reverses appendHuffman into the memory of scratch.
func (c *chunkCoder) readHuffman(d *wire.Decoder, scratch []byte) ([]byte, error) {
	data := resizeBytes(scratch, int(d.ReadBounded(maxSectionBytes)))
	for block := range slices.Chunk(data, huffmanBlockBytes) {
		coded := d.ReadBytes()
		if len(coded) == len(block) {
			copy(block, coded)
			continue
		}
		table, streams, err := huff0.ReadTable(coded, &c.huffman)
		if err != nil {
			return nil, err
		}
		if _, err := table.Decoder().Decompress4X(block[:0], streams); err != nil {
			return nil, err
		}
	}
	return data, d.Finish()
}
