package tips

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/store/blockdiff"
)

func TestIncrementContinuesItsChainOnlyAfterAnEditInPlace(t *testing.T) {
	const pageCount, pageBytes = 250, blockdiff.PageBytes
	listPages := func(first, end, step int) (indexes []int) {
		for index := first; index < end; index += step {
			indexes = append(indexes, index)
		}
		return indexes
	}
	random := generateContent("old", pageCount*pageBytes)
	database := slices.Concat([]byte("SQLite format 3\x00"), random[16:])
	padded := bytes.Repeat([]byte{0xff}, len(random))
	for _, index := range listPages(20, pageCount, 20) {
		copy(padded[index*pageBytes:][:pageBytes], random[index*pageBytes:])
	}
	for name, test := range map[string]struct {
		old          []byte
		changedPages []int
		inode        uint64
		isContinued  bool
	}{
		"scattered pages":             {random, listPages(0, pageCount, 12), 1, true},
		"scattered pages, new inode":  {random, listPages(0, pageCount, 12), 2, false},
		"every third page":            {random, listPages(0, pageCount, 3), 1, false},
		"overwritten start":           {random, listPages(0, 5, 1), 1, false},
		"new records after a header":  {random, listPages(pageCount-5, pageCount, 1), 1, false},
		"new records between padding": {padded, listPages(20, pageCount, 20), 1, false},
		"new rows after a template":   {database, listPages(pageCount-40, pageCount, 1), 1, false},
		"recreated database":          {database, listPages(100, pageCount, 1), 1, false},
	} {
		old := blockdiff.NewComparison(blockdiff.Hashes{})
		_, _ = old.Write(test.old) // It cannot fail.
		old.FinishBlock()
		content := slices.Concat(test.old, []byte("appended"))
		for _, index := range test.changedPages {
			copy(content[index*pageBytes+16:], generateContent("new", pageBytes-16))
		}
		c, delta := blockdiff.NewComparison(old.Current), &manifest.Delta{Kind: manifest.DeltaIncrement}
		_, _ = c.Write(content)
		c.FinishBlock()
		c.DescribeChanges(delta)
		previous := Tip{Hashes: old.Current, ID: manifest.FileID{Sequence: manifest.FirstPartSequence}, Inode: 1}
		if actual := previous.IsContinuedBy(test.inode, c, delta); actual != test.isContinued {
			t.Errorf("%s: IsContinuedBy = %t, expected %t", name, actual, test.isContinued)
		}
	}
}

func FuzzDecodeTip(f *testing.F) {
	f.Add(appendTip(nil, &Tip{Hashes: blockdiff.Hashes{SizeBytes: 600, Blocks: []uint64{1, 2}}, StoredAt: time.Unix(1e9, 0)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeTip(encoded); err == nil && !bytes.Equal(appendTip(nil, decoded), encoded) {
			t.Errorf("%x decodes to %+v, which encodes differently", encoded, decoded)
		}
	})
}

func generateContent(seed string, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(content)
	return content
}
