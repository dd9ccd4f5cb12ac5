package history

import "slices"

// ListUnfinished returns the unfinished entries whose path has no later version, in the order of their
// IDs. It reads no other entry.
func (h *History) ListUnfinished() (entries []*Entry, err error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, it := range h.index.summary.listUnfinished() {
		entry, err := h.index.readEntry(it.offset)
		if err != nil {
			return nil, h.noteDamage(err)
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return entries, nil
}

// selectUnfinished returns those offsets of x.summary.unfinished[k] that remain once entry is added, and
// whether entry belongs among them. k is the key of entry's path.
func (x *index) selectUnfinished(k key, entry *Entry) (offsets []int64, includesEntry bool, err error) {
	candidates, err := x.readEntries(x.summary.unfinished[k])
	if err != nil || len(candidates) == 0 && !entry.IsUnfinished {
		return nil, false, err
	}
	hasSamePath := func(other *Entry) bool { return other.PathKey() == entry.PathKey() }
	versions, err := x.findEntries(k, hasSamePath)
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
	candidates = slices.DeleteFunc(candidates, func(other storedEntry) bool {
		isRevised := other.ID == entry.ID
		return isRevised || hasSamePath(other.Entry) && !other.lacksFinishedVersion(latest)
	})
	return listOffsets(candidates), entry.lacksFinishedVersion(latest), nil
}

// lacksFinishedVersion reports whether e is unfinished and not older than latest, which is the result of
// [History.GetLatest] for its path.
func (e *Entry) lacksFinishedVersion(latest *Entry) bool {
	return e.IsUnfinished && (latest == nil || latest.ID == e.ID || !e.ID.IsFile() && latest.AcceptedAt < e.AcceptedAt)
}
