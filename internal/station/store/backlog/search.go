package backlog

import (
	"courier/internal/station/store/versions"
	"courier/internal/storage/history"
)

// newBatchFilter returns a test that rules out most batches without a match of pattern. Its result for a batch that has left
// the table is false.
func (b *Backlog) newBatchFilter(pattern history.Pattern, batches []*batch) (mayMatch func(*batch) (bool, error), err error) {
	var paths []history.PathRange
	var texts []string
	var numbers map[int64]bool
	if len(batches) > 0 {
		paths, texts = pattern.ListLiterals(batches[0].First.Station)
	}
	if paths != nil {
		err = b.useTable(func(table *versions.Table) (err error) {
			numbers, err = table.FindBatches(paths)
			return err
		})
	}
	return func(current *batch) (mayMatch bool, err error) {
		if numbers != nil || texts == nil {
			return numbers == nil || numbers[current.Number], nil
		}
		err = b.useTable(func(table *versions.Table) (err error) {
			mayMatch, err = table.ContainsText(&current.Batch, texts)
			return err
		})
		return mayMatch, err
	}, err
}
