package piece

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

func TestCipher(t *testing.T) {
	for _, algorithm := range []manifest.Cipher{manifest.CipherAESGCM, manifest.CipherChaCha20Poly1305} {
		c, err := NewCipher(algorithm, [manifest.KeyBytes]byte{1})
		if err != nil {
			t.Fatal(err)
		}
		block := []byte("a block of a seismic trace")
		sealed := c.Seal(nil, 3, 5, block)
		if len(sealed) != len(block)+manifest.SealOverheadBytes || !bytes.Equal(sealed, c.Seal(nil, 3, 5, block)) {
			t.Errorf("cipher %d: sealing is not repeatable, or adds %d bytes", algorithm, len(sealed)-len(block))
		}
		nonce := sealed[len(sealed)-nonceBytes:]
		for _, other := range [][]byte{c.Seal(nil, 4, 5, block), c.Seal(nil, 3, 6, block), c.Seal(nil, 3, 5, bytes.ToUpper(block))} {
			if bytes.HasSuffix(other, nonce) {
				t.Errorf("cipher %d: nonce %x is reused", algorithm, nonce)
			}
		}
		invalid := [][]byte{nil, sealed[1:], c.Seal(nil, 4, 5, block), c.Seal(nil, 3, 6, block)}
		for offset := range sealed {
			changed := bytes.Clone(sealed)
			changed[offset] ^= 1
			invalid = append(invalid, changed)
		}
		for _, input := range invalid {
			if _, err := c.Open(nil, 3, 5, input); !errors.Is(err, ErrCorrupt) {
				t.Errorf("cipher %d: Open(%x) = %v, expected ErrCorrupt", algorithm, input, err)
			}
		}
		if opened, err := c.Open(sealed[:0], 3, 5, sealed); err != nil || !bytes.Equal(opened, block) {
			t.Errorf("cipher %d: Open in place = %q, %v, expected %q", algorithm, opened, err, block)
		}
	}
}

func TestDigestDependsOnBlockOrderAndBoundaries(t *testing.T) {
	seen := map[Digest][]string{}
	for _, blocks := range [][]string{nil, {""}, {"ab"}, {"a", "b"}, {"b", "a"}, {"a", "b", ""}} {
		var digest Digest
		for _, block := range blocks {
			digest.AddBlock([]byte(block))
		}
		if other, ok := seen[digest]; ok {
			t.Errorf("%q and %q have the same digest", blocks, other)
		}
		seen[digest] = blocks
	}
}

func TestIndexSetMatchesASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var expected []uint8
		density := random.Float64() * 1.1
		for index := range 256 {
			if random.Float64() < density {
				expected = append(expected, uint8(index))
			}
		}
		s, count := NewIndexSet(expected...), random.IntN(300)
		if lowest := slices.Collect(s.TakeLowest(count).All()); s.Len() != len(expected) || !slices.Equal(lowest, expected[:min(count, len(expected))]) {
			t.Fatalf("the %d lowest of %v are %v; Len is %d", count, expected, lowest, s.Len())
		}
		index := uint8(count)
		if isFound := slices.Contains(expected, index); s.Contains(index) != isFound {
			t.Fatalf("in %v, Contains(%d) = %t, expected %t", s, index, s.Contains(index), isFound)
		}
		if decoded := ReadIndexSet(wire.NewDecoder(AppendIndexSet(nil, s))); decoded != s {
			t.Fatalf("%v decodes to %v", s, decoded)
		}
	}
}

func TestIndexRangeWrapsAround(t *testing.T) {
	for first := range 256 {
		var expected IndexSet
		for count := range 300 {
			if actual := NewIndexRange(uint8(first), count); actual != expected {
				t.Fatalf("NewIndexRange(%d, %d) = %v, expected %v", first, count, actual, expected)
			}
			expected.Add(uint8(first + count))
		}
	}
}

func FuzzReadIndexSet(f *testing.F) {
	f.Add(AppendIndexSet(nil, NewIndexRange(250, 70)))
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		if output := AppendIndexSet(nil, ReadIndexSet(d)); d.Finish() == nil && !bytes.Equal(output, input) {
			t.Errorf("% x encodes to % x", input, output)
		}
	})
}
