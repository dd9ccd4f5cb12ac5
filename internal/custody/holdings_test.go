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
	}
}
