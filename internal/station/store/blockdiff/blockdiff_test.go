package blockdiff

import (
	"bytes"
	"slices"
	"testing"

	"courier/internal/format/manifest"
)

func FuzzComparison(f *testing.F) {
	f.Add(make([]byte, 2000), append(make([]byte, 1000), bytes.Repeat([]byte{1}, 1500)...))
	f.Fuzz(func(t *testing.T, old, current []byte) {
		old = old[:min(len(old), len(current))]
		c := NewComparison(Hashes{})
		for _, content := range [][]byte{old, current} {
			c = NewComparison(c.Current)
			_, _ = c.Write(content)
			c.FinishBlock()
		}
		var delta manifest.Delta
		c.DescribeChanges(&delta)
		rebuilt := slices.Concat(old, make([]byte, len(current)-len(old)))
		for _, literal := range delta.ListLiterals(int64(len(current))) {
			copy(rebuilt[literal.Start:], current[literal.Start:literal.End])
		}
		checksum, err := new(manifest.ReferenceHasher).ComputeChecksum(&delta, bytes.NewReader(old))
		if err != nil || checksum != delta.Checksum || !bytes.Equal(rebuilt, current) {
			t.Errorf("%+v does not turn %x into %x: checksum %x, error %v", delta, old, current, checksum, err)
		}
	})
}
