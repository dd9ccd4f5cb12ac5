package manifest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/format/wire"
)

func TestSplicerRebuildsPatchedContent(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		basis := make([]byte, random.IntN(100))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(basis)
		expected := slices.Clone(basis)
		var patches []Extent
		var literals []byte
		for offset := random.IntN(5); offset < len(basis) && len(patches) < MaxPatchCount; offset += 1 + random.IntN(20) {
			expected[offset]++
			patches, literals = append(patches, Extent{int64(offset), int64(offset) + 1}), append(literals, expected[offset])
		}
		tail := bytes.Repeat([]byte{7}, random.IntN(3))
		delta := &Delta{Kind: DeltaVersion, Basis: FileID{Sequence: FirstBasisSequence}, KnownBytes: int64(len(basis)), Patches: EncodePatches(patches)}
		var content bytes.Buffer
		splicer := NewSplicer(&content, bytes.NewReader(basis), readDelta(wire.NewDecoder(appendDelta(nil, delta))))
		for chunk := range slices.Chunk(append(literals, tail...), 1+random.IntN(4)) {
			if _, err := splicer.Write(chunk); err != nil {
				t.Fatal(err)
			}
		}
		if err := splicer.Flush(); err != nil || !bytes.Equal(content.Bytes(), append(expected, tail...)) {
			t.Fatalf("seed %d: content = %x, error %v; expected %x%x", seed, content.Bytes(), err, expected, tail)
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(appendDelta(nil, &Delta{Kind: DeltaIncrement, Basis: FileID{Sequence: FirstBasisSequence}, KnownBytes: 9, Patches: EncodePatches([]Extent{{1, 3}})}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := wire.NewDecoder(encoded)
		delta := readDelta(decoder)
		if decoder.Finish() != nil {
			return
		}
		if sizeBytes := delta.CountReferencedBytes(); sizeBytes < 0 || sizeBytes > delta.KnownBytes || !bytes.Equal(appendDelta(nil, delta), encoded) {
			t.Errorf("%x decodes to %+v, which refers to %d bytes or encodes differently", encoded, delta, sizeBytes)
		}
	})
}
