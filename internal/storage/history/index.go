package history

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
)

// An index locates the entries of a log. Its table has all but the most recent.
type index struct {
	log     *recordlog.Log
	table   *table
	anchors []anchor // of the table's checkpoint

	// recent has at least one generation, the oldest first. Only the last grows, and an update takes all but that.
	recent []*recentEntries
	// summary describes every entry, except that its ids lack the last generation.
	summary summary

	lacksExpiryBySegment sync.Map // caches [index.lacksExpiry]
}

func newIndex(t *table, covered checkpoint) *index {
	return &index{table: t, anchors: covered.anchors, recent: []*recentEntries{newRecentEntries()}, summary: covered.summary}
}

func (x *index) getNewest() *recentEntries { return x.recent[len(x.recent)-1] }

func (x *index) countRecent() (entryCount int) {
	for _, generation := range x.recent {
		entryCount += len(generation.byID)
	}
	return entryCount
}

func (x *index) containsID(id manifest.FileID) bool {
	_, isRecent := x.getNewest().byID[id]
	return isRecent || x.summary.ids.Contains(id)
}

func (x *index) collectIDs() custody.IDSet { return x.summary.ids.Union(x.getNewest().collectIDs()) }

// planUpdate starts a new generation. anchors follow the last entry, which ends at end in the first replica.
func (x *index) planUpdate(anchors []anchor, end int64) *update {
	x.summary.ids = x.collectIDs()
	u := &update{anchors: anchors, encodedCheckpoint: (&checkpoint{anchors, x.summary}).encode(), log: x.log, end: end}
	if len(x.anchors) > 0 {
		u.start = x.anchors[0].offset
	}
	groups, entryCount := map[DayGroup]bool{}, 0
	for _, generation := range x.recent {
		maps.Copy(groups, generation.groups)
		entryCount += generation.entryCount
		for _, claims := range generation.claims {
			u.claims = append(u.claims, claims...)
		}
	}
	u.rows = x.summary.selectRows(groups, entryCount)
	slices.SortFunc(u.claims, func(a, b claim) int { return cmp.Or(a.compare(b.PathKey), cmp.Compare(a.offset, b.offset)) })
	x.recent = append(x.recent, newRecentEntries())
	return u
}

// finishUpdate forgets the generations that the last update has covered.
func (x *index) finishUpdate(u *update) {
	x.anchors, x.recent = u.anchors, []*recentEntries{x.getNewest()}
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
	unfinishedOffsets, isUnfinished, err := x.selectUnfinished(entry)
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
	x.summary.setUnfinished(entry.PathKey(), unfinishedOffsets)
	x.getNewest().addEntry(entry, offset)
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

// findOffsets returns the offsets that k selects, in ascending order.
func (x *index) findOffsets(k key) ([]int64, error) {
	offsets, err := x.table.appendOffsets(nil, k)
	if err != nil {
		return nil, err
	}
	for _, generation := range x.recent {
		offsets = generation.appendOffsets(offsets, k)
	}
	slices.Sort(offsets)
	return slices.DeleteFunc(slices.Compact(offsets), func(offset int64) bool { return offset == 0 }), nil
}

// findEntries returns the entries that the lookup of k selects and that isMatch accepts.
func (x *index) findEntries(k key, isMatch func(*Entry) bool) (matches []*Entry, err error) {
	offsets, err := x.findOffsets(k)
	if err != nil {
		return nil, err
	}
	candidates, err := x.readEntries(offsets)
	if k.kind == byPath {
		candidates = selectLatest(candidates)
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
		if k.kind != byPath {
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
	offsets, err := x.findOffsets(getIDKey(id))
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
	offsets, err := x.findOffsets(entry.PathKey().getKey())
	if entry.IsSuperseded = !slices.Contains(offsets, entry.offset); entry.IsSuperseded || len(offsets) == 1 {
		return err
	}
	entries, err := x.readEntries(offsets)
	entry.IsSuperseded = err != nil || selectLatest(entries)[0].offset != entry.offset
	return err
}
