package history

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/database"
)

// A file cannot have its path together with an ancestor or a descendant of that path. The index finds the descendants
// under the key of the path with a final slash, and the conflicts, which [History.GetLatest] omits, under that of the path.

// A claim is the entry with the highest position among those of one run under one key of the kind byClaim.
type claim struct {
	PathKey  // the name
	position manifest.FileID
	offset   int64
}

// IterateAncestors iterates over the ancestors of a slash-separated path, from its parent upwards.
func IterateAncestors(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := strings.LastIndexByte(path, '/'); end > 0 && yield(path[:end]); {
			end = strings.LastIndexByte(path[:end], '/')
		}
	}
}

// addClaims indexes entry, unless its outcome shows that a newer version exists or may exist.
func (r *recentEntries) addClaims(entry *Entry, offset int64) {
	if !entry.ID.IsFile() || entry.Outcome == Late || entry.Outcome == Unconfirmed || entry.IsOldDuplicate() {
		return
	}
	if entry.Outcome == Conflict {
		r.addClaim(claim{entry.PathKey(), entry.GetPosition(), offset})
	}
	for ancestor := range IterateAncestors(entry.Path) {
		r.addClaim(claim{PathKey{entry.ID.Station, entry.Path[:len(ancestor)+1]}, entry.GetPosition(), offset})
	}
}

// addClaim keeps one claim for each run, because the history does not know the order of runs.
func (r *recentEntries) addClaim(added claim) {
	k := added.PathKey
	claims := r.claims[k]
	switch index := slices.IndexFunc(claims, func(other claim) bool {
		return other.position.Epoch == added.position.Epoch
	}); {
	case index < 0:
		r.claims[k] = append(claims, added)
	case added.position.Sequence >= claims[index].position.Sequence:
		claims[index] = added
	}
}

// ListRivals returns the entries that compete for the path of pathKey although [History.GetLatest] does not return them: the
// latest version of each ancestor, the conflicts of the path and of its ancestors, and the files below the path. Of the
// last two kinds it returns the newest of each run, and perhaps older ones.
func (h *History) ListRivals(pathKey PathKey) ([]*Entry, error) {
	directory := PathKey{pathKey.Station, pathKey.Path + "/"}
	rivals, err := h.findEntries(directory.getClaimKey(), func(entry *Entry) bool {
		return entry.ID.Station == pathKey.Station && strings.HasPrefix(entry.Path, directory.Path)
	})
	if err != nil {
		return nil, err
	}
	mayHaveConflicts := h.MayHaveConflicts()
	for _, path := range slices.AppendSeq([]string{pathKey.Path}, IterateAncestors(pathKey.Path)) {
		other := PathKey{pathKey.Station, path}
		var keys []key
		if other != pathKey {
			keys = append(keys, other.getKey())
		}
		if mayHaveConflicts {
			keys = append(keys, other.getClaimKey())
		}
		for _, k := range keys {
			entries, err := h.findEntries(k, func(entry *Entry) bool { return entry.PathKey() == other })
			if err != nil {
				return nil, err
			}
			rivals = append(rivals, entries...)
		}
	}
	return rivals, nil
}

// SelectUnrelated returns most of those paths for which [History.ListRivals], [History.GetLatest] and [History.ListCopies]
// have no result, in a fraction of their time.
func (h *History) SelectUnrelated(paths []PathKey) (map[PathKey]bool, error) {
	isUnrelated, hasEntry := make(map[PathKey]bool, len(paths)), map[PathKey]bool{}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	isRecent := func(path PathKey) bool {
		return slices.ContainsFunc(h.index.recent, func(r *recentEntries) bool { return r.byPath[path].firstOffset != 0 || r.claims[path] != nil })
	}
	for _, path := range paths {
		for ancestor := range IterateAncestors(path.Path) {
			ancestor := PathKey{path.Station, ancestor}
			if _, isKnown := hasEntry[ancestor]; !isKnown {
				hasEntry[ancestor] = isRecent(ancestor)
			}
		}
		if !isRecent(path) && !isRecent(PathKey{path.Station, path.Path + "/"}) {
			isUnrelated[path] = true
		}
	}
	err := h.index.table.transact(func(tx *database.Tx) error {
		for ancestor, isRecent := range hasEntry {
			hasEntry[ancestor] = isRecent || tx.QueryInt("SELECT 1 FROM paths WHERE station = ? AND path = ?", ancestor.Station, ancestor.Path) == 1
		}
		// In sorted order, one row shows that a whole range of paths is new.
		var next PathKey
		for index, path := range slices.SortedFunc(maps.Keys(isUnrelated), comparePaths) {
			if index == 0 || comparePaths(next, path) < 0 {
				next = PathKey{Station: math.MaxUint32}
				for row := range tx.Query("SELECT station, path FROM paths WHERE (station, path) >= (?, ?) ORDER BY station, path LIMIT 1", path.Station, path.Path) {
					next = PathKey{fleet.NodeID(row.GetInt(0)), row.GetString(1)}
				}
			}
			if next.Station == path.Station && strings.HasPrefix(next.Path, path.Path) {
				delete(isUnrelated, path)
			}
		}
		return nil
	})
	if err != nil {
		return nil, h.noteDamage(err)
	}
	for path := range isUnrelated {
		for ancestor := range IterateAncestors(path.Path) {
			if hasEntry[PathKey{path.Station, ancestor}] {
				delete(isUnrelated, path)
			}
		}
	}
	return isUnrelated, nil
}

func comparePaths(a, b PathKey) int {
	return cmp.Or(cmp.Compare(a.Station, b.Station), strings.Compare(a.Path, b.Path))
}
