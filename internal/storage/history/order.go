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
	offsets, err := h.listOffsets(ids)
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		entry, err := h.index.readEntry(offset)
		if err != nil {
			return h.noteDamage(err)
		}
		visit(entry)
	}
	return nil
}

// GetEntries is [History.GetEntry] for each of ids that has an entry, in a fraction of the time.
func (h *History) GetEntries(ids custody.IDSet) (map[manifest.FileID]*Entry, error) {
	stored, isOwner, err := h.readOwners(ids)
	entries := make(map[manifest.FileID]*Entry, len(stored))
	for index := 0; index < len(stored) && err == nil; index++ {
		if id := stored[index].ID; isOwner[index] {
			entries[id] = stored[index].Entry
		} else {
			entries[id], err = h.GetEntry(id)
		}
	}
	return entries, err
}

// SelectSuccessors returns the latest version of the path of each entry in ids that is not that version itself.
func (h *History) SelectSuccessors(ids custody.IDSet) (custody.IDSet, error) {
	var successorIDs []manifest.FileID
	for first, last := range ids.Ranges() {
		for sequence := int64(first.Sequence); sequence <= int64(last.Sequence); sequence += segmentRows {
			first.Sequence = uint32(sequence)
			entries, err := h.GetEntries(custody.NewIDRange(first, int(min(int64(last.Sequence)-sequence+1, segmentRows))))
			if err != nil {
				return custody.IDSet{}, err
			}
			for _, entry := range entries {
				if entry.Outcome == Delivered && !entry.IsSuperseded {
					continue
				} else if latest, err := h.GetLatest(entry.PathKey()); err != nil {
					return custody.IDSet{}, err
				} else if latest != nil {
					successorIDs = append(successorIDs, latest.ID)
				}
			}
		}
	}
	return custody.NewIDSet(successorIDs...), nil
}

// readOwners returns the first entries of ids, and which of them are certainly the latest of their paths.
func (h *History) readOwners(ids custody.IDSet) (entries []storedEntry, isOwner []bool, err error) {
	const lookupsPerLock = 256
	h.logsMutex.RLock()
	defer h.logsMutex.RUnlock()
	offsets, err := h.listOffsets(ids)
	if err == nil {
		entries, err = h.index.readEntries(offsets)
	}
	for start := 0; start < len(entries) && err == nil; start += lookupsPerLock {
		h.mutex.RLock()
		err = h.index.table.transact(func(tx *database.Tx) error {
			for _, entry := range entries[start:min(start+lookupsPerLock, len(entries))] {
				isRecent := slices.ContainsFunc(h.index.recent, func(r *recentEntries) bool { return r.byPath[entry.PathKey()].firstOffset != 0 })
				isOwner = append(isOwner, !isRecent && entry.Outcome == Delivered &&
					tx.QueryInt("SELECT owner_position FROM paths WHERE station = ? AND path = ?", entry.ID.Station, entry.Path) == entry.offset)
			}
			return nil
		})
		h.mutex.RUnlock()
	}
	return entries, append(isOwner, make([]bool, len(entries)-len(isOwner))...), h.noteDamage(err) // There may be no table yet.
}

// listOffsets returns the offsets of the first entries of ids in ascending order. It requires logsMutex.
func (h *History) listOffsets(ids custody.IDSet) (offsets []int64, err error) {
	for first, last := range ids.Ranges() {
		for sequence := int64(first.Sequence); sequence <= int64(last.Sequence) && err == nil; sequence += segmentRows {
			first.Sequence = uint32(sequence)
			offsets, err = h.appendOffsets(offsets, first, int(min(int64(last.Sequence)-sequence+1, segmentRows)))
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets), err // During an update, an entry is both recent and in the table.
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
