package history

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// recentEntries locates the entries after the table's checkpoint.
type recentEntries struct {
	byID   map[manifest.FileID]recentVersion
	byPath map[PathKey]recentPath
	// contents has the entries of each path but its first, by the results of [ContentKey.getKey].
	contents  map[key][]int64
	claims    map[PathKey][]claim
	urgentIDs []manifest.FileID
	// groups and entryCount, which includes revisions, select the rows of the summary that the entries have changed.
	groups     map[DayGroup]bool
	entryCount int
}

// A recentVersion has the offsets of the records of one ID, or 0.
type recentVersion struct{ offset, revisionOffset int64 }

// A recentPath is a row of the table of paths. ownerOffset is 0 if no recent entry can own the path.
type recentPath struct {
	firstOffset, ownerOffset int64
	ownerVersion             uint64
	firstContent             uint32
}

func newRecentEntries() *recentEntries {
	return &recentEntries{map[manifest.FileID]recentVersion{}, map[PathKey]recentPath{}, map[key][]int64{}, map[PathKey][]claim{}, nil, map[DayGroup]bool{}, 0}
}

func (r *recentEntries) addEntry(entry *Entry, offset int64) {
	r.groups[getDayGroup(entry)] = true
	r.entryCount++
	version := r.byID[entry.ID]
	if entry.IsRevision {
		version.revisionOffset = offset
	} else {
		version.offset = offset
	}
	r.byID[entry.ID] = version
	if entry.Priority == manifest.PriorityUrgent {
		r.urgentIDs = append(r.urgentIDs, entry.ID)
	}

	content := entry.ContentKey().getKey()
	path, exists := r.byPath[content.PathKey]
	if exists {
		r.contents[content] = append(r.contents[content], offset)
	} else {
		path.firstOffset, path.firstContent = offset, content.number
	}
	if entry.Outcome.isVersion() && (path.ownerOffset == 0 || entry.Version > path.ownerVersion) {
		path.ownerOffset, path.ownerVersion = offset, entry.Version
	}
	r.byPath[content.PathKey] = path
	r.addClaims(entry, offset)
}

// appendOffsets is [table.appendOffsets], except that it may also append 0.
func (r *recentEntries) appendOffsets(offsets []int64, k key) []int64 {
	switch k.kind {
	case byID:
		version := r.byID[manifest.FileID{Station: k.Station, Epoch: k.epoch, Sequence: k.number}]
		offsets = append(offsets, version.offset, version.revisionOffset)
	case byPath:
		offsets = append(offsets, r.byPath[k.PathKey].ownerOffset)
	case byContent:
		if path := r.byPath[k.PathKey]; path.firstContent == k.number {
			offsets = append(offsets, path.firstOffset)
		}
		offsets = append(offsets, r.contents[k]...)
	case byPathOnly:
		if path, exists := r.byPath[k.PathKey]; exists {
			offsets = append(offsets, path.firstOffset)
			for content, others := range r.contents {
				if content.PathKey == k.PathKey {
					offsets = append(offsets, others...)
				}
			}
		}
	case byClaim:
		for _, c := range r.claims[k.PathKey] {
			offsets = append(offsets, c.offset)
		}
	}
	return offsets
}

func (r *recentEntries) collectIDs() custody.IDSet {
	return custody.NewIDSet(slices.Collect(maps.Keys(r.byID))...)
}
