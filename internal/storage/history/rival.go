package history

import (
	"iter"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// A file cannot have its path together with an ancestor or a descendant of that path. The index finds the descendants
// under the key of the path with a final slash, and the conflicts, which [History.GetLatest] omits, under that of the path.

// A claim is the recent entry with the highest position among those of one run under one key of the kind byClaim.
type claim struct {
	name     string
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

func (k PathKey) computeClaimKey() key { return newKey(byClaim, k.appendTo(make([]byte, 0, 256))) }

// addClaims indexes entry, unless its outcome shows that a newer version exists or may exist.
func (r recentKeys) addClaims(entry *Entry, offset int64) {
	if !entry.ID.IsFile() || entry.Outcome == Late || entry.Outcome == Unconfirmed || entry.IsOldDuplicate() {
		return
	}
	if entry.Outcome == Conflict {
		r.addClaim(entry.ID.Station, claim{entry.Path, entry.GetPosition(), offset})
	}
	for ancestor := range IterateAncestors(entry.Path) {
		r.addClaim(entry.ID.Station, claim{entry.Path[:len(ancestor)+1], entry.GetPosition(), offset})
	}
}

// addClaim keeps one claim for each run, because the history does not know the order of runs.
func (r recentKeys) addClaim(station fleet.NodeID, added claim) {
	k := PathKey{station, added.name}.computeClaimKey()
	claims := r.claims[k]
	switch index := slices.IndexFunc(claims, func(other claim) bool {
		return other.name == added.name && other.position.Station == added.position.Station && other.position.Epoch == added.position.Epoch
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
	rivals, err := h.findEntries(directory.computeClaimKey(), func(entry *Entry) bool {
		return entry.ID.Station == pathKey.Station && strings.HasPrefix(entry.Path, directory.Path)
	})
	if err != nil {
		return nil, err
	}
	mayHaveConflicts := h.GetTotal(Conflict, revised).FileCount > 0
	for _, path := range slices.AppendSeq([]string{pathKey.Path}, IterateAncestors(pathKey.Path)) {
		other := PathKey{pathKey.Station, path}
		var keys []key
		if other != pathKey {
			keys = append(keys, other.computeKey())
		}
		if mayHaveConflicts {
			keys = append(keys, other.computeClaimKey())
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
