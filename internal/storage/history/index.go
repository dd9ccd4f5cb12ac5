package history

import (
	"errors"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
)

// An index locates the entries of a log. Tables on disk have the keys of all but the most recent entries.
type index struct {
	log    *recordlog.Log
	tables []*table // oldest first

	recent    recentKeys
	recentIDs idTable
	// summary describes every entry, except that its ids lack recentIDs.
	summary summary
}

func newIndex(tables []*table) *index {
	x := &index{tables: tables, recent: newRecentKeys(), summary: newSummary()}
	if len(tables) > 0 {
		x.summary = tables[len(tables)-1].summary.clone()
	}
	return x
}

func (x *index) containsID(id manifest.FileID) bool {
	return x.recentIDs.Get(id) || x.summary.ids.Contains(id)
}

func (x *index) collectIDs() custody.IDSet {
	recent := make([]manifest.FileID, 0, x.recentIDs.Len())
	for id := range x.recentIDs.All {
		recent = append(recent, id)
	}
	return x.summary.ids.Union(custody.NewIDSet(recent...))
}

// addEntry indexes entry at the offset that store returns, unless its ID is already indexed and it is
// not the first revision.
// It calls store after the last step that can fail, so an error leaves log and index in agreement.
func (x *index) addEntry(entry *Entry, store func() (offset int64, err error)) (err error) {
	if entry.IsRevision {
		if hasRevision, err := x.hasRevision(entry.ID); hasRevision || err != nil {
			return err
		}
	} else if x.containsID(entry.ID) {
		return nil
	}
	keys := entry.listKeys()
	predecessors := make([][]storedEntry, len(keys))
	for i, k := range keys {
		if !k.keepsOnlyLatest() {
			continue
		}
		if predecessors[i], err = x.readEntries(x.recent.appendOffsets(nil, k)); err != nil {
			return err
		}
	}
	pathKey := entry.PathKey().computeKey()
	unfinishedOffsets, isUnfinished, err := x.selectUnfinished(pathKey, entry)
	if err != nil {
		return err
	}
	offset, err := store()
	if err != nil {
		return err
	}
	if isUnfinished {
		unfinishedOffsets = append(unfinishedOffsets, offset)
	}
	x.summary.setUnfinished(pathKey, unfinishedOffsets)
	for i, k := range keys {
		if len(predecessors[i]) == 0 {
			x.recent.addOffset(k, offset)
			continue
		}
		x.recent.deleteKey(k)
		for _, latest := range k.selectLatest(append(predecessors[i], storedEntry{entry, offset})) {
			x.recent.addOffset(k, latest.offset)
		}
	}
	x.recent.addClaims(entry, offset)
	x.recentIDs.Set(entry.ID, true)
	x.summary.addEntry(entry, offset)
	return nil
}

func (x *index) readEntry(offset int64) (*Entry, error) {
	record, err := x.log.ReadRecord(offset)
	if err != nil {
		return nil, err
	}
	entry, err := DecodeEntry(record)
	return &entry, err
}

func (x *index) readEntries(offsets []int64) (entries []storedEntry, err error) {
	for _, offset := range offsets {
		entry, err := x.readEntry(offset)
		if err != nil {
			return nil, err
		}
		entries = append(entries, storedEntry{entry, offset})
	}
	return entries, nil
}

// findOffsets returns the offsets that have k. It reads about one page of each table.
func (x *index) findOffsets(k key) (offsets []int64, err error) {
	for _, t := range x.tables {
		if offsets, err = t.appendOffsets(offsets, k); err != nil {
			return nil, err
		}
	}
	return x.recent.appendOffsets(offsets, k), nil
}

// findEntries returns the entries that the lookup of k selects and that isMatch accepts.
func (x *index) findEntries(k key, isMatch func(*Entry) bool) (matches []*Entry, err error) {
	offsets, err := x.findOffsets(k)
	if err != nil {
		return nil, err
	}
	candidates, err := x.readEntries(offsets)
	if k.keepsOnlyLatest() {
		candidates = k.selectLatest(candidates)
	}
	for _, candidate := range candidates {
		if !isMatch(candidate.Entry) {
			continue
		}
		if isReplaced, err := x.isReplaced(candidate.Entry); err != nil {
			return nil, err
		} else if isReplaced {
			continue
		}
		if k.getKind() != byPath {
			if err := x.markIfSuperseded(candidate); err != nil {
				return nil, err
			}
		}
		matches = append(matches, candidate.Entry)
	}
	return matches, err
}

// isReplaced reports whether a revision hides entry from lookups and scans.
func (x *index) isReplaced(entry *Entry) (bool, error) {
	if entry.Outcome != Unconfirmed {
		return false, nil
	}
	return x.hasRevision(entry.ID)
}

func (x *index) hasRevision(id manifest.FileID) (bool, error) {
	offsets, err := x.findOffsets(computeIDKey(id))
	if err != nil {
		return false, err
	}
	entries, err := x.readEntries(offsets)
	return slices.ContainsFunc(entries, func(entry storedEntry) bool { return entry.ID == id && entry.IsRevision }), err
}

// markIfSuperseded sets entry.IsSuperseded.
func (x *index) markIfSuperseded(entry storedEntry) error {
	if !entry.Outcome.isVersion() {
		return nil
	}
	k := entry.PathKey().computeKey()
	offsets, err := x.findOffsets(k)
	if err == nil && slices.Contains(offsets, entry.offset) {
		offsets, err = x.pruneOffsets(k, offsets)
	}
	entry.IsSuperseded = !slices.Contains(offsets, entry.offset)
	return err
}

// pruneOffsets returns those offsets of k that a lookup can return.
func (x *index) pruneOffsets(k key, offsets []int64) ([]int64, error) {
	if len(offsets) == 1 || !k.keepsOnlyLatest() {
		return offsets, nil
	}
	entries, err := x.readEntries(offsets)
	return listOffsets(k.selectLatest(entries)), err
}

func closeTables(tables []*table) (err error) {
	for _, t := range tables {
		err = errors.Join(err, t.file.Close())
	}
	return err
}
