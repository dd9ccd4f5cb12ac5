package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
)

func generateBlocks(random *rand.Rand, count, size int) [][]byte {
	blocks := makeMatrix(count, size)
	for _, block := range blocks {
		for i := range block {
			block[i] = byte(random.Uint32())
		}
	}
	return blocks
}

func listIndexes(first, count int) []uint8 {
	indexes := make([]uint8, count)
	for i := range indexes {
		indexes[i] = uint8(first + i)
	}
	return indexes
}

func computeBlocks(t testing.TB, inputs [][]byte, inputIndexes, outputIndexes []uint8) [][]byte {
	t.Helper()
	transform, err := NewTransform(inputIndexes, outputIndexes)
	if err != nil {
		t.Fatal(err)
	}
	outputs := makeMatrix(len(outputIndexes), len(inputs[0]))
	if err := transform.Apply(inputs, outputs); err != nil {
		t.Fatal(err)
	}
	return outputs
}

func TestAnyKOf256BlocksDecode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		k, size := 1+random.IntN(64), random.IntN(700)
		data, indexes := generateBlocks(random, k, size), listIndexes(0, IndexCount)
		indexes = indexes[:k+random.IntN(IndexCount-k+1)] // a short range mixes data with parity
		random.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })

		received := computeBlocks(t, data, listIndexes(0, k), indexes[:k])
		decoded := computeBlocks(t, received, indexes[:k], listIndexes(0, k))
		if !bytes.Equal(bytes.Join(decoded, nil), bytes.Join(data, nil)) {
			t.Fatalf("k=%d, size=%d: indexes %v decode to other data", k, size, indexes[:k])
		}
	}
}

// Stored pieces depend on the exact matrix.
func TestEncoderMatchesTheFullCauchyCode(t *testing.T) {
	const k, size = 16, 4097
	expected := generateBlocks(rand.New(rand.NewPCG(3, 4)), IndexCount, size)
	reference, err := reedsolomon.New(k, IndexCount-k, reedsolomon.WithCauchyMatrix())
	if err != nil || reference.Encode(expected) != nil {
		t.Fatalf("reference code failed: %v", err)
	}
	for _, index := range listIndexes(0, IndexCount) {
		actual := makeMatrix(1, size)
		encoder, err := NewEncoder(k, []uint8{index})
		if err != nil || encoder.Apply(expected[:k], actual) != nil || !bytes.Equal(actual[0], expected[index]) {
			t.Fatalf("block %d differs from the reference; error: %v", index, err)
		}
	}
}

func TestRepeatedInputIndexIsRefused(t *testing.T) {
	if _, err := NewTransform([]uint8{0, 7, 7}, []uint8{1}); err == nil {
		t.Error("NewTransform accepted the input indexes 0, 7, 7")
	}
}

// BenchmarkDecodeFromParity measures the worst case, in which no data block arrives.
func BenchmarkDecodeFromParity(b *testing.B) {
	for _, k := range []int{4, 8, 16, 32, 64} {
		for _, size := range []int{16 << 10, 64 << 10, 256 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("k=%d/block=%dKiB", k, size>>10), func(b *testing.B) {
				transform, err := NewTransform(listIndexes(k, k), listIndexes(0, k))
				inputs, outputs := generateBlocks(rand.New(rand.NewPCG(5, 6)), k, size), makeMatrix(k, size)
				b.SetBytes(int64(k * size))
				for b.Loop() {
					if err != nil || transform.Apply(inputs, outputs) != nil {
						b.Fatalf("decode failed: %v", err)
					}
				}
			})
		}
	}
}
