package history

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/database"
)

// VisitInCommitOrder visits the first entry of each of ids in the order of the log. It does not set [Entry.IsSuperseded].
func (h *History) VisitInCommitOrder(ids custody.IDSet, visit func(*Entry)) error {
	h.logsMutex.RLock() // A repair changes the offsets.
	defer h.logsMutex.RUnlock()
	var offsets []int64
	for first, last := range ids.Ranges() {
		for sequence := int64(first.Sequence); sequence <= int64(last.Sequence); sequence += segmentRows {
			first.Sequence = uint32(sequence)
			var err error
			if offsets, err = h.appendOffsets(offsets, first, int(min(int64(last.Sequence)-sequence+1, segmentRows))); err != nil {
				return err
			}
		}
	}
	slices.Sort(offsets)
	for _, offset := range slices.Compact(offsets) { // During an update, an entry is both recent and in the table.
		entry, err := h.index.readEntry(offset)
		if err != nil {
			return h.noteDamage(err)
		}
		visit(entry)
	}
	return nil
}

// appendOffsets appends the offsets of the first entries of count consecutive IDs. It keeps appends waiting meanwhile.
func (h *History) appendOffsets(offsets []int64, first manifest.FileID, count int) ([]int64, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	expectedLength := len(offsets) + count
	for id := range custody.NewIDRange(first, count).All() {
		for _, generation := range h.index.recent {
			if offset := generation.byID[id].offset; offset != 0 {
				offsets = append(offsets, offset)
			}
		}
	}
	if len(offsets) == expectedLength {
		return offsets, nil
	}
	err := h.index.table.transact(func(tx *database.Tx) error {
		for row := range tx.Query("SELECT position FROM versions WHERE station = ? AND epoch = ? AND sequence BETWEEN ? AND ? AND is_revision = 0",
			first.Station, first.Epoch, first.Sequence, first.Sequence+uint32(count-1)) {
			offsets = append(offsets, row.GetInt(0))
		}
		return nil
	})
	return offsets, h.noteDamage(err)
}
