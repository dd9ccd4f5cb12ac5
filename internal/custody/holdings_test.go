package custody

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// generateHoldings returns a random subset of a chunk. Holders with one outlineSeed agree on the outlines.
func generateHoldings(random *rand.Rand, outlineSeed int64) (files []Holding) {
	variantCount := 1 + random.IntN(6)
	for offset := range ChunkSize {
		file := Holding{Offset: uint8(offset), Indexes: piece.NewIndexRange(0, 16)}
		file.Outline = NewOutline(manifest.Header{K: 16, SizeBytes: int64(1+offset) << 20, BlockBytes: 1 << 16, AcceptedAt: fleet.Time(outlineSeed * int64(offset) << 20)})
		switch random.IntN(variantCount) {
		case 1:
			continue
		case 2:
			file.Indexes = piece.NewIndexRange(uint8(random.IntN(256)), random.IntN(257))
		case 3:
			file.Indexes.Add(uint8(random.IntN(256)))
		case 4:
			file.ExtraCount = uint8(random.IntN(3))
		case 5:
			file.Indexes = piece.NewIndexRange(0, 256*random.IntN(2))
		}
		files = append(files, file)
	}
	return files
}

func TestStoredHoldingsKeepTheirFilesAndSignedBytes(t *testing.T) {
	random, chunk := rand.New(rand.NewPCG(1, 2)), Chunk{Station: 1}
	l, expectedFiles, expectedBytes := NewLedger(1, 1, nil), map[fleet.NodeID][]Holding{}, map[fleet.NodeID][]byte{}
	for author := range fleet.NodeID(200) {
		files := generateHoldings(random, random.Int64N(2))
		encoded := newRecord(2+author, Version{Counter: 1}, NewHoldings(chunk, files), nil).Encode()
		encoded[len(encoded)-1] = byte(author) // in the signature
		record, err := DecodeRecord(encoded)
		if err != nil || !l.Merge(record) {
			t.Fatalf("holdings of %s were not merged: %v", record.Author, err)
		}
		expectedFiles[record.Author], expectedBytes[record.Author] = files, encoded
	}
	for _, record := range l.ListHolders(chunk) {
		holdings, files := record.Body.(*Holdings), expectedFiles[record.Author]
		if !slices.Equal(slices.Collect(holdings.All()), files) || !holdings.hasFiles(files) {
			t.Errorf("the holdings of %s have changed", record.Author)
		}
		if encoded := record.Encode(); !bytes.Equal(encoded, expectedBytes[record.Author]) || record.SizeBytes() != len(encoded) {
			t.Errorf("the encoding of the holdings of %s has changed", record.Author)
		}
		packed := record.Pack()
		if unpacked, err := DecodeRecord(packed); err != nil || !bytes.Equal(unpacked.Encode(), expectedBytes[record.Author]) || record.PackedBytes() != len(packed) {
			t.Errorf("the holdings of %s do not survive packing: %v", record.Author, err)
		}
	}
}

func TestPackedHoldingsTakeAboutOneByteForAFile(t *testing.T) {
	for name, test := range map[string]struct {
		indexes  piece.IndexSet
		maxBytes int
	}{
		"consecutive indexes": {piece.NewIndexRange(16, 16), ChunkSize + 200},
		// The packed form would expand by more than maxPackingRatio, which no receiver accepts.
		"scattered indexes": {piece.NewIndexSet(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26), 40 * ChunkSize},
	} {
		l, files := NewLedger(1, 1, nil), make([]Holding, ChunkSize)
		for offset := range files {
			header := manifest.Header{K: 16, SizeBytes: int64(1+offset) << 20, BlockBytes: 1 << 16, AcceptedAt: fleet.Time(1e9 + 30*offset)}
			files[offset] = Holding{Offset: uint8(offset), Indexes: test.indexes, Outline: NewOutline(header)}
		}
		l.PublishHoldings(Chunk{Station: 1}, files)
		record := l.ListHolders(Chunk{Station: 1})[0]
		if _, err := DecodeRecord(record.Pack()); err != nil || record.PackedBytes() > test.maxBytes {
			t.Errorf("%s: %d bytes and the error %v, expected at most %d", name, record.PackedBytes(), err, test.maxBytes)
		}
		if _, err := DecodeRecord(record.appendPacked(nil)); (err == nil) != (record.PackedBytes() < record.SizeBytes()) {
			t.Errorf("%s: decoding the packed form of %d bytes returns %v", name, record.SizeBytes(), err)
		}
	}
}
