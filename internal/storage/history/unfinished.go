package history

import "slices"

// ListUnfinished returns the unfinished entries whose path has no later version, in the order of their
// IDs. It reads no other entry.
func (h *History) ListUnfinished() (entries []*Entry, err error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, offsets := range h.index.summary.unfinished {
		stored, err := h.index.readEntries(offsets)
		if err != nil {
			return nil, h.noteDamage(err)
		}
		for _, entry := range stored {
			entries = append(entries, entry.Entry)
		}
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return entries, nil
}

// selectUnfinished returns the offsets of the unfinished entries of the path of entry that remain once that is added,
// and whether it belongs among them.
func (x *index) selectUnfinished(entry *Entry) (offsets []int64, includesEntry bool, err error) {
	candidates, err := x.readEntries(x.summary.unfinished[entry.PathKey()])
	if err != nil || len(candidates) == 0 && !entry.IsUnfinished {
		return nil, false, err
	}
	versions, err := x.findEntries(entry.PathKey().getKey(), func(*Entry) bool { return true })
	if err != nil {
		return nil, false, err
	}
	var latest *Entry
	if len(versions) > 0 {
		latest = versions[0]
	}
	if entry.Outcome.isVersion() && (latest == nil || entry.Version > latest.Version) {
		latest = entry
	}
	for _, other := range candidates {
		if isRevised := other.ID == entry.ID; !isRevised && other.lacksFinishedVersion(latest) {
			offsets = append(offsets, other.offset)
		}
	}
	return offsets, entry.lacksFinishedVersion(latest), nil
}

// lacksFinishedVersion reports whether e is unfinished and not older than latest, which is the result of
// [History.GetLatest] for its path.
func (e *Entry) lacksFinishedVersion(latest *Entry) bool {
	return e.IsUnfinished && (latest == nil || latest.ID == e.ID || !e.ID.IsFile() && latest.AcceptedAt < e.AcceptedAt)
}
