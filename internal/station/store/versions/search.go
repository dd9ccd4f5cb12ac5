package versions

import (
	"bytes"
	"slices"

	"courier/internal/station/store/directory"
	"courier/internal/storage/database"
	"courier/internal/storage/history"
)

// maxIndexedMatches bounds the time for which a search of the index keeps acceptances waiting.
const maxIndexedMatches = 100_000

// FindBatches returns the numbers of the batches that have a path in one of ranges. It returns nil if those files are too many.
func (t *Table) FindBatches(ranges []history.PathRange) (numbers map[int64]bool, _ error) {
	numbers, matchCount := map[int64]bool{}, 0
	err := t.db.Transact(func(tx *database.Tx) error {
		for _, paths := range ranges {
			for row := range tx.Query("SELECT number FROM paths WHERE path >= ? AND path < ? LIMIT ?", paths.First, paths.End, maxIndexedMatches) {
				numbers[row.GetInt(0)/directory.MaxEntryCount] = true
				matchCount++
			}
		}
		return nil
	})
	if matchCount >= maxIndexedMatches {
		return nil, err
	}
	return numbers, err
}

// ContainsText reports whether a path in batch contains one of texts. It is several times faster than [Table.ListMatching].
func (t *Table) ContainsText(batch *Batch, texts []string) (isFound bool, _ error) {
	err := t.db.Transact(func(tx *database.Tx) error {
		for row := range tx.Query("SELECT paths FROM names WHERE first BETWEEN ? AND ?", getNumber(batch, 0), getNumber(batch, batch.Count-1)) {
			// SQLite's instr compares one byte at a time.
			if isFound = slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(row.GetBytes(0), []byte(text)) }); isFound {
				break
			}
		}
		return nil
	})
	return isFound, err
}
