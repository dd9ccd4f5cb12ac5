package store

import (
	"bytes"
	"slices"
	"testing"

	"courier/internal/format/manifest"
)

func TestIncrementContinuesItsChainOnlyAfterAnEditInPlace(t *testing.T) {
	const pageCount = 250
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
		old := newComparison(blockHashes{})
		_, _ = old.Write(test.old) // It cannot fail.
		old.finishBlock()
		content := slices.Concat(test.old, []byte("appended"))
		for _, index := range test.changedPages {
			copy(content[index*pageBytes+16:], generateContent("new", pageBytes-16))
		}
		c, delta := newComparison(old.current), &manifest.Delta{Kind: manifest.DeltaIncrement}
		_, _ = c.Write(content)
		c.finishBlock()
		c.describeChanges(delta)
		previous := tip{blockHashes: old.current, id: manifest.FileID{Sequence: manifest.FirstPartSequence}, inode: 1}
		if actual := previous.isContinuedBy(test.inode, c, delta); actual != test.isContinued {
			t.Errorf("%s: isContinuedBy = %t, expected %t", name, actual, test.isContinued)
		}
	}
}
